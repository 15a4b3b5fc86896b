// The two ends of one priority's ordered message stream: segmentation and retransmission, and reassembly.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "link/packet_window.hpp"

namespace vento::link_detail {

/// A sender stays fewer than this many segments ahead of its oldest unacknowledged one.
inline constexpr std::uint64_t kSegmentWindowSize = 512;
/// Limits on the unacknowledged messages of one neighbor and priority.
inline constexpr std::size_t kMaxQueuedByteCount = std::size_t{1} << 20U;
inline constexpr std::size_t kMaxQueuedMessageCount = 16384;

/// The segments of a packet under construction.
struct SegmentBatch {
  PacketNumber packet_number = 0;
  std::size_t free_size = 0;
  SegmentList& segments;
  std::uint64_t& retransmission_count;
};

class StreamSender {
 public:
  explicit StreamSender(Priority priority) : priority_(priority) {}

  /// Returns false if `message` exceeds kMaxMessageSize or the queue is full.
  bool enqueue_message(Bytes message, std::uint64_t replacement_key);
  /// Adds lost segments, then new ones, while they fit. Their data stays valid until it is acknowledged.
  void fill_batch(SegmentBatch& batch);
  /// Releases the segments that arrived, and marks those in other packets up to `window.largest` as lost.
  void apply_acknowledgment(const PacketWindow& window);
  /// Marks every unacknowledged segment as lost if together they have at most `max_size` bytes.
  void retransmit_tail(std::size_t max_size);

  [[nodiscard]] bool has_sendable_segment() const {
    return lost_count_ > 0 || (!queue_.empty() && is_window_open());
  }
  /// Whether a message enqueued now would be the next to be sent.
  [[nodiscard]] bool is_drained() const { return lost_count_ == 0 && queue_.empty() && is_window_open(); }
  [[nodiscard]] std::size_t get_queued_byte_count() const { return queued_byte_count_; }

 private:
  /// The packet number of a segment that awaits retransmission.
  static constexpr PacketNumber kLost = ~PacketNumber{0};

  struct QueuedMessage {
    Bytes data;
    std::uint64_t replacement_key = 0;
  };

  struct SentSegment {
    std::uint64_t sequence = 0;
    PacketNumber packet_number = 0;
    bool ends_message = false;
    Bytes data;
  };

  [[nodiscard]] bool is_window_open() const {
    return unacknowledged_.empty() || next_sequence_ - unacknowledged_.front().sequence < kSegmentWindowSize;
  }
  /// Moves at most `max_size` bytes of the first queued message to a new unacknowledged segment.
  SentSegment& cut_segment(std::size_t max_size);
  void add_segment(SegmentBatch& batch, SentSegment& segment) const;

  std::list<QueuedMessage> queue_;
  /// The wholly unsent messages in `queue_`, by non-zero replacement key.
  std::map<std::uint64_t, Bytes*> replaceable_messages_;
  /// Ordered by sequence.
  std::vector<SentSegment> unacknowledged_;
  std::uint64_t next_sequence_ = 0;
  std::size_t queued_byte_count_ = 0;
  /// The bytes of the first queued message that are already in segments.
  std::size_t front_offset_ = 0;
  std::uint32_t lost_count_ = 0;
  Priority priority_;
};

class StreamReceiver {
 public:
  using MessageHandler = std::function<void(Priority, ByteSpan)>;

  /// Passes each message that `segment` completes to `handle_message`. Returns false if the sender exceeded
  /// kSegmentWindowSize or kMaxMessageSize; the stream is then unusable.
  bool receive_segment(const Segment& segment, const MessageHandler& handle_message);

 private:
  struct EarlySegment {
    bool ends_message = false;
    Bytes data;
  };

  bool append_segment(const Segment& segment, const MessageHandler& handle_message);

  std::uint64_t next_sequence_ = 0;
  Bytes partial_message_;
  std::map<std::uint64_t, EarlySegment> early_segments_;
};

}  // namespace vento::link_detail
