// The two ends of one priority's ordered message stream: segmentation and retransmission, and reassembly.
#pragma once

#include <boost/container/small_vector.hpp>

#include <functional>
#include <list>
#include <map>

#include "base/queue_budget.hpp"
#include "link/compression_history.hpp"
#include "link/packet_window.hpp"

namespace vento::link_detail {

/// A sender stays fewer than this many segments ahead of its oldest unacknowledged one.
inline constexpr std::uint64_t kSegmentWindowSize = 512;
/// Limits on the unacknowledged messages of one neighbor and priority.
inline constexpr std::size_t kMaxQueuedByteCount = std::size_t{1} << 20U;
inline constexpr std::size_t kMaxQueuedMessageCount = 16384;
/// Limits StreamSender::get_memory_size over all neighbors and priorities.
inline constexpr QueueBudget kSendQueueBudget{8U << 10U, 4U << 20U, 8U << 20U};

/// The segments of a packet under construction.
struct SegmentBatch {
  PacketNumber packet_number = 0;
  std::size_t free_size = 0;
  SegmentList& segments;
  std::uint64_t& retransmission_count;
  /// Lost segments of more than kFragmentSize bytes are sent as fragments.
  bool is_size_limited = false;
  /// Applies to the messages that start in this packet.
  bool compresses_messages = false;
  /// Applies to new segments. Each of those can later be retransmitted in a packet of its own.
  std::size_t max_segment_size = kMaxPacketSize;
};

class StreamSender {
 public:
  explicit StreamSender(Priority priority) : priority_(priority) {}

  /// Returns false if `message` exceeds kMaxMessageSize or the queue is full.
  /// With `is_congested`, the message is held back while an earlier one with its key is unacknowledged.
  [[nodiscard]] bool enqueue_message(Bytes message, std::uint64_t replacement_key, bool is_congested,
                                     bool is_urgent);
  /// Adds lost segments, then new ones, while they fit. Their data stays valid until it is acknowledged.
  /// With a `target_size`, it stops once it has added that many bytes, and only the first segment may be
  /// non-urgent.
  void fill_batch(SegmentBatch& batch, std::size_t target_size = kMaxPacketSize);
  /// Releases the segments that arrived, and marks those in other packets up to `window.largest` as lost.
  void apply_acknowledgment(const PacketWindow& window);
  /// Marks the unacknowledged segments of the packets up to `last_number` as lost if together they have at
  /// most `max_size` bytes.
  void retransmit_tail(std::size_t max_size, PacketNumber last_number);
  /// Marks the oldest segment with the fewest copies in flight as lost, if it has fewer than
  /// `max_copy_count`.
  void repeat_segment(std::size_t max_copy_count);
  /// Unless a segment awaits retransmission, marks those as lost that have too few copies in flight for their
  /// losses, and fewer than `max_copy_count`. They block the stream, so their copies precede new segments.
  void repeat_retransmissions(std::size_t max_copy_count);

  [[nodiscard]] bool has_sendable_segment() const {
    return lost_count_ > 0 || (!queue_.empty() && is_window_open());
  }
  /// Whether the next segment is a retransmission, or is urgent or blocks an urgent one.
  [[nodiscard]] bool has_urgent_segment() const {
    return lost_count_ > 0 || front_offset_ > 0 || (!queue_.empty() && queue_.front().is_urgent);
  }
  /// Whether an urgent message has unsent data, or a segment that awaits retransmission.
  [[nodiscard]] bool has_urgent_message() const;
  /// Whether a message enqueued now would be the next to be sent.
  [[nodiscard]] bool is_flushed() const { return lost_count_ == 0 && queue_.empty() && is_window_open(); }
  [[nodiscard]] bool is_acknowledged() const { return get_memory_size() == 0 && unacknowledged_.empty(); }
  [[nodiscard]] std::size_t get_queued_byte_count() const { return queued_byte_count_; }
  /// Returns the queued bytes plus an estimate of the memory that each queued message takes besides.
  [[nodiscard]] std::size_t get_memory_size() const {
    constexpr std::size_t kMessageOverhead = 128;
    return queued_byte_count_ + kMessageOverhead * (queue_.size() + held_messages_.size());
  }

 private:
  struct QueuedMessage {
    Bytes data;
    std::uint64_t replacement_key = 0;
    bool is_urgent = false;
    bool is_compressed = false;
  };

  struct SentSegment {
    std::uint64_t sequence = 0;
    std::uint64_t replacement_key = 0;
    bool ends_message = false;
    bool is_compressed = false;
    bool is_urgent = false;
    /// It awaits retransmission.
    bool is_lost = false;
    std::uint8_t fragment_index = 0;
    std::uint8_t fragment_count = 0;
    /// Modulo 256.
    std::uint8_t loss_count = 0;
    /// The packets that carry a copy and may still arrive.
    boost::container::small_vector<PacketNumber, 1> packet_numbers;
    Bytes data;

    [[nodiscard]] std::size_t get_encoded_size() const {
      return data.size() + (fragment_count != 0 ? kMaxFragmentOverhead : kMaxSegmentOverhead);
    }
  };

  // A batch points into `data` while `unacknowledged_` grows.
  static_assert(std::is_nothrow_move_constructible_v<SentSegment>);

  [[nodiscard]] bool is_window_open() const {
    return unacknowledged_.empty() || next_sequence_ - unacknowledged_.front().sequence < kSegmentWindowSize;
  }
  /// Moves at most `max_size` bytes of the first queued message to a new unacknowledged segment.
  SentSegment& cut_segment(std::size_t max_size, bool compresses_message);
  /// Replaces the lost segment at `index` by its fragments.
  void split_segment(std::size_t index);
  [[nodiscard]] bool is_unacknowledged(std::uint64_t replacement_key) const;
  void release_held_messages();
  void mark_lost(SentSegment& segment);
  void add_segment(SegmentBatch& batch, SentSegment& segment) const;

  std::list<QueuedMessage> queue_;
  std::list<QueuedMessage> held_messages_;
  /// The wholly unsent messages in both lists, by non-zero replacement key.
  std::map<std::uint64_t, Bytes*> replaceable_messages_;
  /// Ordered by sequence.
  std::vector<SentSegment> unacknowledged_;
  CompressionHistory history_;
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
  /// kSegmentWindowSize or kMaxMessageSize, or sent contradictory fragments or invalid compressed data; the
  /// stream is then unusable.
  bool receive_segment(const Segment& segment, const MessageHandler& handle_message);

 private:
  struct EarlySegment {
    bool ends_message = false;
    bool is_compressed = false;
    /// Both 0 for a whole segment. Bit i is set if fragment i has not arrived.
    std::uint8_t fragment_count = 0;
    std::uint32_t missing_mask = 0;
    Bytes data;
  };

  /// Returns false if `fragment` contradicts an earlier one.
  bool store_fragment(const Segment& fragment);
  [[nodiscard]] bool has_next_segment() const;
  bool append_segment(const Segment& segment, const MessageHandler& handle_message);

  CompressionHistory history_;
  std::uint64_t next_sequence_ = 0;
  Bytes partial_message_;
  std::map<std::uint64_t, EarlySegment> early_segments_;
};

}  // namespace vento::link_detail
