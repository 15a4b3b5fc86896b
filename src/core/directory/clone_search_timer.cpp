#include "directory/clone_search_timer.hpp"

namespace vento {

void CloneSearchTimer::restart_backoff() {
  delay_.reset();
  start_delay();
}

void CloneSearchTimer::set_network_id(NetworkId network_id) {
  if (std::exchange(network_id_, network_id).value_or(network_id) != network_id) restart_backoff();
}

bool CloneSearchTimer::handle_timeout(std::int64_t node_count) {
  if (node_count == 0) {
    start_delay();
    return false;
  }
  if (state_ == State::kJitter) {
    delay_.increase();
    start_delay();
    return true;
  }
  const Duration window =
      kCloneRepeatSpacing * (delay_.get_interval() / kCloneRepeatDelay) * (node_count + 1);
  state_ = State::kJitter;
  deadline_ = context_.now + Duration(context_.random.draw_below(window.count()));
  return false;
}

void CloneSearchTimer::start_delay() {
  state_ = State::kDelay;
  deadline_ = context_.now + delay_.get_interval();
}

}  // namespace vento
