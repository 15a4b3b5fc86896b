// The cache of correspondents: their proven locators, their kernel routes, and the packets that wait for
// them.
//
// A locator is proven by a signed or tagged answer with this node's nonce, or by an update of the same
// incarnation with a higher sequence number. A node that is queried resolves the requester in turn, so each
// end of a connection knows whom to update when it moves.
//
// Of two incarnations that answer, the one that started first is used, because the other will replace its
// key.
//
// The source of a packet is the client of its lookup. Clients share the searches, the buffer and the entries
// without a locator, so a host that tries many absent addresses delays only its own lookups.
#pragma once

#include <memory>
#include <set>

#include "address/announcement.hpp"
#include "directory/block_move.hpp"
#include "directory/contact_queue.hpp"
#include "directory/endpoint.hpp"
#include "directory/fair_queue.hpp"

namespace vento {

struct Resolution {
  enum class State : std::uint8_t { kPending, kResolved, kUnknown };

  State state{};
  Ipv6Address locator{};
};

class Resolver {
 public:
  explicit Resolver(DirectoryEndpoint& endpoint) : endpoint_(endpoint), context_(endpoint.context) {}

  /// Takes over a kernel route of a previous daemon. It stays in use while it is confirmed.
  /// Returns false if the cache cannot take it.
  bool adopt_route(StableId id, const Ipv6Address& locator);
  /// Takes over a correspondent that the host has stored. Returns false if the cache cannot take it.
  bool adopt_correspondent(StableId id, const Ipv6Address& locator);
  /// Makes the host store the correspondent `id` until its entry expires.
  void store_correspondent(StableId id);
  /// `age` is the time for which `packet` may have waited for the daemon.
  void handle_user_packet(ByteSpan packet, Duration age = {});
  /// Answers `query`, whose target is this node. A new requester may have to wait for its turn.
  void handle_query(const Query& query);
  /// Postpones the next attempt of the lookup that `notice` names.
  void handle_queue_notice(const QueueNotice& notice);
  /// Queries a correspondent that has rebooted, at a random time in the period that all the others share.
  void handle_reboot(const RebootNotice& notice);
  /// Adds the answer to the latest query of the correspondent `id` to `message`, if that was a recent retry.
  void repeat_answer(StableId id, DirectMessage& message);
  /// Sets the answer, update and query of `message` from the short forms that a pairwise key verifies.
  void expand_tagged_fields(DirectMessage& message, Transport transport);
  /// With `is_predecessor_routed`, the routes show that the proven incarnation of the owner still runs.
  void handle_answer(const LocatorRecord& answer, Duration echoed_timestamp = {}, bool is_tentative = false,
                     bool is_predecessor_routed = false);
  /// `transport` has brought `update`, and takes the acknowledgment.
  void handle_update(const LocatorRecord& update, Transport transport = Transport::kDatagram);
  /// Applies `move`, which every member of the block has completed, to the locators of `id`.
  void translate_entry(StableId id, const BlockMove& move);
  /// Applies `move` to the answers that are still in flight.
  void translate_late_answers(const BlockMove& move) { last_translation_ = {context_.now, move}; }
  /// Starts a lookup unless the result is cached.
  Resolution resolve_id(StableId id);
  /// Like resolve_id, but a lookup asks `hint`, which the owner keeps up to date, and searches only with its
  /// last attempt. A known locator gets its route.
  Resolution route_id(StableId id, const std::optional<Ipv6Address>& hint);
  /// Confirms the locator of the correspondent `id`, through the directory if it does not answer there.
  void confirm_locator(StableId id);
  /// Confirms the locator of `id` soon. Call repeatedly while packets to it find no route.
  void handle_unreachable_locator(StableId id);
  void handle_routed_locator(StableId id) { entries_.at(id).unrouted_end = {}; }
  /// Starts a lookup at `start_time` and returns true, unless `correspondent` is proven or has an urgent one.
  bool contact_correspondent(const Correspondent& correspondent, Instant start_time);
  /// Searches at once for every owner that has not answered, and returns whether there is one. Call when more
  /// nodes may be reachable. An owner that has queued the query needs another only if this node `has_moved`.
  bool restart_lookups(bool has_moved = false);
  /// Reports whether this node accepts sessions as a default gateway.
  void set_gateway(bool is_gateway) { is_gateway_ = is_gateway; }
  /// Sets the number of networks that a search has to reach.
  void set_network_count(std::int64_t count);
  void poll();

  [[nodiscard]] Instant get_next_deadline() const;
  /// Returns the proven locator of `id`, or else the one that it claims.
  [[nodiscard]] std::optional<Ipv6Address> find_locator(StableId id) const;
  /// Returns the locator from which the proven incarnation of `id` has queried, if that is not the proven
  /// one.
  [[nodiscard]] std::optional<Ipv6Address> find_unproven_locator(StableId id) const;
  /// Returns the locators of recent requesters that share their address with another incarnation, which has
  /// the entry. They may be clones that use their answer.
  [[nodiscard]] std::vector<Ipv6Address> list_displaced_requesters() const;
  /// Returns false if this node has only queried the announced locator of `id`, which thus has no route to
  /// it.
  [[nodiscard]] bool has_exchanged_records(StableId id) const;
  /// Returns whether `id` has proven a locator in the old prefix of `move`, and claims no other.
  [[nodiscard]] bool is_in_block(StableId id, const BlockMove& move) const;
  /// Returns the proven incarnation of `id`, or 0.
  [[nodiscard]] Incarnation find_incarnation(StableId id) const;
  /// Returns whether this node has answered that attempt of the query, or one that is as good.
  [[nodiscard]] bool has_answered(const Query& query) const;
  [[nodiscard]] std::vector<StableId> list_correspondents() const;
  /// Returns whether `id` has sent a query within kRequesterActivityPeriod.
  [[nodiscard]] bool is_requesting(StableId id) const;
  /// Returns whether `id` has sent a message since its last failed lookup, or a recent query.
  [[nodiscard]] bool is_responsive(StableId id) const;
  /// Returns false for kLookupTimeout after handle_unreachable_locator, unless a record of `id`
  /// arrives.
  [[nodiscard]] bool is_routed(StableId id) const;
  /// Returns when this node last answered a query of the correspondent `id`.
  [[nodiscard]] Instant get_answer_time(StableId id) const { return entries_.at(id).answer_time; }
  [[nodiscard]] bool is_behind_slow_link(StableId id) const { return entries_.at(id).is_behind_slow_link; }
  [[nodiscard]] std::size_t get_correspondent_count() const {
    return entries_.size() - unresolved_ids_.size();
  }
  [[nodiscard]] bool has_queued_contacts() const { return !contact_queue_.is_empty(); }
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  /// Returns the measured round trip to the correspondent `id`, or an estimate before its first answer.
  [[nodiscard]] Duration get_round_trip(StableId id) const;
  /// Returns the least time between two copies of a datagram to the correspondent `id`.
  [[nodiscard]] Duration get_retry_timeout(StableId id) const;

 private:
  enum class Urgency : std::uint8_t { kBackground, kUrgent };

  struct Answer {
    LocatorRecord record;
    /// When the owner's daemon started.
    Instant start_time;
    /// No value if the owner has echoed no timestamp.
    std::optional<Duration> round_trip;
    /// When the answered query left, if `round_trip` has a value.
    Instant query_time = Instant::min();
  };

  struct Claim {
    StableId id = 0;
    Incarnation incarnation = 0;
    Ipv6Address locator{};
    Instant expiry{};
  };

  struct BufferedPacket {
    Bytes content;
    /// When it reaches kLookupTimeout.
    Instant expiry;
  };

  struct Lookup {
    /// Where to send the query directly. The first attempt goes nowhere else.
    std::optional<Ipv6Address> hint;
    Urgency urgency = Urgency::kBackground;
    Instant start_time;
    Instant deadline;
    Instant next_attempt;
    /// Attempt n + 1 follows attempt n after n times this interval, or n - 1 times if the lookup is urgent.
    Duration retry_interval = Duration::max();
    /// The owner may be this late, since its other correspondents query it too.
    Duration answer_delay{};
    std::uint8_t attempt_count = 0;
    /// The owner keeps `hint` up to date, so it is late if it does not answer there.
    bool is_hint_current = false;
    /// The owner has sent a QueueNotice.
    bool is_queued = false;
    /// A tentative answer, or that of a later incarnation. It is accepted at `succession_time` unless an
    /// earlier incarnation answers.
    std::unique_ptr<Answer> successor;
    Instant succession_time = kNever;
  };

  /// An entry with neither `locator` nor `lookup` caches a failure until `next_confirmation`.
  struct Entry {
    StableId id = 0;
    /// The time of its element in `timers_`, or kNever.
    Instant poll_time = kNever;
    /// The source of the packet that has started the latest lookup. Zero for the daemon itself.
    Ipv6Address client{};
    std::optional<Ipv6Address> locator;
    /// 0 until an answer arrives.
    Incarnation incarnation = 0;
    std::uint64_t sequence = 0;
    Instant incarnation_start_time{};
    /// Answer::query_time of `incarnation`. Another one that had started by then is a clone.
    Instant proof_time = Instant::min();
    /// The time that `incarnation` gets to answer a query before a later one replaces it.
    Duration succession_delay{};
    std::optional<Lookup> lookup;
    /// Where the latest answer went. Even an unproven requester uses that answer until `claim_expiry`.
    Ipv6Address claimed_locator{};
    Incarnation claimed_incarnation = 0;
    Instant claim_expiry{};
    /// Of the latest lookup.
    std::uint64_t nonce = 0;
    Instant nonce_expiry{};
    /// The queries sent with `nonce`.
    std::uint8_t query_count = 0;
    Instant query_time{};
    /// Of the latest answered query from this correspondent, which arrives once per replica.
    std::uint64_t answered_nonce = 0;
    std::uint8_t answered_attempt = 0;
    int answer_count = 0;
    Instant answer_time{};
    Duration round_trip{};
    std::vector<BufferedPacket> packets;
    /// kNever while there is no kernel route.
    Instant route_expiry = kNever;
    /// When the host was last told to install it.
    Instant route_time = Instant::min();
    Instant next_confirmation{};
    /// Doubles with each failed confirmation.
    Backoff failure_backoff{kLookupTimeout, kConfirmInterval};
    Instant expiry{};
    /// Of the latest search that was sent.
    Instant search_time{};
    /// The latest attempt, until `search_interval_` has passed.
    std::unique_ptr<Query> postponed_search;
    /// TaggedRecord::interval_factor of the latest answer in either direction.
    std::uint8_t interval_factor = 1;
    bool is_silent = false;
    /// What the host has stored for the next daemon.
    std::optional<Ipv6Address> stored_locator;
    /// `locator` is not that of the record `sequence`, but follows from a BlockMove.
    bool is_translated = false;
    /// An unproven incarnation that has sent an update. Its answer is acknowledged instead.
    Incarnation updating_incarnation = 0;
    /// A query of this correspondent had Query::has_crossed_slow_link set.
    bool is_behind_slow_link = false;
    /// `claimed_locator` is from `incarnation`, and differs from `locator`.
    bool has_claimed_move = false;
    Instant unrouted_end{};
  };

  /// Returns null if the cache is full of entries that are in use.
  Entry* find_or_add_entry(StableId id);
  void erase_entry(Entry& entry);
  /// Like find_or_add_entry, and starts an urgent lookup unless a locator or a failure is cached.
  Entry* request_entry(StableId id, const Ipv6Address& client);
  /// Returns the TaggedRecord::interval_factor that this node's load calls for, or 0 for the least.
  [[nodiscard]] std::uint8_t get_own_interval_factor() const;
  void extend_entry(Entry& entry);
  /// Returns whether `query` is a recent confirmation that the proven incarnation of `entry` has tagged.
  [[nodiscard]] bool is_proven_confirmation(const Entry& entry, const Query& query) const;
  [[nodiscard]] static bool is_unreachable(const Entry& entry);
  [[nodiscard]] bool is_answered(const Entry& entry, const Query& query) const;
  void record_contested_claim(const Claim& claim);
  /// Stores what the requester claims, and returns the query for its proof if one is due.
  std::optional<Query> record_requester(Entry& entry, const Query& query, bool is_second_copy);
  [[nodiscard]] TaggedRecord tag_answer(const Entry& entry, std::uint64_t nonce,
                                        bool includes_public_key) const;
  /// Returns the record of `message.tagged_answer`, if that is from a correspondent.
  std::optional<LocatorRecord> open_answer(const DirectMessage& message);
  [[nodiscard]] Query make_query(StableId id, const Entry& entry, std::uint8_t attempt) const;
  void start_lookup(Entry& entry, std::optional<Ipv6Address> hint, Urgency urgency = Urgency::kUrgent);
  /// Sends the next attempt to the replicas and the proven locator as needed, and returns it for the hint.
  std::optional<Query> start_attempt(StableId id, Entry& entry);
  void send_query(StableId id, Entry& entry);
  void queue_search(Entry& entry);
  void send_searches();
  void send_final_confirmation(StableId id, Entry& entry);
  void buffer_packet(Entry& entry, ByteSpan packet, Duration age);
  /// Makes the next attempt of the running lookup leave at `time`, and leaves it the whole timeout.
  void postpone_lookup(Entry& entry, Instant time);
  void end_lookup(Entry& entry);
  /// Drops the query and the search that wait for a rate limit.
  void cancel_attempt(Entry& entry);
  void fail_lookup(Entry& entry);
  /// Handles `answer` while no incarnation is proven.
  void handle_first_answer(StableId id, Entry& entry, const Answer& answer, bool is_tentative);
  [[nodiscard]] static Duration get_confirm_interval(const Entry& entry, bool is_first);
  void accept_answer(StableId id, Entry& entry, const Answer& answer);
  /// Call when a node has sent the record of the incarnation to which it has yielded the key.
  void handle_yield(Entry& entry);
  void answer_query(const Query& query);
  void observe_key_change(const Query& query);
  /// Stops using `incarnation` for `former_id`, whose key it has replaced.
  void handle_key_change(StableId former_id, Incarnation incarnation);
  void send_acknowledgment(const LocatorRecord& record, Transport transport);
  void accept_record(StableId id, Entry& entry, const LocatorRecord& record);
  void set_locator(Entry& entry, const Ipv6Address& locator);
  void install_route(StableId id, Entry& entry);
  void release_buffer(ByteSpan packet);
  std::vector<BufferedPacket> take_packets(Entry& entry);
  void reject_packet(ByteSpan packet);
  /// Returns false if the entry has expired.
  bool poll_entry(StableId id, Entry& entry);
  /// Makes poll visit `entry` at `time` or earlier.
  void schedule_poll(Entry& entry, Instant time);
  /// Returns whether `deadline` has passed. If it has not, poll visits `entry` when it does.
  bool has_reached(Entry& entry, Instant deadline);

  DirectoryEndpoint& endpoint_;
  Context& context_;
  std::map<StableId, Entry> entries_;
  std::set<std::pair<Instant, StableId>> timers_;
  /// The entries that a client has added, and whose owner has never sent a message.
  FairQueue<Ipv6Address, StableId> unresolved_ids_;
  /// In total, and by the source of the packets.
  std::size_t buffered_size_ = 0;
  std::map<Ipv6Address, std::size_t> buffered_sizes_;
  /// The latest incarnations that have answered for an owner with another proven one, and that owner.
  std::array<std::pair<Incarnation, StableId>, kMaxCloneSuspects> possible_clones_{};
  /// The latest ones for list_displaced_requesters, newest first.
  std::vector<Claim> contested_claims_;
  ContactQueue contact_queue_;
  bool is_gateway_ = false;
  std::pair<Instant, BlockMove> last_translation_{Instant::min(), {}};
  RateLimiter search_limiter_ = kSearchRate;
  /// The latest attempt of each lookup that waits for `search_limiter_`.
  FairQueue<Ipv6Address, StableId, Query> pending_searches_;
  RateLimiter repetition_limiter_ = kRepeatedQueryRate;
  /// The lookups with a hint whose next attempt waits for that limiter.
  FairQueue<Ipv6Address, StableId> pending_repetitions_;
  /// The least time between two searches for one owner.
  Duration search_interval_{};
  RateLimiter confirmation_limiter_ = kFinalConfirmRate;
  RateLimiter signature_limiter_ = kRepeatedSignatureRate;
  RateLimiter error_limiter_ = kErrorRate;
  /// For the clients with over kMaxOrdinaryLookupCount unresolved addresses.
  RateLimiter overload_error_limiter_ = kErrorRate;
};

}  // namespace vento
