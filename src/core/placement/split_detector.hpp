// Counts the reachable and the recently lost nodes of a group. A coordinator that has the quorum, but may not
// be in the largest part of a split, gives up the prefix.
//
// The counts come from the children, and overstate a loss: all nodes of a failed child are lost, even those
// in this part. After a large loss, a census therefore decides.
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

  void poll();
  /// Call when a root gets a parent, which must not judge a loss again from counts that repairs have
  /// inflated.
  void hide_examined_loss();

  [[nodiscard]] NodeCounts get_counts() const { return counts_; }
  [[nodiscard]] NodeCounts get_reported_counts() const {
    return {counts_.reachable, counts_.lost - hidden_count_};
  }
  /// See GroupView::split_node_count.
  [[nodiscard]] std::uint32_t get_split_node_count() const {
    return is_minority_ ? static_cast<std::uint32_t>(reference_count_) : 0;
  }
  [[nodiscard]] std::size_t count_reachable_children() const { return reachable_child_count_; }
  [[nodiscard]] bool is_minority() const { return is_minority_; }

 private:
  enum class State : std::uint8_t {
    kIntact,    ///< Few nodes are lost, if any.
    kCounting,  ///< A census is in progress.
    kDecided,   ///< Until more nodes are lost or, in a minority, reachable.
  };

  /// The nodes that one child has lost. They still have locators in this group after the child has left it.
  struct Loss {
    std::uint32_t node_count = 0;
    /// When the table last had this count.
    Instant report_time{};
  };

  void update_counts();
  void start_census();
  void poll_census();
  [[nodiscard]] bool can_keep_prefix(const CensusPart& part) const;
  void apply_census(const std::vector<CensusPart>& parts);

  Context& context_;
  Waves& waves_;
  const Membership& group_;
  SlotTable& table_;
  const SlotAllocator& allocator_;
  /// When each unreachable holder that still counts was first missed.
  std::map<GrantId, Instant> loss_times_;
  std::map<GrantId, Loss> child_losses_;
  NodeCounts counts_;
  /// The part of `counts_.lost` that the parent is not told of.
  std::uint32_t hidden_count_ = 0;
  std::size_t reachable_child_count_ = 0;

  State state_ = State::kIntact;
  ConditionTimer loss_timer_;
  WaveId wave_ = 0;
  Instant census_time_{};
  /// The next census compares its result with the number of nodes that the group had at this time.
  Instant reference_time_{};
  std::int64_t reference_count_ = 0;
  /// The children's count just before a further loss. Unlike `reference_count_`, it includes newcomers.
  std::int64_t recent_count_ = 0;
  /// By how many nodes this part outnumbers those that the censuses have missed.
  std::int64_t margin_ = 0;
  /// The lowest counts since the latest census began.
  NodeCounts examined_counts_;
  /// A census has let this part keep the prefix, so the next concerns a split after `reference_time_`.
  bool has_majority_result_ = false;
  bool is_minority_ = false;
};

}  // namespace vento
