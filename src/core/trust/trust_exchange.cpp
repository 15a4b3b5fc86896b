#include "trust/trust_exchange.hpp"

#include <utility>

namespace vento {
namespace {

/// Leaves room for the headers of one link packet.
constexpr std::size_t kMaxBatchSize = 1100;

std::vector<StatementId> subtract_ids(const std::vector<StatementId>& ids,
                                      const std::vector<StatementId>& other_ids) {
  std::vector<StatementId> difference;
  for (const StatementId id : ids) {
    if (!std::ranges::binary_search(other_ids, id)) difference.push_back(id);
  }
  return difference;
}

}  // namespace

void TrustExchange::add_neighbor(std::uint32_t neighbor, bool requests_digest) {
  neighbors_[neighbor].has_inventory = false;
  output_.push_back({neighbor, {.digest = store_.get_digest(), .requests_digest = requests_digest}});
}

void TrustExchange::remove_neighbor(std::uint32_t neighbor) {
  neighbors_.erase(neighbor);
  std::erase_if(output_, [&](const Transmission& entry) { return entry.neighbor == neighbor; });
}

void TrustExchange::send_inventory(std::uint32_t id, Neighbor& neighbor) {
  if (!std::exchange(neighbor.has_inventory, true))
    output_.push_back({id, {.has_inventory = true, .inventory = store_.get_inventory()}});
}

void TrustExchange::receive_update(std::uint32_t neighbor_id, const TrustUpdate& update) {
  const auto entry = neighbors_.find(neighbor_id);
  if (entry == neighbors_.end()) return;
  Neighbor& neighbor = entry->second;
  queue_new_statements();
  if (update.requests_digest) add_neighbor(neighbor_id, false);
  neighbor.is_participant = true;
  // The sender may have compared another digest than this end did, so an inventory is answered too.
  if (update.has_inventory || (update.digest != 0 && update.digest != store_.get_digest()))
    send_inventory(neighbor_id, neighbor);
  if (update.has_inventory) {
    neighbor.pending_ids = subtract_ids(store_.get_inventory(), update.inventory);
    next_deadline_ = {};
  }
  for (const auto& [bytes] : update.statements) {
    if (neighbor.is_faulty) break;
    neighbor.is_faulty = store_.add_statement(bytes) == TrustStore::Result::kInvalid;
    queue_new_statements();
    if (!neighbor.pending_ids.empty()) std::erase(neighbor.pending_ids, derive_statement_id(bytes));
  }
}

void TrustExchange::queue_new_statements() {
  if (std::exchange(queued_version_, store_.get_version()) == store_.get_version()) return;
  const std::vector<StatementId> new_ids = subtract_ids(store_.get_inventory(), queued_inventory_);
  queued_inventory_ = store_.get_inventory();
  for (auto& [id, neighbor] : neighbors_) {
    if (neighbor.is_participant)
      neighbor.pending_ids.insert(neighbor.pending_ids.end(), new_ids.begin(), new_ids.end());
  }
  next_deadline_ = {};
}

// The latest statement leaves first, so that a new revocation does not wait for a transfer.
TrustUpdate TrustExchange::take_statements(Neighbor& neighbor) const {
  TrustUpdate update;
  for (std::size_t size = 0; !neighbor.pending_ids.empty(); neighbor.pending_ids.pop_back()) {
    const auto entry = store_.get_statements().find(neighbor.pending_ids.back());
    if (entry == store_.get_statements().end()) continue;
    size += entry->second.bytes.size();
    if (size > kMaxBatchSize) break;
    update.statements.push_back({entry->second.bytes});
  }
  return update;
}

std::vector<TrustExchange::Transmission> TrustExchange::poll(Instant now) {
  queue_new_statements();
  if (now >= next_deadline_) {
    next_deadline_ = kNever;
    for (auto& [id, neighbor] : neighbors_) {
      while (!neighbor.pending_ids.empty() && neighbor.limiter.take_token(now)) {
        TrustUpdate update = take_statements(neighbor);
        if (!update.statements.empty())
          output_.push_back({id, std::move(update), !neighbor.pending_ids.empty()});
      }
      if (!neighbor.pending_ids.empty())
        next_deadline_ = std::min(next_deadline_, neighbor.limiter.get_next_token_time());
    }
  }
  return std::exchange(output_, {});
}

}  // namespace vento
