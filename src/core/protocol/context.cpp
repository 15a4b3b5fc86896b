#include "protocol/context.hpp"

namespace vento {

Context::Context(Instant start, const GroupSizes& sizes, Duration lease, const Random::Seed& seed)
    : random(seed),
      self(random.draw_id()),
      lease_duration(lease),
      start_time(start),
      now(start),
      group_sizes_(sizes),
      next_pass_(start) {
  // A level above the first that has one slot adds no locator, so the next level takes its index.
  std::fill(std::remove(group_sizes_.begin() + 1, group_sizes_.end(), 1), group_sizes_.end(), 1);
}

bool Context::begin_pass() {
  if (next_pass_ > now) return false;
  next_pass_ = kNever;
  return true;
}

std::uint64_t Context::get_node_capacity(int level) const {
  return level == 0 ? 1 : get_capacity(level) * get_node_capacity(level - 1);
}

void Context::log_event(std::string_view kind, std::string detail, std::int64_t value) {
  events_.push_back({kind, std::move(detail), value});
}

bool RetryTimer::take_attempt(Context& context) {
  if (!context.has_reached(next_attempt_)) return false;
  next_attempt_ = context.schedule_pass(backoff_.take_interval());
  return true;
}

}  // namespace vento
