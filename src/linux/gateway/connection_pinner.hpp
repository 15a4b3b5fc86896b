// Keeps each connection on the gateway through which it was opened.
//
// The present and the former gateway of an IP version have one of two slots each. The nftables table
// `inet vento_pins` records the slot of a connection at its first packet: for IPv4 by a translation to that
// gateway's lease, and for IPv6 in the connection mark. Later packets pass the table only while there is a
// second route. With a former gateway, it copies the slot to the packets, and a rule selects the routing
// table of that slot. While the IPv6 gateway is bypassed, it marks all packets but those of that gateway's
// TCP connections for the hop-by-hop route.
//
// Answered TCP connections stay while their gateway has a slot. The others can survive another public
// address, so they are *released* to the present gateway if the former one has failed, returns nothing, or
// has been draining for long. The table gives a released IPv6 flow the present slot at its next packet. An
// IPv4 flow needs a new translation, so the table lists it, and the daemon removes its entry.
#pragma once

#include <set>
#include <string>

#include "gateway/guard_table.hpp"
#include "gateway/route_message.hpp"

namespace vento {

constexpr std::uint32_t get_slot_table(std::uint32_t slot) { return 121 + slot; }

/// The IPv6 routes to the gateway of slot 1 have this next hop instead of kTunnelNextHop, so that a rule can
/// tell which gateway a packet is about to take.
inline constexpr Ipv6Address kSecondSlotNextHop{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 3};

/// Returns the rule that a bypass needs.
RuleEntry make_bypass_rule();

/// The state of one IP version.
struct GatewaySlots {
  /// That of the present gateway: 0 or 1.
  std::uint32_t slot = 0;
  bool has_former_gateway = false;
  /// See GatewaySelector. New connections then have the other slot.
  bool is_bypassed = false;
  /// The IPv4 lease of each slot, or 0.
  std::array<std::uint32_t, 2> ipv4_addresses{};
  /// The former gateway worked when the client left it.
  bool is_voluntary = false;
  /// See GatewayReview::is_former_drain_overdue.
  bool is_drain_overdue = false;

  bool operator==(const GatewaySlots&) const = default;
};

/// Every member throws std::system_error. The table and the rules stay in the kernel.
class ConnectionPinner {
 public:
  /// IPv6 and IPv4.
  using State = std::array<GatewaySlots, 2>;

  struct Site {
    Ipv6Prefix stable_prefix;
    std::set<std::string> mesh_bridges;
    /// The learned prefixes, whose flows belong to no default gateway.
    std::vector<Ipv6Prefix> fixed_prefixes;
    /// Without a LAN, a node that has always had slot 0 needs no table, and so no connection tracking.
    bool has_lan = false;

    bool operator==(const Site&) const = default;
  };

  ConnectionPinner();

  /// Also restores whatever another program has changed, and decides the release, so call it periodically.
  void set_state(Instant now, const State& state, const Site& site);
  /// Removes the entries of released flows and of ended leases. Call it often, and after the routes have
  /// changed.
  void remove_connections(Instant now);

 private:
  /// The traffic of a former gateway whose connections are not released.
  struct Retention {
    /// The counters when a packet had last returned.
    std::uint64_t sent_count = 0;
    std::uint64_t received_count = 0;
    Instant release_time = kNever;
  };

  void replace_tables(const State& state, const Site& site);
  void apply_change(bool is_ipv4, const GatewaySlots& slots);
  void poll_retention(Instant now, bool is_ipv4);
  void set_rules(bool is_ipv4, bool are_present);

  NftablesTable table_;
  GuardTable guard_table_{"vento_pins_guard "};
  /// No value before the first change.
  std::optional<State> state_;
  /// No value until the table is known to match `state_`.
  std::optional<Site> site_;
  /// For each IP version.
  std::array<std::optional<Retention>, 2> retentions_;
  /// The table sends IPv6 UDP flows to the former gateway.
  bool retains_ipv6_flows_ = false;
  std::vector<std::function<void()>> queued_removals_;
  Instant next_flow_read_{};
  /// The elements of the set of former flows at the last read.
  std::set<Bytes> released_flow_keys_;
  /// For each IP version, whether the kernel may have the rules.
  std::array<bool, 2> has_rules_{};
};

}  // namespace vento
