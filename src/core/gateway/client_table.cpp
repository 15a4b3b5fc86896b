#include "gateway/client_table.hpp"

namespace vento {
namespace {

/// A client renews every 5 s while it has traffic, and every 40 s while it sees no offer.
constexpr Duration kClientLifetime = 45s;
constexpr Duration kExpiryCheckInterval = 5s;
constexpr std::size_t kMaxClientCount = 8192;

bool is_unused(const ClientTable::Sessions& sessions) {
  return !has_use(sessions, SessionUse::kSelected) && !has_use(sessions, SessionUse::kConnections);
}

}  // namespace

bool has_use(const ClientTable::Sessions& sessions, SessionUse use) {
  return std::ranges::count(sessions, use, &ClientTable::Session::use) != 0;
}

void ClientTable::record_request(Instant now, std::uint64_t client_id, const SessionMessage& request) {
  if (clients_.size() >= kMaxClientCount && !clients_.contains(client_id)) return;
  Sessions& sessions = clients_[client_id];
  if (has_use(sessions, SessionUse::kSelected)) --load_;
  sessions.at(request.is_ipv4 ? 1 : 0) = {request.use, now};
  if (has_use(sessions, SessionUse::kSelected)) ++load_;
  if (is_unused(sessions)) clients_.erase(client_id);
}

void ClientTable::remove_expired_sessions(Instant now) {
  if (now < next_expiry_check_) return;
  next_expiry_check_ = now + kExpiryCheckInterval;
  load_ = 0;
  for (auto& [id, sessions] : clients_) {
    for (Session& session : sessions) {
      if (now > session.request_time + kClientLifetime) session.use = SessionUse::kProbe;
    }
    if (has_use(sessions, SessionUse::kSelected)) ++load_;
  }
  std::erase_if(clients_, [](const auto& entry) { return is_unused(entry.second); });
}

}  // namespace vento
