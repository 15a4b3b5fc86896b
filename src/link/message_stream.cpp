#include "link/message_stream.hpp"

#include <utility>

namespace vento::link_detail {
namespace {

/// A message is not split to fill less free space than this.
constexpr std::size_t kMinFragmentSize = 128;

}  // namespace

bool StreamSender::enqueue_message(Bytes message, std::uint64_t replacement_key) {
  const auto replaced = replaceable_messages_.find(replacement_key);
  const bool is_new = replaced == replaceable_messages_.end();
  const std::size_t byte_count =
      queued_byte_count_ + message.size() - (is_new ? 0 : replaced->second->size());
  if (message.size() > kMaxMessageSize || byte_count > kMaxQueuedByteCount ||
      (is_new && queue_.size() >= kMaxQueuedMessageCount)) {
    return false;
  }
  queued_byte_count_ = byte_count;
  Bytes& data = is_new ? queue_.emplace_back(QueuedMessage{{}, replacement_key}).data : *replaced->second;
  data = std::move(message);
  if (replacement_key != 0) {
    replaceable_messages_[replacement_key] = &data;
  }
  return true;
}

void StreamSender::fill_batch(SegmentBatch& batch) {
  for (auto segment = unacknowledged_.begin(); lost_count_ > 0; ++segment) {
    if (segment->packet_number == kLost) {
      if (segment->data.size() + kMaxSegmentOverhead > batch.free_size) {
        return;
      }
      add_segment(batch, *segment);
      --lost_count_;
      ++batch.retransmission_count;
    }
  }
  while (has_sendable_segment() &&
         std::min(queue_.front().data.size() - front_offset_, kMinFragmentSize) + kMaxSegmentOverhead <=
             batch.free_size) {
    add_segment(batch, cut_segment(batch.free_size - kMaxSegmentOverhead));
  }
}

StreamSender::SentSegment& StreamSender::cut_segment(std::size_t max_size) {
  replaceable_messages_.erase(std::exchange(queue_.front().replacement_key, 0));
  Bytes& message = queue_.front().data;
  const ByteSpan data =
      ByteSpan(message).subspan(front_offset_, std::min(message.size() - front_offset_, max_size));
  front_offset_ += data.size();
  SentSegment segment{.sequence = next_sequence_++, .ends_message = front_offset_ == message.size()};
  segment.data = data.size() == message.size() ? std::move(message) : Bytes(data.begin(), data.end());
  if (segment.ends_message) {
    queue_.pop_front();
    front_offset_ = 0;
  }
  return unacknowledged_.emplace_back(std::move(segment));
}

void StreamSender::add_segment(SegmentBatch& batch, SentSegment& segment) const {
  segment.packet_number = batch.packet_number;
  batch.segments.push_back({priority_, segment.sequence, segment.ends_message, segment.data});
  batch.free_size -= segment.data.size() + kMaxSegmentOverhead;
}

void StreamSender::apply_acknowledgment(const PacketWindow& window) {
  for (SentSegment& segment : unacknowledged_) {
    if (window.contains(segment.packet_number)) {
      queued_byte_count_ -= segment.data.size();
    } else if (segment.packet_number <= window.largest) {
      segment.packet_number = kLost;
      ++lost_count_;
    }
  }
  std::erase_if(unacknowledged_,
                [&](const SentSegment& segment) { return window.contains(segment.packet_number); });
  if (unacknowledged_.empty() && queue_.empty()) {
    unacknowledged_.shrink_to_fit();
  }
}

void StreamSender::retransmit_tail(std::size_t max_size) {
  std::size_t size = 0;
  for (const SentSegment& segment : unacknowledged_) {
    size += segment.data.size();
  }
  if (size <= max_size) {
    for (SentSegment& segment : unacknowledged_) {
      segment.packet_number = kLost;
    }
    lost_count_ = static_cast<std::uint32_t>(unacknowledged_.size());
  }
}

bool StreamReceiver::receive_segment(const Segment& segment, const MessageHandler& handle_message) {
  if (segment.sequence >= next_sequence_ + kSegmentWindowSize) {
    return false;
  }
  if (segment.sequence != next_sequence_) {
    if (segment.sequence > next_sequence_) {
      early_segments_[segment.sequence] = {segment.ends_message,
                                           Bytes(segment.data.begin(), segment.data.end())};
    }
    return true;
  }
  bool is_valid = append_segment(segment, handle_message);
  while (is_valid && early_segments_.contains(next_sequence_)) {
    const EarlySegment early = std::move(early_segments_.extract(next_sequence_).mapped());
    is_valid =
        append_segment({segment.priority, next_sequence_, early.ends_message, early.data}, handle_message);
  }
  return is_valid;
}

bool StreamReceiver::append_segment(const Segment& segment, const MessageHandler& handle_message) {
  if (partial_message_.size() + segment.data.size() > kMaxMessageSize) {
    return false;
  }
  ++next_sequence_;
  if (segment.ends_message && partial_message_.empty()) {
    handle_message(segment.priority, segment.data);
    return true;
  }
  partial_message_.insert(partial_message_.end(), segment.data.begin(), segment.data.end());
  if (segment.ends_message) {
    handle_message(segment.priority, std::exchange(partial_message_, {}));
  }
  return true;
}

}  // namespace vento::link_detail
