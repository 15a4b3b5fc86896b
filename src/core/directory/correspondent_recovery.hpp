// Gets the correspondents of this node's previous incarnation back from the replicas, and contacts them.
// After a reboot their routes lead to a locator that no longer exists, and their kernels do not notice that.
#pragma once

#include "directory/clone_detector.hpp"
#include "directory/move_notifier.hpp"

namespace vento {

class CorrespondentRecovery {
 public:
  CorrespondentRecovery(Context& context, Resolver& resolver, MoveNotifier& move_notifier,
                        CloneDetector& clone_detector)
      : context_(context),
        resolver_(resolver),
        move_notifier_(move_notifier),
        clone_detector_(clone_detector) {}

  /// Call when a node with a stored key gets a locator in another network, or its first one. The
  /// correspondents that get a RebootNotice have `delay` to answer that first.
  void start_searches(Duration delay = {});
  void handle_correspondents(const std::vector<Correspondent>& correspondents);
  void poll();

  /// Returns whether the node is still busy with the correspondents that query it by themselves.
  [[nodiscard]] bool is_waiting() const { return context_.now < start_time_; }
  [[nodiscard]] Instant get_next_deadline() const { return next_search_; }

 private:
  Context& context_;
  Resolver& resolver_;
  MoveNotifier& move_notifier_;
  CloneDetector& clone_detector_;
  /// kNever until the first locator.
  Instant end_time_ = kNever;
  Instant start_time_{};
  Instant next_search_ = kNever;
  std::uint8_t attempt_count_ = 0;
  Instant next_contact_{};
};

}  // namespace vento
