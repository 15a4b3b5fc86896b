// The Notify step of a move between networks: every node that has a route to a network which the holder
// leaves acknowledges a route to each network which it enters, whatever network that node is in.
//
// The step needs one wave for each such pair of networks. If other holders may follow, a second wave tells
// them the result, so a network that moves child by child is flooded twice and not once per child.
#pragma once

#include "group/services.hpp"

namespace vento {

class NetworkNotifier {
 public:
  explicit NetworkNotifier(const Services& services) : groups_(services.groups), waves_(services.waves) {}

  /// Forgets the waves of the previous move.
  void reset();
  /// Starts or repeats the waves for the move from the active binding of `state` to the announced one, and
  /// returns whether all have completed. Either end may itself move to another network meanwhile.
  bool poll(const HolderState& state, int holder_level);
  /// Starts the waves in the other direction, for a move that will probably be abandoned.
  void prepare_return(const HolderState& state, int holder_level);
  /// Announces the networks in which the holder stays after it has abandoned a move.
  void announce_old_networks(const HolderState& state, int holder_level);

 private:
  /// Returns the networks in which `binding` gives its holder locators.
  [[nodiscard]] std::set<NetworkId> list_networks(const Binding& binding) const;
  [[nodiscard]] std::set<NetworkId> list_old_networks(const HolderState& state, int holder_level) const;
  /// Returns whether `change` is confirmed. Starts or repeats its wave as needed.
  bool confirm_change(NetworkChange change, bool has_followers);

  GroupSet& groups_;
  Waves& waves_;
  std::map<NetworkChange, WaveId> pending_waves_;
  std::set<NetworkChange> confirmed_changes_;
};

}  // namespace vento
