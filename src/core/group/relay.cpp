#include "group/relay.hpp"

#include <string>

namespace vento {
namespace {

/// A deferrable message is dropped if it would wait longer for a link.
constexpr Duration kMaxDeferrableDelay = 250ms;
/// A link that user traffic saturates admits one deferrable message after dropping them for this long.
constexpr Duration kMaxDeferralTime = 60s;
/// Two nodes may briefly each take the other for the coordinator.
constexpr int kMaxRedirects = 6;
/// The estimate of a queue delay ignores the other priorities and retransmissions.
constexpr int kQueueDelayMargin = 4;
constexpr Duration kMaxSaturatedRoundTrip = 7s;

/// Returns the queue delay above which a relay drops `envelope`.
Duration get_max_queue_delay(const Envelope& envelope) {
  switch (envelope.type) {
    case MessageType::kConsensus:
    case MessageType::kSlotReply:
    case MessageType::kMoveOrder:
      return Duration::max();
    case MessageType::kSlotRequest:
      // The types above can keep a queue at its limit for longer than a short lease.
      return envelope.options.is_urgent ? Duration::max() : kMaxQueueDelay;
    case MessageType::kProbe:
      // A retirement can always wait, so its probes yield first.
      return kProbeTimeout / 2;
    default:
      return kMaxQueueDelay;
  }
}

/// Equal for envelopes with the same bytes and the same receiver.
std::uint64_t compute_copy_hash(const Envelope& envelope) {
  return std::hash<std::string>()({envelope.payload.begin(), envelope.payload.end()}) +
         envelope.forward_path.back() + envelope.replacement_key;
}

}  // namespace

Relay::Relay(Context& context, LinkLayer& links, GroupSet& groups)
    : context_(context), links_(links), groups_(groups) {
  set_handler<DelayNotice>([this](const DelayNotice& notice, const Path&) {
    saturated_round_trip_ = std::min(notice.round_trip_time, kMaxSaturatedRoundTrip);
    // Each retry renews the notice, for as long as the link is up.
    notice_expiry_ = context_.now + kMaxJoinRetryDelay + kMaxRetryInterval;
  });
}

Duration Relay::estimate_round_trip(const Path& path, GroupId group) const {
  const Membership* membership = path.empty() ? groups_.find_group(group) : nullptr;
  const Route* coordinator = membership != nullptr ? membership->routes.find_coordinator() : nullptr;
  const Path& known_path = coordinator != nullptr ? coordinator->path : path;
  const auto first_hop = known_path.empty() ? neighbors_.end() : neighbors_.find(known_path.front());
  if (first_hop == neighbors_.end()) return {};
  return links_.get_queue_delay(first_hop->second, Priority::kControl) +
         std::ssize(known_path) * links_.get_retransmission_timeout(first_hop->second);
}

std::optional<NeighborId> Relay::find_neighbor(Incarnation incarnation) const {
  const auto [first, last] = neighbors_.equal_range(incarnation);
  const auto cheapest = std::ranges::min_element(
      first, last, {}, [&](const auto& entry) { return links_.get_neighbor(entry.second).get_fine_cost(); });
  return cheapest == last ? std::nullopt : std::optional(cheapest->second);
}

void Relay::add_neighbor(NeighborId neighbor) {
  neighbors_.emplace(links_.get_neighbor(neighbor).incarnation, neighbor);
}

void Relay::remove_neighbor(NeighborId neighbor) {
  deferral_ends_.erase(neighbor);
  std::erase_if(neighbors_, [&](const auto& entry) { return entry.second == neighbor; });
}

bool Relay::handle_message(NeighborId neighbor, ByteSpan bytes) {
  auto envelope = decode_message<Envelope>(bytes);
  if (!envelope) return false;
  if (const auto handler = hop_handlers_.find(envelope->type); handler != hop_handlers_.end()) {
    handler->second(neighbor, *envelope);
    return true;
  }
  envelope->return_path =
      join_paths(context_.self, {links_.get_neighbor(neighbor).incarnation}, envelope->return_path);
  groups_.attach_group(envelope->options.attach_group, envelope->options.attach_level, kGrantPinTime);
  // The message may have passed the summary that shows the sender's membership.
  if (envelope->options.attach_group != 0 && attachments_.size() < kMaxQueueLength)
    attachments_.try_emplace({envelope->options.attach_group, neighbor}, context_.now + 2 * kRequestTimeout);
  forward_envelope(std::move(*envelope));
  return true;
}

bool Relay::admit_deferrable_message(NeighborId neighbor) {
  if (links_.get_queue_delay(neighbor, Priority::kControl) > kMaxDeferrableDelay) return false;
  if (links_.is_saturated(neighbor) &&
      context_.now < deferral_ends_.try_emplace(neighbor, context_.now + kMaxDeferralTime).first->second)
    return false;
  deferral_ends_.erase(neighbor);
  return true;
}

bool Relay::admit_attempt(const Envelope& envelope, NeighborId neighbor) {
  Duration timeout = links_.get_slow_round_trip(neighbor);
  if (timeout == 0s) return true;
  RequestAttempt attempt;
  if (links_.is_saturated(neighbor)) {
    timeout = 2 * timeout + links_.get_queue_delay(neighbor, Priority::kControl);
    // Every repetition of the same bytes for the same receiver is a further attempt.
    attempt = {compute_copy_hash(envelope), context_.random.draw_id()};
  }
  if (const auto decoder = attempt_decoders_.find(envelope.type); decoder != attempt_decoders_.end())
    attempt = decoder->second(envelope.payload);
  return retry_filter_.admit_attempt(context_.now, neighbor, attempt, timeout);
}

void Relay::add_to_inbox(Instant expiry, Envelope envelope) {
  const std::size_t size = envelope.payload.size() + std::span(envelope.return_path).size_bytes();
  if (inbox_.size() >= kMaxQueueLength || inbox_size_ + size > kMaxInboxSize) return;
  inbox_size_ += size;
  inbox_.emplace_back(expiry, std::move(envelope));
}

void Relay::forward_envelope(Envelope envelope) {
  if (envelope.forward_path.empty()) {
    add_to_inbox(context_.now + kRelayQueueTimeout, std::move(envelope));
    context_.request_pass();
    return;
  }
  const std::optional<NeighborId> neighbor = find_neighbor(envelope.forward_path.front());
  if (!neighbor) return;
  const Duration queue_delay = links_.get_queue_delay(*neighbor, Priority::kControl);
  const bool has_timeout =
      envelope.type == MessageType::kSlotRequest || envelope.type == MessageType::kConsensus;
  if (has_timeout && is_saturated_slow_link(links_, *neighbor))
    send_message(envelope.return_path, DelayNotice{links_.get_slow_round_trip(*neighbor) + queue_delay});
  if (queue_delay > get_max_queue_delay(envelope)) return;
  if (envelope.options.is_deferrable && !admit_deferrable_message(*neighbor)) return;
  if (!admit_attempt(envelope, *neighbor)) return;
  if (envelope.options.attach_group != 0 && attachments_.size() < kMaxQueueLength) {
    attachments_[{envelope.options.attach_group, *neighbor}] =
        context_.now + 2 * kRequestTimeout + kQueueDelayMargin * queue_delay;
    // A leaf may lack the summary that lists the group.
    links_.request_transmission(*neighbor);
  }
  envelope.forward_path.erase(envelope.forward_path.begin());
  const bool is_directory = envelope.type >= MessageType::kDirectorySearch;
  if (is_directory) envelope.return_path.clear();
  // A retirement can wait. Its probes would delay renewals, and the routes that tell it to stop probing.
  const bool is_retirement =
      envelope.type == MessageType::kProbe || envelope.type == MessageType::kProbeReply;
  // A saturated link sends the other messages of that priority at a few bytes per second.
  const bool is_urgent = envelope.options.is_urgent || (is_retirement && links_.is_saturated(*neighbor));
  links_.send_message(*neighbor, is_directory || is_retirement ? Priority::kDirectory : Priority::kControl,
                      encode_message(envelope), envelope.replacement_key, is_urgent);
}

void Relay::poll() {
  std::erase_if(attachments_, [&](const auto& attachment) {
    Membership* group = groups_.find_group(attachment.first.first);
    // The link may have been found slow only after the grant was queued.
    const Duration queue_delay = links_.get_queue_delay(attachment.first.second, Priority::kControl);
    if (group == nullptr || group->routes.get_peers().contains(attachment.first.second) ||
        context_.now >= attachment.second + queue_delay)
      return true;
    groups_.attach_group(group->id, group->level, kGrantPinTime);
    return false;
  });
  inbox_size_ = 0;
  for (auto& [expiry, envelope] : std::exchange(inbox_, {})) {
    if (!deliver_envelope(envelope) && !context_.has_reached(expiry))
      add_to_inbox(expiry, std::move(envelope));
  }
}

bool Relay::deliver_envelope(Envelope& envelope) {
  if (envelope.options.coordinator_of != 0) {
    const Membership* group = groups_.find_group(envelope.options.coordinator_of);
    const Route* coordinator = group != nullptr ? group->routes.find_coordinator() : nullptr;
    // In a failed or unknown group there is no coordinator to wait for, so this node may refuse a request.
    if (coordinator == nullptr && group != nullptr && !group->is_failed() && !group->may_await_reclaim())
      return false;
    if (coordinator != nullptr && !coordinator->path.empty()) {
      envelope.forward_path = coordinator->path;
      if (envelope.redirect_count++ < kMaxRedirects) forward_envelope(std::move(envelope));
      return true;
    }
  }
  if (const auto handler = handlers_.find(envelope.type); handler != handlers_.end())
    handler->second(envelope);
  context_.request_pass();
  return true;
}

}  // namespace vento
