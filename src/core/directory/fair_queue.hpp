// A queue that serves its clients in turn, and the items of each client by rank and then in order of arrival.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <variant>

namespace vento {

/// `Key` identifies an item among those of all clients.
template <typename Client, typename Key, typename Value = std::monostate>
class FairQueue {
 public:
  struct Item {
    Key key;
    Value value;
  };

  FairQueue() = default;
  /// The positions of a copy would point into the original.
  FairQueue(FairQueue&&) noexcept = default;
  FairQueue& operator=(FairQueue&&) noexcept = default;

  /// Adds `value`, unless `key` is queued. Returns the queued value. A lower `rank` is served first.
  Value& try_push(const Client& client, const Key& key, Value value = {}, int rank = 0) {
    const auto [position, is_new] = positions_.try_emplace(key);
    if (is_new) {
      const auto queue = queues_.try_emplace(client).first;
      position->second = {queue, queue->second.emplace(rank, Item{key, std::move(value)})};
    }
    return position->second.item->second.value;
  }

  void erase(const Key& key) {
    if (positions_.contains(key)) extract(key);
  }

  /// Removes the first item of the next client. The queue must not be empty.
  Item pop_next() {
    auto queue = queues_.upper_bound(last_client_);
    if (queue == queues_.end()) queue = queues_.begin();
    last_client_ = queue->first;
    return extract(queue->second.begin()->second.key);
  }

  /// Removes the first item of the client that has the most. The queue must not be empty.
  Item pop_excess() { return extract(queues_.at(find_largest_client()).begin()->second.key); }

  /// The queue must not be empty.
  [[nodiscard]] const Client& find_largest_client() const {
    return std::ranges::max_element(queues_, {}, [](const auto& queue) { return queue.second.size(); })
        ->first;
  }
  [[nodiscard]] std::size_t count_items(const Client& client) const {
    const auto queue = queues_.find(client);
    return queue == queues_.end() ? 0 : queue->second.size();
  }
  [[nodiscard]] bool contains(const Key& key) const { return positions_.contains(key); }
  [[nodiscard]] std::size_t size() const { return positions_.size(); }
  [[nodiscard]] bool empty() const { return positions_.empty(); }

 private:
  using Queues = std::map<Client, std::multimap<int, Item>>;

  struct Position {
    typename Queues::iterator queue;
    typename std::multimap<int, Item>::iterator item;
  };

  Item extract(const Key& key) {
    const Position position = positions_.extract(key).mapped();
    Item item = std::move(position.item->second);
    position.queue->second.erase(position.item);
    if (position.queue->second.empty()) queues_.erase(position.queue);
    return item;
  }

  Queues queues_;
  std::map<Key, Position> positions_;
  Client last_client_{};
};

}  // namespace vento
