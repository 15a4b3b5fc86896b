// Decides whether the part of a group that has the quorum keeps the prefix: only if it outnumbers the nodes
// that are missing from the *baseline*, the number of nodes before the loss. Otherwise the group closes.
//
// The reports of the children overstate a loss, since all nodes of a failed child are lost, even those in
// this part. After a large loss, a wave therefore counts the holders: once before any repair has moved them,
// and in a minority again at the end of the hold.
//
// A lost node that returns under another slot is reported both as lost and as reachable, once for each loss.
// A baseline therefore starts from the *peak count*: the most nodes that were present at the same time.
#pragma once

#include "placement/slot_allocator.hpp"

namespace vento {

class SplitDetector {
 public:
  SplitDetector(const Services& services, const Membership& group, SlotTable& table,
                const SlotAllocator& allocator)
      : context_(services.context),
        waves_(services.waves),
        group_(group),
        table_(table),
        allocator_(allocator) {}

  void poll(const SlotTable& committed_table);

  [[nodiscard]] NodeCounts get_counts() const { return counts_; }
  /// Returns the counts for the parent. A lost node that is reachable again in another child counts once.
  [[nodiscard]] NodeCounts get_reported_counts() const {
    return {counts_.reachable, counts_.lost - min_returned_count_};
  }
  /// Returns the counts for a move of the group, whose drain waits for the lost nodes. Unlike
  /// get_reported_counts, it takes no new joiner for a lost node.
  [[nodiscard]] NodeCounts get_awaited_counts() const;
  [[nodiscard]] std::size_t count_reachable_children() const { return reachable_child_count_; }
  /// Returns whether the group may still have to close. Nodes that it moves out would count as missing.
  [[nodiscard]] bool is_undecided() const { return state_ != State::kIntact && state_ != State::kMajority; }

 private:
  enum class State : std::uint8_t {
    kIntact,      ///< Few nodes are lost, if any.
    kCounting,    ///< The first count is in progress.
    kMajority,    ///< Until more nodes are lost.
    kMinority,    ///< Until the end of the hold.
    kRecounting,  ///< The deciding count is in progress.
  };

  struct Loss {
    std::uint32_t node_count = 0;
    /// For an unreachable child, when it was first missed. For the nodes that a child has lost, its last
    /// report.
    Instant time{};
    /// The unreachable child has had a newer slot, which it may have left again in a division.
    bool has_returned = false;
  };

  void update_counts();
  /// `is_superseded` says that a newer slot counts the nodes of the same holder.
  void update_slot(Slot& slot, bool is_superseded);
  void update_returned_count();
  void update_arriving_grants(const SlotTable& committed_table);
  void begin_hold(std::uint32_t baseline);
  void update_hold_seconds();
  void start_count(State state);
  void poll_count();
  void close_group();

  Context& context_;
  Waves& waves_;
  const Membership& group_;
  SlotTable& table_;
  const SlotAllocator& allocator_;
  /// Both outlast the slot, since the lost nodes may still have locators in this group.
  std::map<Position, Loss> lost_children_;
  std::map<GrantId, Loss> child_losses_;
  /// The grants of the nodes that count as lost although they have never had a route.
  std::vector<GrantId> arriving_grants_;
  NodeCounts counts_;
  /// `counts_` at the latest update_returned_count, without the arriving nodes.
  std::optional<NodeCounts> previous_counts_;
  /// By how much the sum of `counts_` exceeds the peak count. At most `counts_.lost`.
  std::uint32_t returned_count_ = 0;
  std::size_t reachable_child_count_ = 0;

  State state_ = State::kIntact;
  ConditionTimer loss_timer_;
  /// The lowest `returned_count_` since the group was last intact or a proved majority.
  /// Until the next verdict, a joiner replaces no lost node.
  std::uint32_t min_returned_count_ = 0;
  /// The baseline of the previous coordinator, while its loss lasts. Otherwise 0.
  std::uint32_t inherited_baseline_ = 0;
  WaveId wave_ = 0;
  std::uint32_t baseline_ = 0;
  Instant baseline_time_{};
  Instant hold_end_{};
  /// From the latest count.
  std::uint32_t holder_count_ = 0;
  std::uint32_t missing_count_ = 0;
  /// The lowest `counts_.lost` since the latest count began.
  std::uint32_t examined_lost_count_ = 0;
};

}  // namespace vento
