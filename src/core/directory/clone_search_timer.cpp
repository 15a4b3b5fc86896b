#include "directory/clone_search_timer.hpp"

namespace vento {

void CloneSearchTimer::restart_backoff() { start_delay(1); }

void CloneSearchTimer::set_network_id(NetworkId network_id) {
  if (std::exchange(network_id_, network_id).value_or(network_id) != network_id) restart_backoff();
}

bool CloneSearchTimer::handle_timeout(std::int64_t node_count) {
  if (node_count == 0) {
    start_delay(backoff_factor_);
    return false;
  }
  if (state_ == State::kJitter) {
    start_delay(std::min(kCloneBackoffMultiplier * backoff_factor_, kMaxCloneBackoffFactor));
    return true;
  }
  const Duration window = kCloneRepeatSpacing * backoff_factor_ * (node_count + 1);
  state_ = State::kJitter;
  deadline_ = context_.now + Duration(context_.random.draw_below(window.count()));
  return false;
}

void CloneSearchTimer::start_delay(int backoff_factor) {
  state_ = State::kDelay;
  backoff_factor_ = backoff_factor;
  deadline_ = context_.now + kCloneRepeatDelay * backoff_factor;
}

}  // namespace vento
