// Requests one slot for a holder, and withdraws the request if it ends without a grant.
#pragma once

#include <functional>

#include "base/backoff.hpp"
#include "migration/slot_request_sender.hpp"

namespace vento {

/// The locator that a restarted node would like back.
struct PreviousLocator {
  Ipv6Address address{};
  /// Until this time the locator is in the node's own kernel.
  Instant kernel_deadline{};
};

class SlotAcquirer {
 public:
  enum class State : std::uint8_t { kIdle, kPending };

  explicit SlotAcquirer(const Services& services)
      : context_(services.context), groups_(services.groups), relay_(services.relay), sender_(services) {}

  /// Applies to the next request only.
  void set_previous_locator(const PreviousLocator& locator) { next_previous_locator_ = locator; }
  /// `path` leads to a member of `request.group`.
  void start_request(SlotRequest request, Path path);
  /// Repeats the pending request at once along `path`.
  void change_path(Path path) {
    path_ = std::move(path);
    retry_timer_ = {};
  }
  /// Does nothing unless a request is pending.
  void withdraw_request();
  /// Returns whether `reply` grants the pending request, and if so adds its revoked grants to `holder`.
  bool handle_reply(const SlotReply& reply, const Path& return_path, HolderState& holder);
  /// Transmits the pending request when that is due. `get_network` returns the one that the holder leaves.
  void poll(std::uint32_t node_count, const std::function<NetworkRank()>& get_network);
  void clear_backoff() { next_request_ = {}; }

  [[nodiscard]] State get_state() const { return state_; }
  /// Returns the pending request, or else the latest.
  [[nodiscard]] const SlotRequest& get_request() const { return request_; }
  [[nodiscard]] Instant get_next_request_time() const { return next_request_; }
  /// Returns when a request last ended with an exhausted address space, unless a later one was granted.
  [[nodiscard]] std::optional<Instant> get_refusal_time() const { return refusal_time_; }

 private:
  [[nodiscard]] bool is_position_acceptable(Position position) const;

  Context& context_;
  const GroupSet& groups_;
  const Relay& relay_;
  SlotRequestSender sender_;
  State state_ = State::kIdle;
  SlotRequest request_;
  Path path_;
  /// The releases of the latest requests that ended without a grant.
  std::vector<SlotRequest> withdrawals_;
  std::optional<PreviousLocator> next_previous_locator_;
  Instant reclaim_deadline_{};
  RetryTimer retry_timer_;
  /// For the next transmission of the request.
  Duration retry_delay_{};
  Instant start_time_{};
  Instant deadline_{};
  /// Doubles with each timeout, or a congested link would make every grant arrive too late.
  Backoff timeout_{kRequestTimeout, kMoveTimeout};
  Instant next_request_{};
  std::optional<Instant> refusal_time_;
};

}  // namespace vento
