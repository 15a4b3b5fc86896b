#include "link/message_stream.hpp"

#include <utility>

namespace vento::link_detail {
namespace {

/// A message is not split to fill less free space than this.
constexpr std::size_t kMinSplitSize = 128;
constexpr std::size_t kMinLimitedSplitSize = 12;
/// After more losses, a small segment is split too: the queue may be full of still smaller packets.
constexpr std::uint8_t kMaxUnsplitLossCount = 8;
/// Each further loss of a segment adds a copy.
constexpr std::size_t kUnrepeatedLossCount = 2;
/// Compression may enlarge a message, which still has to stay within kMaxMessageSize.
constexpr std::size_t kMaxCompressedMessageSize = kMaxMessageSize / 2;

}  // namespace

bool StreamSender::enqueue_message(Bytes message, std::uint64_t replacement_key, bool is_congested,
                                   bool is_urgent) {
  const auto replaced = replaceable_messages_.find(replacement_key);
  const bool is_new = replaced == replaceable_messages_.end();
  const std::size_t byte_count =
      queued_byte_count_ + message.size() - (is_new ? 0 : replaced->second->size());
  if (message.size() > kMaxMessageSize || byte_count > kMaxQueuedByteCount ||
      (is_new && queue_.size() + held_messages_.size() >= kMaxQueuedMessageCount)) {
    return false;
  }
  queued_byte_count_ = byte_count;
  auto& list =
      is_congested && replacement_key != 0 && is_unacknowledged(replacement_key) ? held_messages_ : queue_;
  const auto position =
      is_urgent && &list == &queue_ ? std::next(queue_.begin(), front_offset_ > 0 ? 1 : 0) : list.end();
  Bytes& data =
      is_new ? list.insert(position, QueuedMessage{{}, replacement_key, is_urgent})->data : *replaced->second;
  data = std::move(message);
  if (replacement_key != 0) {
    replaceable_messages_[replacement_key] = &data;
  }
  return true;
}

void StreamSender::fill_batch(SegmentBatch& batch, std::size_t target_size) {
  const std::size_t initial_free_size = batch.free_size;
  const std::size_t final_free_size = batch.free_size - std::min(batch.free_size, target_size);
  for (std::size_t index = 0; lost_count_ > 0; ++index) {
    if (!unacknowledged_[index].is_lost) {
      continue;
    }
    const std::size_t max_size =
        unacknowledged_[index].loss_count > kMaxUnsplitLossCount ? kFragmentSize : batch.max_segment_size;
    if (batch.is_size_limited && unacknowledged_[index].data.size() > max_size) {
      split_segment(index);
    }
    SentSegment& segment = unacknowledged_[index];
    if (segment.get_encoded_size() > batch.free_size || batch.free_size <= final_free_size) {
      return;
    }
    add_segment(batch, segment);
    segment.is_lost = false;
    --lost_count_;
    ++batch.retransmission_count;
  }
  const std::size_t min_split_size = batch.is_size_limited ? kMinLimitedSplitSize : kMinSplitSize;
  while (has_sendable_segment() && batch.free_size > final_free_size &&
         (target_size == kMaxPacketSize || batch.free_size == initial_free_size || has_urgent_segment()) &&
         std::min(queue_.front().data.size() - front_offset_, min_split_size) + kMaxSegmentOverhead <=
             batch.free_size) {
    add_segment(batch, cut_segment(std::min(batch.free_size - kMaxSegmentOverhead, batch.max_segment_size),
                                   batch.compresses_messages));
  }
}

bool StreamSender::has_urgent_message() const {
  const auto is_lost_urgent = [](const SentSegment& segment) { return segment.is_lost && segment.is_urgent; };
  if (lost_count_ > 0 && std::ranges::any_of(unacknowledged_, is_lost_urgent)) return true;
  // Only a message that is partly sent precedes an urgent one.
  return !queue_.empty() &&
         (queue_.front().is_urgent || (queue_.size() > 1 && std::next(queue_.begin())->is_urgent));
}

void StreamSender::split_segment(std::size_t index) {
  SentSegment fragment = std::move(unacknowledged_[index]);
  const Bytes data = std::exchange(fragment.data, {});
  fragment.fragment_count = static_cast<std::uint8_t>((data.size() + kFragmentSize - 1) / kFragmentSize);
  lost_count_ += fragment.fragment_count - 1;
  auto position = unacknowledged_.erase(unacknowledged_.begin() + static_cast<std::ptrdiff_t>(index));
  for (ByteSpan rest = data; !rest.empty(); ++fragment.fragment_index) {
    const ByteSpan part = rest.first(std::min(rest.size(), kFragmentSize));
    rest = rest.subspan(part.size());
    fragment.data.assign(part.begin(), part.end());
    position = std::next(unacknowledged_.insert(position, fragment));
  }
}

void StreamSender::mark_lost(SentSegment& segment) {
  lost_count_ += std::exchange(segment.is_lost, true) ? 0 : 1;
}

StreamSender::SentSegment& StreamSender::cut_segment(std::size_t max_size, bool compresses_message) {
  auto& [message, replacement_key, is_urgent, is_compressed] = queue_.front();
  if (front_offset_ == 0) {
    replaceable_messages_.erase(replacement_key);
    is_compressed = compresses_message && message.size() <= kMaxCompressedMessageSize;
    if (is_compressed) {
      queued_byte_count_ -= message.size();
      message = history_.compress_message(message);
      queued_byte_count_ += message.size();
    }
  }
  const ByteSpan data =
      ByteSpan(message).subspan(front_offset_, std::min(message.size() - front_offset_, max_size));
  front_offset_ += data.size();
  SentSegment segment{.sequence = next_sequence_++,
                      .replacement_key = replacement_key,
                      .ends_message = front_offset_ == message.size(),
                      .is_compressed = is_compressed,
                      .is_urgent = is_urgent};
  segment.data = data.size() == message.size() ? std::move(message) : Bytes(data.begin(), data.end());
  if (segment.ends_message) {
    queue_.pop_front();
    front_offset_ = 0;
  }
  return unacknowledged_.emplace_back(std::move(segment));
}

void StreamSender::add_segment(SegmentBatch& batch, SentSegment& segment) const {
  segment.packet_numbers.push_back(batch.packet_number);
  batch.segments.push_back({priority_, segment.sequence, segment.ends_message, segment.data,
                            segment.fragment_index, segment.fragment_count, segment.is_compressed});
  batch.free_size -= segment.get_encoded_size();
}

void StreamSender::apply_acknowledgment(const PacketWindow& window) {
  const auto has_arrived = [&](const SentSegment& segment) {
    return std::any_of(segment.packet_numbers.begin(), segment.packet_numbers.end(),
                       [&](PacketNumber number) { return window.contains(number); });
  };
  for (SentSegment& segment : unacknowledged_) {
    auto& numbers = segment.packet_numbers;
    if (has_arrived(segment)) {
      queued_byte_count_ -= segment.data.size();
      lost_count_ -= segment.is_lost ? 1 : 0;
      continue;
    }
    const auto first_pending = std::upper_bound(numbers.begin(), numbers.end(), window.largest);
    segment.loss_count += static_cast<std::uint8_t>(first_pending - numbers.begin());
    numbers.erase(numbers.begin(), first_pending);
    if (numbers.empty()) {
      mark_lost(segment);
    }
  }
  std::erase_if(unacknowledged_, has_arrived);
  release_held_messages();
  if (unacknowledged_.empty() && queue_.empty()) {
    unacknowledged_.shrink_to_fit();
  }
}

bool StreamSender::is_unacknowledged(std::uint64_t replacement_key) const {
  return std::ranges::find(unacknowledged_, replacement_key, &SentSegment::replacement_key) !=
         unacknowledged_.end();
}

void StreamSender::release_held_messages() {
  for (auto next = held_messages_.begin(); next != held_messages_.end();) {
    if (const auto message = next++; !is_unacknowledged(message->replacement_key)) {
      queue_.splice(queue_.end(), held_messages_, message);
    }
  }
}

void StreamSender::retransmit_tail(std::size_t max_size, PacketNumber last_number) {
  const auto is_overdue = [last_number](const SentSegment& segment) {
    return segment.packet_numbers.empty() || segment.packet_numbers.front() <= last_number;
  };
  std::size_t size = 0;
  for (const SentSegment& segment : unacknowledged_) {
    size += is_overdue(segment) ? segment.data.size() : 0;
  }
  if (size <= max_size) {
    for (SentSegment& segment : unacknowledged_) {
      if (is_overdue(segment)) {
        mark_lost(segment);
      }
    }
  }
}

void StreamSender::repeat_segment(std::size_t max_copy_count) {
  const auto segment = std::ranges::min_element(
      unacknowledged_, {}, [](const SentSegment& sent) { return sent.packet_numbers.size(); });
  if (segment != unacknowledged_.end() && segment->packet_numbers.size() < max_copy_count) {
    mark_lost(*segment);
  }
}

void StreamSender::repeat_retransmissions(std::size_t max_copy_count) {
  if (lost_count_ > 0) {
    return;
  }
  for (SentSegment& segment : unacknowledged_) {
    const std::size_t copy_count = segment.packet_numbers.size();
    if (copy_count + kUnrepeatedLossCount < segment.loss_count && copy_count < max_copy_count) {
      mark_lost(segment);
    }
  }
}

bool StreamReceiver::receive_segment(const Segment& segment, const MessageHandler& handle_message) {
  if (segment.sequence >= next_sequence_ + kSegmentWindowSize) {
    return false;
  }
  if (segment.sequence < next_sequence_) {
    return true;
  }
  bool is_valid = true;
  if (segment.fragment_count != 0) {
    is_valid = store_fragment(segment);
  } else if (segment.sequence > next_sequence_) {
    early_segments_[segment.sequence] = {.ends_message = segment.ends_message,
                                         .is_compressed = segment.is_compressed,
                                         .data = Bytes(segment.data.begin(), segment.data.end())};
  } else {
    early_segments_.erase(next_sequence_);
    is_valid = append_segment(segment, handle_message);
  }
  while (is_valid && has_next_segment()) {
    const EarlySegment early = std::move(early_segments_.extract(next_sequence_).mapped());
    is_valid = append_segment(
        {segment.priority, next_sequence_, early.ends_message, early.data, 0, 0, early.is_compressed},
        handle_message);
  }
  return is_valid;
}

bool StreamReceiver::store_fragment(const Segment& fragment) {
  static_assert(kMaxFragmentCount < 32);
  const auto [entry, is_new] = early_segments_.try_emplace(fragment.sequence);
  EarlySegment& segment = entry->second;
  if (is_new) {
    segment = {fragment.ends_message, fragment.is_compressed, fragment.fragment_count,
               (1U << fragment.fragment_count) - 1, Bytes(fragment.fragment_count * kFragmentSize)};
  }
  const std::uint32_t bit = 1U << fragment.fragment_index;
  if ((segment.missing_mask & bit) == 0) {
    return true;
  }
  if (segment.fragment_count != fragment.fragment_count) {
    return false;
  }
  segment.missing_mask &= ~bit;
  const std::size_t offset = fragment.fragment_index * kFragmentSize;
  std::ranges::copy(fragment.data, segment.data.data() + offset);
  if (fragment.fragment_index + 1 == fragment.fragment_count) {
    segment.data.resize(offset + fragment.data.size());
  }
  return true;
}

bool StreamReceiver::has_next_segment() const {
  const auto entry = early_segments_.find(next_sequence_);
  return entry != early_segments_.end() && entry->second.missing_mask == 0;
}

bool StreamReceiver::append_segment(const Segment& segment, const MessageHandler& handle_message) {
  if (partial_message_.size() + segment.data.size() > kMaxMessageSize) {
    return false;
  }
  ++next_sequence_;
  if (segment.ends_message && partial_message_.empty() && !segment.is_compressed) {
    handle_message(segment.priority, segment.data);
    return true;
  }
  partial_message_.insert(partial_message_.end(), segment.data.begin(), segment.data.end());
  if (!segment.ends_message) {
    return true;
  }
  std::optional<Bytes> message = std::exchange(partial_message_, {});
  if (segment.is_compressed) {
    message = history_.decompress_message(*message);
  }
  if (message) {
    handle_message(segment.priority, *message);
  }
  return message.has_value();
}

}  // namespace vento::link_detail
