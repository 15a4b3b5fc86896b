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
  /// Takes over the waves of `other` that have no final result, for poll_drain.
  void adopt_waves(NetworkNotifier& other);
  /// Makes poll_drain run a new wave for every change.
  void require_all_changes();
  /// As poll, from the draining bindings of `state` to the active one. Provisional results do not count.
  bool poll_drain(const HolderState& state);
  /// Starts the waves in the other direction, for a move that will probably be abandoned.
  void prepare_return(const HolderState& state, int holder_level);
  /// Announces the networks in which the holder stays after it has abandoned a move.
  void announce_old_networks(const HolderState& state, int holder_level);

 private:
  enum class Progress : std::uint8_t { kPending, kProvisional, kFinal };

  struct Notification {
    WaveId wave = 0;
    Progress progress = Progress::kPending;
  };

  /// Returns the least progress among the changes from `old_networks` to the networks of `binding`.
  Progress poll_changes(const std::set<NetworkId>& old_networks, const Binding& binding, bool has_followers);
  /// Returns the networks in which `binding` gives its holder locators.
  [[nodiscard]] std::set<NetworkId> list_networks(const Binding& binding) const;
  [[nodiscard]] std::set<NetworkId> list_old_networks(const HolderState& state, int holder_level) const;
  /// Starts or repeats the wave of `change` as needed.
  Progress confirm_change(NetworkChange change, bool has_followers);

  GroupSet& groups_;
  Waves& waves_;
  std::map<NetworkChange, Notification> notifications_;
  /// Some change may lack a final result.
  bool is_incomplete_ = false;
};

}  // namespace vento
