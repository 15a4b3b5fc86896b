#include "group/slot_demand.hpp"

namespace vento {
namespace {

/// No sum or product of counts overflows.
constexpr std::uint32_t kMaxCount = 1U << 24;

void add_count(std::uint32_t& count, std::size_t increment) {
  count =
      std::min(count + static_cast<std::uint32_t>(std::min<std::size_t>(increment, kMaxCount)), kMaxCount);
}

std::uint32_t get_capacity(const Context& context, int level) {
  return static_cast<std::uint32_t>(context.get_capacity(level));
}

/// An eighth of each group stays free for later joins.
std::uint32_t count_groups(const Context& context, int level, std::uint32_t holder_count) {
  const std::uint32_t group_size = get_capacity(context, level) - get_capacity(context, level) / 8;
  return std::max((holder_count + group_size - 1) / group_size, 1U);
}

/// Returns the holders that need a slot in a group of `level`, once the groups below that level exist.
std::uint32_t count_holders(const Context& context, const SlotDemand& demand, int level) {
  std::uint32_t count = demand.open_counts.front();
  for (int lower = 1; lower < level; ++lower)
    count = count_groups(context, lower, count) + demand.open_counts[lower];
  return count;
}

}  // namespace

SlotDemand SlotDemand::from_node_count(std::size_t count) {
  std::vector<std::uint32_t> counts(kTopLevel);
  add_count(counts.front(), count);
  return {counts, counts};
}

void SlotDemand::add_demand(const SlotDemand& other) {
  for (std::size_t level = 0; level < other.total_counts.size(); ++level) {
    add_count(open_counts.at(level), other.open_counts[level]);
    add_count(total_counts.at(level), other.total_counts[level]);
  }
}

void SlotDemand::add_groups(const Context& context, int level) {
  for (int lower = 1; lower <= level; ++lower) {
    const std::uint32_t group_count =
        count_groups(context, lower, std::exchange(open_counts.at(lower - 1), 0));
    add_count(open_counts.at(lower), group_count);
    add_count(total_counts.at(lower), group_count);
  }
}

int SlotDemand::get_level() const {
  int level = 0;
  while (level + 1 < std::ssize(open_counts) && open_counts[level] == 0) ++level;
  return level;
}

int SlotDemand::select_founded_level(const Context& context, int root_level) const {
  int level = root_level - 1;
  while (level > 0 && (!context.has_parent_level(level) ||
                       2 * count_holders(context, *this, level) <= get_capacity(context, level)))
    --level;
  return level;
}

int SlotDemand::select_root_level(const Context& context) const {
  for (int level = 2; context.has_parent_level(level - 1); ++level) {
    SlotDemand demand = *this;
    demand.add_groups(context, level - 1);
    // Subtrees are indivisible, so the plan may take a few more groups.
    const std::uint32_t capacity = get_capacity(context, level);
    if (demand.total_counts[level - 1] <= capacity - capacity / 16) return level;
  }
  return 0;
}

std::uint32_t SlotDemand::get_group_size(const Context& context, int level) const {
  const std::uint32_t holder_count = count_holders(context, *this, level);
  const std::uint32_t group_count = count_groups(context, level, holder_count);
  const std::uint32_t capacity = get_capacity(context, level);
  return std::min((holder_count + group_count - 1) / group_count + capacity / 16, capacity);
}

}  // namespace vento
