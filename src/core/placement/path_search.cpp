#include "placement/path_search.hpp"

namespace vento {

PathSearch::PathSearch(const Services& services, GroupId group, Range range)
    : context_(services.context),
      relay_(services.relay),
      id_{group, context_.random.draw_id()},
      range_(range),
      start_time_(context_.now),
      entries_{{.hop = {.group = group}}} {}

std::size_t PathSearch::find_index(GroupId group) const {
  return static_cast<std::size_t>(
      std::ranges::find(entries_, group, [](const Entry& entry) { return entry.hop.group; }) -
      entries_.begin());
}

bool PathSearch::is_reached_through(std::size_t index, GroupId group) const {
  while (index != 0 && entries_[index].hop.group != group) index = entries_[index].previous_index;
  return index != 0;
}

void PathSearch::handle_reply(const SurveyReply& reply) {
  const std::size_t index = find_index(reply.group);
  if (reply.search != id_ || index >= surveyed_count_) return;
  deadlines_.erase(reply.group);
  const Path path = entries_[index].hop.path;
  for (const Contact& contact : reply.contacts) {
    // While division is possible, it is better than a move that leaves a connectivity identity.
    const bool is_costly = contact.child == 0 || contact.needs_identity || contact.is_slow;
    if ((range_ == Range::kShort && is_costly) || find_index(contact.group) < entries_.size() ||
        entries_.size() >=
            std::min(kMaxSearchedGroups, get_max_queue_length(path.size() + contact.path.size())))
      continue;
    const Path child_path(contact.path.begin(), contact.path.begin() + contact.child_distance);
    entries_.push_back({{contact.group, join_paths(context_.self, path, contact.path), contact.child,
                         join_paths(context_.self, path, child_path), contact.needs_identity},
                        contact.free_slot_count,
                        index,
                        entries_[index].depth + 1});
  }
}

std::vector<PathHop> PathSearch::take_free_slot(HolderId joiner, const Path& joiner_path,
                                                GroupId avoided_group) {
  // One of the nearest free slots is drawn at random, so that concurrent searches spread out.
  std::size_t index = 0;
  std::size_t min_distance = SIZE_MAX;
  std::size_t nearest_count = 0;
  for (std::size_t candidate = 1; candidate < entries_.size(); ++candidate) {
    const Entry& entry = entries_[candidate];
    if (entry.free_slot_count == 0 || is_reached_through(candidate, avoided_group)) continue;
    const std::size_t distance =
        range_ == Range::kShort ? entry.depth : get_distance(joiner_path, entry.hop.path);
    if (distance > min_distance) continue;
    if (std::exchange(min_distance, distance) > distance) nearest_count = 0;
    nearest_count += entry.free_slot_count;
    if (context_.random.draw_below(nearest_count) < entry.free_slot_count) index = candidate;
  }
  if (index == 0) return {};
  --entries_[index].free_slot_count;
  ++taken_count_;
  std::vector<PathHop> hops;
  for (; index != 0; index = entries_[index].previous_index) hops.push_back(entries_[index].hop);
  hops.push_back({id_.origin, {}, joiner, joiner_path});
  std::ranges::reverse(hops);
  return hops;
}

void PathSearch::mark_full(GroupId group) {
  if (const std::size_t index = find_index(group); index < entries_.size())
    entries_[index].free_slot_count = 0;
}

bool PathSearch::extend_search(std::size_t joiner_count) {
  std::erase_if(deadlines_, [&](const auto& survey) { return context_.has_reached(survey.second); });
  const std::size_t max_depth = range_ == Range::kShort ? kShortPathLength : kLongPathLength;
  // The window grows with the groups surveyed, so a distant slot takes few round trips and a near one few
  // surveys.
  const std::size_t window = std::min(1 + joiner_count + surveyed_count_ / 2, kMaxContacts);
  for (; surveyed_count_ < entries_.size() && deadlines_.size() < window; ++surveyed_count_) {
    const Entry& entry = entries_[surveyed_count_];
    if (entry.depth == max_depth) continue;
    deadlines_[entry.hop.group] = context_.schedule_pass(kRequestTimeout);
    relay_.send_message(entry.hop.path, SurveyRequest{id_, entry.hop.group});
  }
  return !deadlines_.empty();
}

SurveyResponder::SurveyResponder(const Services& services) : waves_(services.waves), relay_(services.relay) {
  relay_.set_handler<SurveyRequest>([this](const SurveyRequest& request, const Path& return_path) {
    if (waves_.has_capacity() && surveys_.size() < get_max_queue_length(return_path.size()))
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
