#include "gateway/client_table.hpp"

#include "directory/limits.hpp"

namespace vento {

bool has_use(const ClientTable::Sessions& sessions, SessionUse use) {
  return std::ranges::count(sessions, use, &ClientTable::Session::use) != 0;
}

void ClientTable::record_request(std::uint64_t client_id, const SessionMessage& request, Instant expiry) {
  if ((request.use != SessionUse::kProbe && clients_.size() < kMaxCorrespondents) ||
      clients_.contains(client_id))
    set_session(client_id, request.is_ipv4, {request.use, expiry});
}

void ClientTable::set_session(std::uint64_t client_id, bool is_ipv4, Session session) {
  Sessions& sessions = clients_[client_id];
  if (has_use(sessions, SessionUse::kSelected)) --load_;
  expiries_.erase({std::exchange(sessions.at(is_ipv4 ? 1 : 0), session).expiry, client_id, is_ipv4});
  if (session.use == SessionUse::kSelected || session.use == SessionUse::kConnections)
    expiries_.emplace(session.expiry, client_id, is_ipv4);
  if (has_use(sessions, SessionUse::kSelected)) {
    ++load_;
  } else if (!has_use(sessions, SessionUse::kConnections)) {
    clients_.erase(client_id);
  }
}

void ClientTable::remove_client(std::uint64_t client_id) {
  if (!clients_.contains(client_id)) return;
  for (const bool is_ipv4 : {false, true}) set_session(client_id, is_ipv4, {});
}

void ClientTable::remove_expired_sessions(Instant now) {
  while (!expiries_.empty() && std::get<Instant>(*expiries_.begin()) < now) {
    const auto [expiry, client_id, is_ipv4] = *expiries_.begin();
    set_session(client_id, is_ipv4, {});
  }
}

bool ClientTable::is_active(std::uint64_t client_id) const {
  const auto found = clients_.find(client_id);
  return found != clients_.end() && has_use(found->second, SessionUse::kSelected);
}

}  // namespace vento
