// A client's choice of its default gateway for one IP version. It does no I/O.
//
// A change of the gateway changes the public address, so this class changes it only after a failure.
// GatewayTrial and GatewayReview decide on the other changes.
//
//   kIdle --------traffic--------> kProvisional --acceptance--> kConfirmed
//     ^                             |      ^                       |
//     +-----no gateway is known-----+      +--refusal or timeout---+
//
// The gateway is probed while packets leave and none return. If it stays silent, other gateways are probed
// too, and the nearest that answers takes over. Only a confirmed gateway gets a tunnel route. The silent
// one is also left for the routed gateway once its offer has gone. It stays as the former gateway, for its
// TCP connections, unless its silence lasts. It takes over again when the other session ends. If only a
// routed gateway without sessions is left, the silent one stays confirmed for its TCP connections, and other
// packets bypass it. A temporary refusal counts as a silence whose timeout has passed. A provisional gateway
// is also confirmed when the route changes to another one.
//
// A gateway is busy if it asks for more than the least renewal interval. Its clients then probe its kernel
// instead of its daemon, spread the requests that an event causes, and repeat them more slowly.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "gateway/session_message.hpp"

namespace vento {

/// The interval at which the host polls a selector that is not idle.
inline constexpr Duration kSelectorPollInterval = 200ms;
/// A silent gateway keeps its connections for this long: an outage of 30 s, and the time in which the mesh
/// reconnects, merges and finds the new locators.
inline constexpr Duration kRouteRetentionTime = 50s;

class GatewaySelector {
 public:
  struct Input {
    /// The gateways that accept sessions, nearest first.
    std::vector<GatewayId> candidates;
    /// The candidates whose offer does not arrive, so that `epoch` does not show their restart.
    std::vector<GatewayId> hidden_gateways;
    /// The origin of the hop-by-hop default route, which carries the packets until a gateway is confirmed.
    std::optional<GatewayId> routed_gateway;
    /// That route states that its origin has no tunnel.
    bool needs_locator = false;
    /// Whether packets have left for the Internet, and arrived from it, since the last poll.
    bool has_sent = false;
    bool has_received = false;
    /// The same for the connections of the former gateway, in either direction.
    bool has_former_traffic = false;
    /// No packet can leave without a session.
    bool is_required = false;
    /// Changes when this node moves, and when its gateway or former gateway moves or restarts.
    std::size_t epoch = 0;
    /// The gateway announces its locator, and has yet to answer the directory's query there.
    bool is_first_contact = false;
    /// Of the offers.
    std::map<GatewayId, std::uint32_t> costs;
    /// See GatewayView::suspect_ids.
    std::vector<GatewayId> suspect_ids;
    /// The highest load that a gateway announces.
    std::uint32_t max_client_count = 0;
  };

  struct FormerGateway {
    /// 0 if there is none.
    GatewayId id = 0;
    std::uint32_t ipv4_address = 0;
    Instant next_probe{};
    /// kNever unless a probe is unanswered.
    Instant failure_time = kNever;
    /// Its last answer since it became the former gateway was an acceptance.
    bool has_accepted = false;
  };

  GatewaySelector(bool is_ipv4, std::uint64_t nonce) : is_ipv4_(is_ipv4), nonce_(nonce) {}

  /// Continues the session of a previous daemon.
  void adopt_gateway(Instant now, GatewayId id, std::uint32_t slot);
  void adopt_former_gateway(GatewayId id) { former_gateway_ = {id}; }
  /// Sets the leases of the adopted gateways, which may be silent. An unknown one is 0.
  void adopt_leases(std::uint32_t address, std::uint32_t former_address);
  /// Continues without a session, with the slot that marks the connections of a previous daemon.
  void adopt_slot(std::uint32_t slot) { slot_ = slot; }
  void forget_gateway();
  /// Changes to `id`, which has accepted a request. The present gateway becomes the former one.
  void replace_gateway(Instant now, GatewayId id, std::uint32_t ipv4_address);
  /// Leaves the gateways for which `is_accepted` returns false.
  void apply_policy(Instant now, const std::function<bool(GatewayId)>& is_accepted);
  /// Returns the gateways to send make_request to.
  std::vector<GatewayId> poll(Instant now, const Input& input);
  [[nodiscard]] SessionMessage make_request(Instant now) const;
  /// Returns true if a poll is due at once.
  bool handle_reply(Instant now, GatewayId sender, const SessionMessage& reply);
  /// Returns whether the gateway's daemon has missed a probe while packets wait. It may be restarting, and an
  /// echo request shows whether its kernel still delivers them.
  [[nodiscard]] bool needs_echo_request(Instant now) const;
  void handle_echo_reply(Instant now, GatewayId sender);
  /// Returns whether an echo request to the stable address of a busy gateway replaces the probe.
  [[nodiscard]] bool needs_kernel_probe() const;
  void handle_kernel_reply();

  [[nodiscard]] bool is_idle() const { return state_ == State::kIdle; }
  /// Returns 0 if the selector is idle.
  [[nodiscard]] GatewayId get_gateway() const { return gateway_; }
  /// Returns 0 before the first probe of a standby.
  [[nodiscard]] GatewayId get_standby() const { return standby_; }
  [[nodiscard]] bool is_confirmed() const { return state_ == State::kConfirmed; }
  /// Returns whether the gateway refuses or is silent, and no other one has answered.
  [[nodiscard]] bool has_failed(Instant now) const { return now >= failure_time_ && !is_bypassed_; }
  [[nodiscard]] bool is_bypassed() const { return is_bypassed_; }
  /// Returns 0 until the confirmed gateway has sent the address, unless it was adopted.
  [[nodiscard]] std::uint32_t get_ipv4_address() const { return is_confirmed() ? ipv4_address_ : 0; }
  /// See SessionMessage::echo_address.
  [[nodiscard]] const std::optional<Ipv6Address>& get_echo_address() const { return echo_address_; }
  [[nodiscard]] const FormerGateway& get_former_gateway() const { return former_gateway_; }
  /// Returns 0 or 1. The former gateway has the other slot, and each keeps its slot when they swap roles.
  [[nodiscard]] std::uint32_t get_slot() const { return slot_; }

 private:
  enum class State : std::uint8_t { kIdle, kProvisional, kConfirmed };

  /// Another gateway that has answered during the current suspicion.
  struct Alternative {
    Instant first_reply_time;
    Instant last_reply_time;
    std::uint32_t ipv4_address = 0;
  };

  void select_gateway(Instant now, GatewayId id, State state);
  /// Replaces the gateway with the former one, whose connections need a confirmed session. Returns false if
  /// there is none.
  bool restore_former_gateway(Instant now);
  void end_session(Instant now);
  void update_provisional_gateway(Instant now, const Input& input);
  void observe_traffic(Instant now, const Input& input);
  void handle_failure(Instant now, const Input& input);
  [[nodiscard]] bool has_offer(GatewayId id) const;
  /// Returns true if a probe is due.
  bool poll_former_gateway(Instant now, bool has_traffic, bool is_renewal_due);
  /// Returns true if a poll is due at once.
  bool handle_refusal(Instant now, bool is_temporary);
  [[nodiscard]] bool is_former_gateway_usable(Instant now) const;
  void clear_suspicion();
  /// Returns the other candidates, nearest first. In a crowd it omits the distant ones while a near one may
  /// still answer.
  [[nodiscard]] std::vector<GatewayId> list_eligible_gateways(Instant now, const Input& input) const;
  std::vector<GatewayId> list_probe_targets(Instant now, const Input& input);
  /// Returns those of the eligible `ids` to probe.
  std::vector<GatewayId> list_alternatives(Instant now, std::vector<GatewayId> ids);
  [[nodiscard]] Duration get_standby_delay() const;
  /// Returns true if a probe of `standby_` is due.
  bool poll_standby(Instant now);
  [[nodiscard]] Duration get_timeout() const;
  [[nodiscard]] bool is_gateway_busy() const { return renewal_interval_ > kMinRenewalInterval; }
  /// These two are zero unless the gateway is busy. The first is this client's random delay of a request.
  [[nodiscard]] Duration get_spread() const;
  [[nodiscard]] Duration get_retry_interval() const;

  bool is_ipv4_;
  std::uint64_t nonce_;
  State state_ = State::kIdle;
  GatewayId gateway_ = 0;
  /// Input::routed_gateway of the last idle poll, or 0. The host polls at once when that changes.
  GatewayId idle_routed_gateway_ = 0;
  std::uint32_t ipv4_address_ = 0;
  std::optional<Ipv6Address> echo_address_;
  FormerGateway former_gateway_;
  std::uint32_t slot_ = 0;
  std::size_t epoch_ = 0;
  Duration round_trip_{};
  std::optional<Duration> last_sample_;
  std::vector<GatewayId> candidates_;
  std::vector<GatewayId> hidden_gateways_;
  /// Of the latest change of the set `candidates_`.
  Instant offer_change_time_{};
  Instant last_traffic_time_{};
  Instant last_reply_time_{};
  Instant next_renewal_{};
  /// After a change of the gateway's offer, an unanswered renewal is repeated at every poll until this time.
  Instant repetition_end_{};
  Instant next_probe_{};
  /// The earliest repetition of a request before the search for another gateway begins.
  Instant next_retry_{};
  Instant next_search_{};
  /// When `gateway_` was selected.
  Instant selection_time_{};
  GatewayId standby_ = 0;
  Instant next_standby_probe_{};
  /// GatewayReport::renewal_interval of the last acceptance.
  Duration renewal_interval_ = kMinRenewalInterval;
  /// The other clients in that acceptance.
  std::uint32_t client_count_ = 0;
  /// Only an acceptance shows that the gateway has this session.
  bool is_renewal_pending_ = false;
  /// When the gateway counts as failed unless it answers. kNever while it is not suspected.
  Instant failure_time_ = kNever;
  /// By how much echo replies have postponed `failure_time_`.
  Duration echo_extension_{};
  /// When the current suspicion began, or kNever.
  Instant silence_start_ = kNever;
  bool has_refused_ = false;
  bool is_bypassed_ = false;
  std::map<GatewayId, Alternative> alternatives_;
  /// The other gateways that have refused during the current suspicion.
  std::vector<GatewayId> refusing_ids_;
  std::size_t search_count_ = 0;
};

}  // namespace vento
