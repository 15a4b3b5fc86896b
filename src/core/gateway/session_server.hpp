// A gateway's end of its sessions. It answers each request from its present state, and visits a client only
// for that client's own request, move or expiry.
#pragma once

#include "gateway/client_table.hpp"
#include "gateway/ipv4_lease_table.hpp"
#include "gateway/offer_mover.hpp"
#include "gateway/session_endpoint.hpp"

namespace vento {

enum class Availability : std::uint8_t { kUnavailable, kUnknown, kFailingHealthCheck, kAvailable };

/// What a gateway answers to the requests for one IP version.
struct GatewayService {
  Availability availability = Availability::kUnknown;
  /// Of the uplink, or 0 if it is unknown.
  std::uint32_t rate_kbit = 0;
  /// See SessionMessage::echo_address.
  std::optional<Ipv6Address> echo_address;
};

class SessionServer {
 public:
  SessionServer(SessionEndpoint& endpoint, const NodeKey& node_key)
      : endpoint_(endpoint), lease_table_(node_key) {}

  void set_service(bool is_ipv4, const GatewayService& service);
  /// Ends all leases if `node_key` is new, since the next daemon derives their addresses from it.
  void set_node_key(const NodeKey& node_key);
  void set_draining(Instant now, bool is_draining) {
    drain_start_ = is_draining ? std::min(drain_start_, now) : kNever;
  }
  void remove_denied_leases();
  void answer_request(Instant now, StableId client_id, SessionMessage message);
  void handle_move(Instant now, StableId client_id);
  void poll(Instant now);
  /// Sets the fields of `announcements` that the sessions determine, and returns true if it has changed any.
  bool poll_announcements(Instant now, GatewayAnnouncements& announcements);
  [[nodiscard]] Instant get_next_deadline() const { return offer_mover_.get_next_deadline(); }

  [[nodiscard]] const GatewayService& get_service(bool is_ipv4) const {
    return services_.at(is_ipv4 ? 1 : 0);
  }
  [[nodiscard]] bool is_draining() const { return drain_start_ != kNever; }
  /// Returns whether the clients have had time to notice the drain, and none is left.
  [[nodiscard]] bool is_drained(Instant now) const;
  [[nodiscard]] const ClientTable& get_client_table() const { return client_table_; }
  [[nodiscard]] const std::map<StableId, Ipv4Lease>& get_leases() const { return lease_table_.get_leases(); }
  /// The host keeps Ipv4Lease::mtu. Returns null if `client_id` has no lease.
  Ipv4Lease* find_lease(StableId client_id) { return lease_table_.find_lease(client_id); }

 private:
  /// Returns whether `request` would exceed SessionConfig::max_client_count.
  [[nodiscard]] bool is_full_for(StableId client_id, const SessionMessage& request) const;
  /// Returns the leased address, or 0 if the table is full.
  std::uint32_t renew_lease(Instant now, StableId client_id, const Ipv6Address& locator, SessionUse use);

  SessionEndpoint& endpoint_;
  /// IPv6 and IPv4.
  std::array<GatewayService, 2> services_;
  Ipv4LeaseTable lease_table_;
  ClientTable client_table_;
  OfferMover offer_mover_{endpoint_.random};
  /// GatewayAnnouncements::offers_ipv6 and offers_ipv4 at the last poll_announcements.
  std::pair<bool, bool> offers_{};
  Instant drain_start_ = kNever;
  Instant next_lease_check_{};
  Instant next_load_announcement_{};
};

}  // namespace vento
