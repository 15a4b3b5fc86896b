#include "directory/contact_queue.hpp"

namespace vento {
namespace {

constexpr std::int64_t kAgreementWork = 8;
/// A key agreement uses up the contacts of its poll.
constexpr int kMaxContactsPerPoll = 48;
constexpr int kUnitTimeSampleWeight = 16;

std::int64_t get_contact_work(const Query& query) { return query.ticket ? 1 : kAgreementWork; }

int count_contacts(const Query& query) { return query.ticket ? 1 : kMaxContactsPerPoll; }

}  // namespace

bool ContactQueue::try_admit_query(const Query& query) {
  if (!items_.empty() || admitted_count_ >= kMaxContactsPerPoll) return false;
  admitted_count_ += count_contacts(query);
  return true;
}

Duration ContactQueue::push_query(const Query& query) {
  if (!contains(query.requester)) {
    if (is_full()) return unit_time_ * (pushed_work_ - taken_work_);
    pushed_work_ += get_contact_work(query);
  }
  Item& item = items_.try_push(false, query.requester, {.end_work = pushed_work_});
  const Query previous = std::exchange(item.query, query);
  if (previous.nonce == query.nonce && previous.attempt == query.attempt) return {};
  return unit_time_ * (item.end_work - taken_work_);
}

std::vector<Query> ContactQueue::take_queries(Instant now) {
  if (last_time_ != kNever)
    unit_time_ += ((now - last_time_) / last_work_ - unit_time_) / kUnitTimeSampleWeight;
  std::vector<Query> queries;
  const std::int64_t start_work = taken_work_;
  for (int count = 0; !items_.empty() && count < kMaxContactsPerPoll;
       count += count_contacts(queries.back())) {
    const Item item = items_.pop_next().value;
    taken_work_ = item.end_work;
    queries.push_back(item.query);
  }
  admitted_count_ = 0;
  last_work_ = taken_work_ - start_work;
  last_time_ = items_.empty() ? kNever : now;
  return queries;
}

}  // namespace vento
