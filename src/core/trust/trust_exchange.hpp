// Keeps the TrustStore of a router equal to those of its neighbors. It does no I/O.
//
// Neighbors compare digests when their adjacency begins. Only if those differ do they exchange inventories,
// and then the missing statements. A new statement is flooded. The channel is reliable, so nothing repeats.
#pragma once

#include "trust/keyring.hpp"

namespace vento {

struct EncodedStatement {
  Bytes bytes;

  VENTO_FIELDS(bytes)
};

struct TrustUpdate {
  /// TrustStore::get_digest, or 0.
  std::uint64_t digest = 0;
  /// The sender's settings have changed, so it needs the receiver's digest and introduction again.
  bool requests_digest = false;
  bool has_inventory = false;
  std::vector<StatementId> inventory;
  std::vector<EncodedStatement> statements;
  /// For the link layer.
  std::optional<Introduction> introduction;

  VENTO_FIELDS(digest, requests_digest, has_inventory, inventory, statements, introduction)
};

class TrustExchange {
 public:
  struct Transmission {
    std::uint32_t neighbor = 0;
    TrustUpdate update;
    /// Further statements wait, so the message must not delay those of a merge.
    bool is_bulk = false;
  };

  explicit TrustExchange(TrustStore& store) : store_(store) {}

  /// Starts the exchange for a new adjacency, or again after a change of the authorities.
  void add_neighbor(std::uint32_t neighbor, bool requests_digest);
  void remove_neighbor(std::uint32_t neighbor);
  void receive_update(std::uint32_t neighbor, const TrustUpdate& update);
  /// Returns the messages that are due, also for the statements that others have added to the store.
  std::vector<Transmission> poll(Instant now);
  /// Valid after poll.
  [[nodiscard]] Instant get_next_deadline() const { return next_deadline_; }

 private:
  /// A neighbor that lacks many statements gets a packet of them at this interval, after a burst of two.
  static constexpr Duration kBulkInterval = 250ms;

  struct Neighbor {
    /// It has sent a digest, so it has authorities.
    bool is_participant = false;
    bool has_inventory = false;
    /// It has sent an invalid statement. Each further one would cost a verification.
    bool is_faulty = false;
    std::vector<StatementId> pending_ids;
    RateLimiter limiter{kBulkInterval, 2};
  };

  void send_inventory(std::uint32_t id, Neighbor& neighbor);
  void queue_new_statements();
  TrustUpdate take_statements(Neighbor& neighbor) const;

  TrustStore& store_;
  std::map<std::uint32_t, Neighbor> neighbors_;
  /// The store's inventory and version at the last queue_new_statements.
  std::vector<StatementId> queued_inventory_;
  std::uint64_t queued_version_ = 0;
  std::vector<Transmission> output_;
  Instant next_deadline_ = kNever;
};

}  // namespace vento
