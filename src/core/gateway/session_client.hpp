// A client's end of its sessions for one IP version. It connects GatewaySelector, GatewayReview and
// GatewayTrial, and resolves the locators of the gateways that they choose.
#pragma once

#include "gateway/echo_prober.hpp"
#include "gateway/gateway_review.hpp"
#include "gateway/gateway_selector.hpp"
#include "gateway/gateway_trial.hpp"
#include "gateway/session_endpoint.hpp"

namespace vento {

/// Which packets the kernel has counted since the previous poll.
struct TrafficChanges {
  /// To the Internet, and from it without ICMP errors.
  bool has_sent = false;
  bool has_received = false;
  /// Any packet from the locator of the gateway.
  bool has_received_from_gateway = false;
  /// In either direction, of the former gateway's connections.
  bool has_former_traffic = false;
};

struct ClientInput {
  /// The host can tunnel this IP version. For IPv4 it also has a LAN, and keeps a session without traffic.
  bool is_enabled = false;
  /// No value if the host cannot count packets. The client then could not notice a failure, and keeps the
  /// hop-by-hop route.
  std::optional<TrafficChanges> traffic;
  /// The IPv6 source of the packets that GatewayTrial repeats.
  Ipv6Address trial_source{};
};

/// What the kernel's routes to one gateway derive from. All zero if there is none.
struct GatewaySession {
  GatewayId gateway_id = 0;
  /// All zero until it is resolved.
  Ipv6Address locator{};
  std::uint32_t ipv4_address = 0;

  bool operator==(const GatewaySession&) const = default;
};

class SessionClient {
 public:
  SessionClient(SessionEndpoint& endpoint, bool is_ipv4);

  // These continue the sessions of a previous daemon.
  void adopt_gateway(Instant now, GatewayId id, std::uint32_t slot);
  void adopt_former_gateway(GatewayId id);
  void adopt_locator(bool is_former, const Ipv6Address& locator) {
    (is_former ? former_session_ : session_).locator = locator;
  }
  void adopt_slot(std::uint32_t slot) { selector_.adopt_slot(slot); }
  void adopt_leases(std::uint32_t address, std::uint32_t former_address) {
    selector_.adopt_leases(address, former_address);
  }

  void poll(Instant now, const ClientInput& input, GatewayView view);
  /// Returns true if a poll is due at once.
  bool handle_reply(Instant now, GatewayId sender, const SessionMessage& reply);
  void handle_moves(Instant now, const std::vector<StableId>& moved_ids);

  // After a poll, the host passes on the tunnel's packets to and from the Internet that get_trial needs.
  void handle_sent_packet(Instant now, SampledPacket packet) {
    trial_.handle_sent_packet(now, std::move(packet));
  }
  void handle_received_packet(Instant now, const SampledPacket& packet);

  /// Call after a poll. Returns the destinations of the echo requests that are due.
  std::vector<Ipv6Address> poll_echo_prober(Instant now, GatewayId ipv6_gateway,
                                            const EchoProber::AddressLister& list_addresses);
  void handle_echo_reply(Instant now, const Ipv6Address& source);

  [[nodiscard]] bool is_ipv4() const { return is_ipv4_; }
  /// Returns whether the client has no session, and needs none before its first packet.
  [[nodiscard]] bool is_idle(Instant now) const { return selector_.is_idle() && now < route_deadline_; }
  [[nodiscard]] const GatewaySession& get_session() const { return session_; }
  [[nodiscard]] const GatewaySession& get_former_session() const { return former_session_; }
  [[nodiscard]] const GatewaySelector& get_selector() const { return selector_; }
  [[nodiscard]] const GatewayReview& get_review() const { return review_; }
  [[nodiscard]] const GatewayTrial& get_trial() const { return trial_; }
  /// Returns whether a gateway is or was known, so that the host has to count the traffic.
  [[nodiscard]] bool has_seen_gateway() const { return has_seen_gateway_; }
  /// Returns "no_gateway", "gateway_failed", "unanswered", "destination_unanswered", "answered" or
  /// "untested".
  [[nodiscard]] std::string_view get_internet_state(Instant now) const;

 private:
  /// Returns whether the policy and the certificate of `id` allow a session with it.
  [[nodiscard]] bool accepts_gateway(Instant now, GatewayId id) const;
  /// Removes the gateways that the policy refuses from `view`, and adds the listed ones that it lacks.
  GatewaySelector::Input make_selector_input(Instant now, const TrafficChanges& traffic, GatewayView& view);
  /// Unlike that of `input`, `has_received` does not wait for the host to learn the gateway's locator.
  void poll_trial(Instant now, const GatewaySelector::Input& input, bool has_received);
  /// Asks the directory only for new gateways and for `contacted_ids`, so that an idle session causes no
  /// lookup.
  void update_sessions(Instant now, const std::vector<StableId>& contacted_ids = {});
  void send_request(Instant now, GatewayId id);
  [[nodiscard]] std::optional<Ipv6Address> find_announced_locator(GatewayId id) const;
  /// Tells both gateways at once, so that the next client sees their new loads.
  void change_gateway(Instant now, GatewayId id, std::uint32_t ipv4_address);
  void send_trial_copies(Instant now, const GatewayTrial::Alternative& alternative);
  [[nodiscard]] Ipv6Address get_copy_source() const;
  [[nodiscard]] bool is_health_checked() const;
  [[nodiscard]] int get_ip_version() const { return is_ipv4_ ? 4 : 6; }

  SessionEndpoint& endpoint_;
  bool is_ipv4_;
  GatewaySelector selector_;
  GatewayReview review_;
  GatewayTrial trial_;
  EchoProber echo_prober_;
  GatewaySession session_;
  GatewaySession former_session_;
  std::map<GatewayId, OfferDetails> details_;
  /// The gateways whose request leaves when the directory has their locator.
  std::vector<GatewayId> unresolved_ids_;
  Ipv6Address trial_source_{};
  /// From then on, the client needs a session because it has no hop-by-hop default route.
  Instant route_deadline_ = kNever;
  /// No daemon stores the certificates of gateways, so an adopted session needs none before this time.
  Instant adoption_end_{};
  bool is_bypassed_ = false;
  /// An accepted gateway is known.
  bool has_offer_ = false;
  bool has_seen_gateway_ = false;
};

}  // namespace vento
