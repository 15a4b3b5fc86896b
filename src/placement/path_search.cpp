#include "placement/path_search.hpp"

#include <fmt/core.h>

namespace vento {

PathSearch::PathSearch(const Services& services, const Membership& group, SlotAllocator& allocator,
                       const Newcomer& newcomer, std::size_t max_length)
    : context_(services.context),
      relay_(services.relay),
      allocator_(allocator),
      level_(group.level),
      id_{group.id, context_.random.draw_id()},
      arrival_time_(newcomer.arrival_time),
      max_length_(max_length),
      steps_{{.contact = {.group = group.id, .child = newcomer.request.holder}}} {}

void PathSearch::handle_survey_reply(const SurveyReply& reply) {
  if (state_ != State::kSearching || reply.search != id_ || pending_groups_.erase(reply.group) == 0) return;
  const auto find_step = [&](GroupId group) {
    return static_cast<std::size_t>(
        std::ranges::find(steps_, group, [](const Step& step) { return step.contact.group; }) -
        steps_.begin());
  };
  const std::size_t index = find_step(reply.group);
  for (const Contact& contact : reply.contacts) {
    // While division is possible, it is better than a move that leaves a connectivity identity.
    const bool is_allowed = contact.child != 0 &&
                            (!(contact.needs_identity || contact.is_slow) || max_length_ > kShortPathLength);
    if (is_allowed && find_step(contact.group) == steps_.size() && steps_.size() < kMaxSearchedGroups) {
      steps_.push_back({contact, index, join_paths(context_.self, steps_[index].path, contact.path)});
    }
  }
}

void PathSearch::handle_reservation_reply(const ReservationReply& reply) {
  using enum ReservationReply::Result;
  if (state_ != State::kReserving || reply.search != id_) return;
  if (reply.result == kReserved) {
    pending_groups_.erase(reply.group);
    return;
  }
  const bool is_first_conflict = reply.result != kOutdated && !std::exchange(has_conflict_, true);
  if (is_first_conflict) {
    context_.log_event("migration_conflict",
                       fmt::format("another path has reserved the slot in group {:016x}", reply.group));
  }
  // A younger search that still holds the slot at the second attempt is executing.
  if (reply.result != kHeldByYounger || !is_first_conflict) abort_search();
}

PathSearch::State PathSearch::poll() {
  if (state_ == State::kSearching) poll_search();
  if (state_ != State::kReserving) return state_;
  if (pending_groups_.empty()) {
    start_moves();
  } else if (context_.has_reached(deadline_)) {
    abort_search();
  } else if (retry_timer_.take_attempt(context_)) {
    for (std::size_t index = 0; index < chain_.size() && state_ == State::kReserving; ++index) {
      if (pending_groups_.contains(steps_[chain_[index]].contact.group)) {
        send_reservation(index, kReservationTime * static_cast<int>(chain_.size() - index));
      }
    }
  }
  return state_;
}

void PathSearch::poll_search() {
  if (!pending_groups_.empty() && !context_.has_reached(deadline_)) return;
  pending_groups_.clear();
  deadline_ = context_.schedule_pass(kRequestTimeout);

  // A free slot is drawn at random, so that concurrent searches spread out.
  std::size_t last_index = 0;
  std::size_t free_count = 0;
  for (std::size_t index = frontier_start_; index < steps_.size(); ++index) {
    const std::size_t count = steps_[index].contact.free_slot_count;
    free_count += count;
    if (count > 0 && context_.random.draw_below(free_count) < count) last_index = index;
  }
  if (last_index != 0) {
    for (std::size_t index = last_index; index != 0; index = steps_[index].previous_index)
      chain_.push_back(index);
    chain_.push_back(0);
    std::ranges::reverse(chain_);
    for (const std::size_t index : chain_) pending_groups_.insert(steps_[index].contact.group);
    state_ = State::kReserving;
  } else if (frontier_start_ == steps_.size() || depth_++ == max_length_) {
    state_ = State::kNotFound;
  } else {
    for (; frontier_start_ < steps_.size(); ++frontier_start_) {
      const Step& step = steps_[frontier_start_];
      pending_groups_.insert(step.contact.group);
      relay_.send_message(step.path, SurveyRequest{id_, step.contact.group});
    }
  }
}

void PathSearch::send_reservation(std::size_t chain_index, Duration lifetime) {
  const Step& step = steps_[chain_[chain_index]];
  const HolderId outgoing =
      chain_index + 1 < chain_.size() ? steps_[chain_[chain_index + 1]].contact.child : 0;
  const ReservationRequest request{id_,      step.contact.group,           step.contact.child,
                                   outgoing, context_.now - arrival_time_, lifetime};
  if (chain_index == 0) {
    handle_reservation_reply({id_, request.group, allocator_.handle_reservation(request, chain_.size() - 1)});
  } else {
    relay_.send_message(step.path, request, {.coordinator_of = request.group});
  }
}

void PathSearch::start_moves() {
  state_ = State::kStarted;
  for (std::size_t index = chain_.size() - 1; index > 0; --index) {
    const Contact& contact = steps_[chain_[index]].contact;
    const Step& source = steps_[chain_[index - 1]];
    const auto child_end = contact.path.begin() + contact.child_distance;
    const Path child_path = join_paths(context_.self, source.path, {contact.path.begin(), child_end});
    // The mover joins its return path to this one, which cancels the part from here to the child.
    Path path = child_path;
    path.insert(path.end(), child_end, contact.path.end());
    send_order(relay_, child_path, level_ - 1,
               {MoveReason::kMigrationPath, contact.child, source.contact.group, contact.group, path});
  }
}

void PathSearch::abort_search() {
  state_ = State::kAborted;
  for (std::size_t index = 0; index < chain_.size(); ++index) send_reservation(index, {});
}

SurveyResponder::SurveyResponder(const Services& services) : waves_(services.waves), relay_(services.relay) {
  relay_.set_handler<SurveyRequest>([this](const SurveyRequest& request, const Path& return_path) {
    if (surveys_.size() < kMaxQueueLength)
      surveys_.push_back({request, return_path, waves_.start_wave(request.group, WaveKind::kSurvey)});
  });
}

void SurveyResponder::poll() {
  std::erase_if(surveys_, [&](const Survey& survey) {
    const auto result = waves_.take_result(survey.wave);
    if (result)
      relay_.send_message(survey.return_path,
                          SurveyReply{survey.request.search, survey.request.group, result->contacts});
    return result.has_value();
  });
}

}  // namespace vento
