// Control messages between nodes that are not neighbors. The daemons relay them hop by hop along a source
// route, so they work without addresses and across networks. Delivery is not guaranteed: senders retry.
#pragma once

#include <deque>
#include <functional>

#include "group/group_set.hpp"
#include "group/retry_filter.hpp"

namespace vento {

enum class MessageType : std::uint8_t {
  kConsensus = 1,
  kSlotRequest,
  kSlotReply,
  kMoveOrder,
  kSurveyRequest,
  kSurveyReply,
  kReservationRequest,
  kReservationReply,
  kProbe,
  kProbeReply,
  kSiblingRequest,
  kSiblingReply,
  // Types 16 to 19 are reserved.
  kLossNotice = 20,
  kDelayNotice = 32,
  /// Types from here on have the lowest priority and no return path.
  kDirectorySearch = 64,
  kDirectoryPublication,
  kDirectoryDatagram,
  kLookupBatch,
  kNameRecord = 80,
  kNameRequest,
  kNameSearch,
  kNameReply,
  kNeighborName,
  kTraceRequest,
  kTraceReply,
  kReportRequest,
  kNodeReport,
  kNameAcknowledgment,
  kSplitNotice = 96,
  /// Only between neighbors, and with its own priority.
  kTrustUpdate = 112,
};

/// How a message travels, besides its path.
struct RelayOptions {
  /// If set, the last node of the path passes the message on to the coordinator of this group.
  GroupId coordinator_of = 0;
  /// If set, every node of the path attaches to this group, which connects the receiver to it.
  GroupId attach_group = 0;
  std::uint8_t attach_level = 0;
  /// A user or an overdue lease waits for the message, so it passes the queued ones of its priority.
  bool is_urgent = false;
  /// No move waits for the message, so a relay drops it instead of queueing it at a congested link.
  bool is_deferrable = false;

  VENTO_FIELDS(coordinator_of, attach_group, attach_level, is_urgent, is_deferrable)
};

struct Envelope {
  MessageType type{};
  Bytes payload;
  /// From the node that holds the envelope to the receiver, and back to the sender.
  Path forward_path;
  Path return_path;
  RelayOptions options;
  std::uint8_t redirect_count = 0;
  std::uint32_t replacement_key = 0;

  [[nodiscard]] bool is_valid() const {
    return forward_path.size() + return_path.size() <= 4 * kMaxPathLength;
  }
  VENTO_FIELDS(type, payload, forward_path, return_path, options, redirect_count, replacement_key)
};

/// Tells the sender of a slot request or consensus message that it has reached a link that user traffic
/// fills.
struct DelayNotice {
  static constexpr MessageType kType = MessageType::kDelayNotice;
  /// Includes the relay's own queue.
  Duration round_trip_time{};

  VENTO_FIELDS(round_trip_time)
};

class Relay {
 public:
  Relay(Context& context, LinkLayer& links, GroupSet& groups);

  /// A message to this node itself is delivered in the next pass. A message with get_subject() replaces an
  /// earlier one of the same type, ends and subject in any queue, so retries do not pile up at a slow link.
  template <typename Message>
  void send_message(const Path& path, const Message& message, const RelayOptions& options = {}) {
    Envelope envelope{Message::kType, encode_message(message), path, {}, options};
    if constexpr (requires { message.get_subject(); }) {
      const Incarnation receiver =
          options.coordinator_of != 0 || path.empty() ? options.coordinator_of : path.back();
      envelope.replacement_key =
          static_cast<std::uint32_t>(message.get_subject() + 3 * context_.self + 5 * receiver +
                                     7 * static_cast<std::uint64_t>(Message::kType));
    }
    forward_envelope(std::move(envelope));
  }

  /// Registers `handler(message, return_path)`, which is called from poll. A message with get_attempt() then
  /// also has to pass a RetryFilter at each slow link.
  template <typename Message, typename Handler>
  void set_handler(Handler handler) {
    handlers_[Message::kType] = [handler](const Envelope& envelope) {
      if (auto message = decode_message<Message>(envelope.payload)) handler(*message, envelope.return_path);
    };
    if constexpr (requires { &Message::get_attempt; }) {
      attempt_decoders_[Message::kType] = [](ByteSpan payload) {
        const auto message = decode_message<Message>(payload);
        return message ? message->get_attempt() : RequestAttempt{};
      };
    }
  }

  /// Registers `handler(neighbor, message, forward_path)`, which gets each such message at every node of its
  /// path, at once and without a pass. The relay does not forward it.
  template <typename Message, typename Handler>
  void set_hop_handler(Handler handler) {
    hop_handlers_[Message::kType] = [handler](NeighborId neighbor, const Envelope& envelope) {
      if (auto message = decode_message<Message>(envelope.payload))
        handler(neighbor, std::move(*message), envelope.forward_path);
    };
  }

  /// Estimates the round-trip time along `path` and on to the coordinator of `group`. Only the first link is
  /// measured, so each link counts as that slow.
  [[nodiscard]] Duration estimate_round_trip(const Path& path, GroupId group) const;

  /// See LinkLayer::get_retry_pace.
  [[nodiscard]] Duration get_hub_delay() const { return links_.get_retry_pace(context_.now); }
  /// Returns the round trip of the saturated link that a recent request of this node had to cross, or that of
  /// a late hub, or 0.
  [[nodiscard]] Duration get_saturated_round_trip() const {
    return std::max(context_.has_reached(notice_expiry_) ? Duration{} : saturated_round_trip_,
                    get_hub_delay());
  }

  [[nodiscard]] bool can_send(const Path& path) const {
    return path.empty() || neighbors_.contains(path.front());
  }

  /// Returns the cheapest link to the daemon `incarnation`.
  [[nodiscard]] std::optional<NeighborId> find_neighbor(Incarnation incarnation) const;

  void add_neighbor(NeighborId neighbor);
  void remove_neighbor(NeighborId neighbor);
  /// Returns false if `bytes` is malformed.
  bool handle_message(NeighborId neighbor, ByteSpan bytes);
  void poll();

 private:
  /// Drops `envelope` if the inbox is full.
  void add_to_inbox(Instant expiry, Envelope envelope);
  void forward_envelope(Envelope envelope);
  bool admit_deferrable_message(NeighborId neighbor);
  /// Returns false if `envelope` is an early retry and the link to `neighbor` is slow.
  bool admit_attempt(const Envelope& envelope, NeighborId neighbor);
  /// Returns false if the envelope has to wait for a coordinator.
  bool deliver_envelope(Envelope& envelope);

  Context& context_;
  LinkLayer& links_;
  GroupSet& groups_;
  std::multimap<Incarnation, NeighborId> neighbors_;
  std::map<NeighborId, Instant> deferral_ends_;
  std::map<MessageType, std::function<void(const Envelope&)>> handlers_;
  std::map<MessageType, std::function<void(NeighborId, const Envelope&)>> hop_handlers_;
  std::map<MessageType, RequestAttempt (*)(ByteSpan)> attempt_decoders_;
  RetryFilter retry_filter_;
  /// From the latest DelayNotice.
  Duration saturated_round_trip_{};
  Instant notice_expiry_{};
  /// The node stays in a group until the neighbor that it told to attach has done so, or the time given.
  std::map<std::pair<GroupId, NeighborId>, Instant> attachments_;
  /// Envelopes at the end of their path, each with its expiry.
  std::vector<std::pair<Instant, Envelope>> inbox_;
  /// See kMaxInboxSize.
  std::size_t inbox_size_ = 0;
};

}  // namespace vento
