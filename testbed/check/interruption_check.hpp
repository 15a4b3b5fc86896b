// The routing half of `group_connectivity`: a pair inside a group that had a working route keeps one, unless
// a fault affects that pair. Each next-hop change and each locator removal is tested with walks before and
// after it.
#pragma once

#include <deque>
#include <map>

#include "check/check_context.hpp"
#include "check/reachability.hpp"
#include "check/split_check.hpp"

namespace vento {

class InterruptionCheck {
 public:
  InterruptionCheck(const CheckContext& context, const Reachability& reachability, const SplitCheck& splits)
      : context_(context), reachability_(reachability), splits_(splits) {}

  /// Both must precede the change. `link` is kNoLink for a removed or `unreachable` route.
  void prepare_route_change(NodeIndex node, PrefixKey prefix, LinkIndex link);
  void prepare_locator_removal(NodeIndex node, PrefixKey address);

  void finish_step();
  void check_deadlines();
  void finish_run(Report& report) const { report["route_interruption_count"] = interruption_count_; }

 private:
  /// A pair that had a working route until `changed_node` changed `prefix` at `time`.
  struct Sample {
    Duration time{};
    NodeIndex source = 0;
    NodeIndex target = 0;
    NodeIndex changed_node = 0;
    PrefixKey prefix;
    /// `target` has just taken a released locator, so the route may have worked only by coincidence.
    bool is_joiner = false;
  };

  struct Removal {
    Duration time{};
    NodeIndex node = 0;
    PrefixKey address;
  };

  void add_sample(const Sample& sample);
  [[nodiscard]] bool has_reused_locator(NodeIndex node) const;
  [[nodiscard]] bool is_affected_by_fault(const Sample& sample) const;

  CheckContext context_;
  const Reachability& reachability_;
  const SplitCheck& splits_;
  std::vector<Sample> step_samples_;
  /// By deadline.
  std::multimap<Duration, Sample> interruptions_;
  std::deque<Removal> recent_removals_;
  std::size_t interruption_count_ = 0;
};

}  // namespace vento
