// Keeps each TCP connection on the gateway through which it was opened.
//
// The present and the former gateway of an IP version have one of two slots each. The nftables table
// `inet vento_pins` stores the slot in the mark of a new connection. While there is a former gateway, it
// copies the slot to the packets, and a rule selects the routing table of that slot. While the
// IPv6 gateway is bypassed, it marks all packets but those of that gateway's connections for the hop-by-hop
// route.
#pragma once

#include <set>
#include <string>

#include "gateway/guard_table.hpp"
#include "gateway/route_message.hpp"

namespace vento {

constexpr std::uint32_t get_slot_table(std::uint32_t slot) { return 121 + slot; }

/// Returns the rule that a bypass needs.
RuleEntry make_bypass_rule();

/// Deletes the tracked connections whose mark has `value` in the bits of `mask`.
void remove_marked_connections(std::uint32_t mask, std::uint32_t value);

/// The state of one IP version.
struct GatewaySlots {
  /// That of the present gateway: 0 or 1.
  std::uint32_t slot = 0;
  bool has_former_gateway = false;
  /// See GatewaySelector. New connections then have the other slot.
  bool is_bypassed = false;
  /// The IPv4 lease of each slot, or 0.
  std::array<std::uint32_t, 2> ipv4_addresses{};

  bool operator==(const GatewaySlots&) const = default;
};

/// Every member throws std::system_error. The table and the rules stay in the kernel.
class ConnectionPinner {
 public:
  /// IPv6 and IPv4.
  using State = std::array<GatewaySlots, 2>;

  ConnectionPinner();

  /// Also restores whatever another program has changed, so call it periodically.
  void set_state(const State& state, const Ipv6Prefix& stable_prefix,
                 const std::set<std::string>& mesh_bridges);

 private:
  void replace_table(const State& state, const Ipv6Prefix& stable_prefix);
  static void queue_chains(NftablesTable& table, const State& state, const Ipv6Prefix& stable_prefix);
  static void queue_reply_rules(NftablesTable& table, bool is_ipv4, const GatewaySlots& slots);
  static void queue_slot_chain(NftablesTable& table, const char* chain, bool is_ipv4,
                               const GatewaySlots& slots);
  static void queue_bypass_rules(NftablesTable& table, const GatewaySlots& slots,
                                 const Ipv6Prefix& stable_prefix);
  void set_rules(bool is_ipv4, bool are_present);
  /// Removes the IPv4 connections whose translation `slots` makes useless.
  void remove_stale_connections(const GatewaySlots& slots) const;

  NftablesTable table_;
  GuardTable guard_table_{"vento_pins_guard "};
  State state_{};
  std::set<std::string> mesh_bridges_;
  /// No value until the table is known to match `state_`.
  std::optional<Ipv6Prefix> stable_prefix_;
  /// For each IP version, whether the kernel may have the rules.
  std::array<bool, 2> has_rules_{};
};

}  // namespace vento
