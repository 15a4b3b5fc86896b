// `unique_addresses`: no locator on two nodes, and no prefix in two groups, at any instant.
//
// A `groups` entry has the time of the daemon, but an `address` entry has the time at which the recorder read
// it. The record can therefore show an overlap that never existed. An overlap is a violation if both claims
// provably started before either ended, and inconclusive otherwise.
#pragma once

#include <map>
#include <span>

#include "check/check_context.hpp"

namespace vento {

class UniquenessCheck {
 public:
  using ConflictCallback =
      std::function<void(Duration start, const std::vector<NodeIndex>& nodes, const std::string& message)>;

  /// `on_conflict` is called for each violation, in addition to the verdict.
  UniquenessCheck(const CheckContext& context, ConflictCallback on_conflict);

  /// Must follow an operation on `node`.
  void update_node(NodeIndex node);
  /// These two must follow the update of the kernel model by `entry`, whose locator is `address`.
  void update_address(const AddressEntry& entry, PrefixKey address);
  void update_groups(const GroupsEntry& entry, PrefixKey address);
  /// For an address change that was read after the end of the run, and happened at `earliest_time` or later.
  void add_late_change(Duration earliest_time) { observed_until_ = std::min(observed_until_, earliest_time); }
  /// Reports the overlaps that have been open, or closed, for longer than the timestamp uncertainty.
  void check_deadlines();
  void finish_run();

 private:
  /// The owner is a node index at level 0 and a group ID above.
  using Claim = std::pair<PrefixKey, std::uint64_t>;
  using Locators = std::vector<KernelModel::HeldLocator>;

  struct ChangeTime {
    Duration earliest{};
    Duration latest{};
    /// The record has all such changes in their true order.
    bool is_ordered = false;
    /// The record has the address changes of one node in their true order, but not relative to its log.
    bool is_address_change = false;
    /// For a `groups` entry, the level-0 claim of its locator.
    std::optional<Claim> logged_locator;
  };

  struct LoggedGroups {
    Duration time{};
    GroupIds group_ids{};
  };

  struct ClaimInterval {
    Claim claim;
    ChangeTime start;
    ChangeTime end;
  };

  struct Overlap {
    Duration start{};
    std::vector<NodeIndex> nodes;
    std::string message;
    /// Whether the prefix has two owners in the record, and when that last changed.
    bool is_open = false;
    Duration change_time{};
    /// The claims to the prefix that have ended since `start`.
    std::vector<ClaimInterval> ended_claims;

    void set_open(bool has_two_owners, Duration now);
  };

  /// The end of a claim by an unordered change. An earlier addition may follow it in the record.
  struct Release {
    ChangeTime time;
    NodeIndex node = 0;
  };

  [[nodiscard]] ChangeTime get_current_time() const { return {context_.clock.now, context_.clock.now}; }
  [[nodiscard]] bool is_provably_before(const ChangeTime& first, const ChangeTime& second) const;
  [[nodiscard]] bool is_proven(PrefixKey prefix, const Overlap& overlap) const;
  [[nodiscard]] NodeIndex find_claimant(const Claim& claim) const;
  [[nodiscard]] Overlap describe_overlap(NodeIndex node, const Claim& claim, NodeIndex other_node,
                                         const Claim& other_claim) const;
  [[nodiscard]] static std::vector<Claim> list_claims(NodeIndex node,
                                                      std::span<const KernelModel::HeldLocator> locators);
  /// Checks the claims of an added locator that its node already has: they may have started later.
  void check_existing_claims(NodeIndex node, const KernelModel::HeldLocator& locator,
                             const ChangeTime& start);
  /// The `groups` entries of `locator` after `removal.earliest` may belong to its next addition.
  void widen_logged_times(const Claim& locator, const ChangeTime& removal);
  void update_claims(NodeIndex node, const Locators& locators, const ChangeTime& time);
  void add_claim(NodeIndex node, const Claim& claim, const ChangeTime& start);
  void remove_claim(NodeIndex node, const Claim& claim, const ChangeTime& end);
  void check_recent_releases(NodeIndex node, const Claim& claim, const ChangeTime& start);
  void report_overlap(const Overlap& overlap, bool is_violation);
  void report_inconclusive(const Overlap& overlap);

  CheckContext context_;
  ConflictCallback on_conflict_;
  /// The start of each claim of each node.
  std::vector<std::map<Claim, ChangeTime>> node_claims_;
  std::map<Claim, std::size_t> claimant_counts_;
  /// The `groups` entries for which the locator may yet be added, oldest first.
  std::map<std::pair<NodeIndex, PrefixKey>, std::vector<LoggedGroups>> pending_groups_;
  /// Within the timestamp uncertainty.
  std::multimap<Claim, Release> recent_releases_;
  Duration last_pruning_time_{};
  std::map<PrefixKey, Overlap> unreported_overlaps_;
  Duration observed_until_ = Duration::max();
};

}  // namespace vento
