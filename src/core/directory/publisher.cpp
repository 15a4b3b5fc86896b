#include "directory/publisher.hpp"

#include "directory/rendezvous.hpp"

namespace vento {

bool Publisher::publish_record() {
  const LocatorRecord& record = endpoint_.signer.get_record();
  const std::vector<Placement> previous = std::exchange(placements_, {});
  const auto add_placement = [&](GroupId group, const Membership& scope, const Path& path) {
    placements_.push_back({group, scope.id, {record.locator.end() - scope.level, record.locator.end()}});
    if (!contains(previous, placements_.back()))
      relay_.send_message(path, Publication{record, group, scope.id});
  };
  if (const Membership* group = find_own_group(groups_, 1)) add_placement(group->id, *group, {});
  if (const Membership* home = find_own_group(groups_, kHomeLevel)) {
    for (const Route* route : select_replicas(*home, endpoint_.signer.get_id()))
      add_placement(route->value, *home, route->path);
  }
  return !std::ranges::all_of(placements_,
                              [&](const Placement& placement) { return contains(previous, placement); });
}

}  // namespace vento
