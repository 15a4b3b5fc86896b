#include "placement/replacement_groups.hpp"

namespace vento {

GroupId ReplacementGroups::place_groups(GroupId parent, Path path, int top_level, int level) {
  for (int current_level = top_level; current_level >= level; --current_level) {
    GroupId& id = ids_.at(current_level - 1);
    if (id == 0) id = host_.found_sibling(current_level);
    const Membership* group = groups_.find_group(id);
    if (group == nullptr || group->is_failed() || !groups_.get_ancestry(id).is_complete()) {
      const SiblingProgress progress = host_.place_group({MoveReason::kJoin, id, 0, parent, std::move(path)});
      if (progress == SiblingProgress::kFailed) id = 0;
      return 0;
    }
    if (SlotAllocator* allocator = host_.find_allocator(id)) allocator->await_first_holder(kMoveTimeout);
    parent = id;
    path = {};
  }
  return parent;
}

}  // namespace vento
