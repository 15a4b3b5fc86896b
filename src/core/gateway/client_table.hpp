// The clients that have recently used a gateway, by their own word. It does no I/O.
#pragma once

#include <map>
#include <set>

#include "gateway/session_message.hpp"

namespace vento {

class ClientTable {
 public:
  struct Session {
    SessionUse use = SessionUse::kProbe;
    Instant expiry{};
  };
  /// For IPv6 and IPv4.
  using Sessions = std::array<Session, 2>;

  void record_request(std::uint64_t client_id, const SessionMessage& request, Instant expiry);
  void remove_client(std::uint64_t client_id);
  void remove_expired_sessions(Instant now);

  /// Returns the number of clients that have selected this gateway for an IP version.
  [[nodiscard]] std::uint32_t get_load() const { return load_; }
  /// Returns whether `client_id` is one of those.
  [[nodiscard]] bool is_active(std::uint64_t client_id) const;
  /// Also has the clients that only keep connections.
  [[nodiscard]] const std::map<std::uint64_t, Sessions>& get_clients() const { return clients_; }

 private:
  void set_session(std::uint64_t client_id, bool is_ipv4, Session session);

  std::map<std::uint64_t, Sessions> clients_;
  std::uint32_t load_ = 0;
  /// The expiry, client and IP version of each session in use.
  std::set<std::tuple<Instant, std::uint64_t, bool>> expiries_;
};

/// Returns whether a session in `sessions` has `use`.
bool has_use(const ClientTable::Sessions& sessions, SessionUse use);

}  // namespace vento
