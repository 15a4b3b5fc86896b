// Orders objects by deadline, so that polling touches only those that are due.
#pragma once

#include <map>

#include "base/types.hpp"

namespace vento::link_detail {

/// Equal deadlines expire in the order in which they were set, which keeps simulations reproducible.
template <typename Owner>
class DeadlineQueue {
  using Entries = std::multimap<Instant, Owner*>;

 public:
  /// One object's entry, for as long as the timer exists. Changing the deadline allocates nothing.
  class Timer {
   public:
    Timer(DeadlineQueue& queue, Owner& owner)
        : entries_(queue.entries_), entry_(entries_.emplace(kNever, &owner)) {}
    Timer(const Timer&) = delete;
    Timer& operator=(const Timer&) = delete;
    ~Timer() { entries_.erase(entry_); }

    [[nodiscard]] Instant get_deadline() const { return entry_->first; }
    void set_deadline(Instant deadline) {
      if (deadline != entry_->first) {
        auto node = entries_.extract(entry_);
        node.key() = deadline;
        entry_ = entries_.insert(std::move(node));
      }
    }

   private:
    Entries& entries_;
    typename Entries::iterator entry_;
  };

  [[nodiscard]] Instant get_next_deadline() const {
    return entries_.empty() ? kNever : entries_.begin()->first;
  }
  /// Returns the object with the earliest deadline if it is due, otherwise null. The entry stays queued.
  [[nodiscard]] Owner* find_expired(Instant now) const {
    return get_next_deadline() <= now ? entries_.begin()->second : nullptr;
  }

 private:
  Entries entries_;
};

}  // namespace vento::link_detail
