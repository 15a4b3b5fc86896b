#include "names/name_searcher.hpp"

#include "names/name_publisher.hpp"

namespace vento {
namespace {

/// Each step has this much less time than the previous, so that a partial reply still arrives.
constexpr Duration kStepTimeoutMargin = 200ms;
constexpr std::size_t kMaxStepCount = 256;

}  // namespace

NameSearcher::NameSearcher(Context& context, const GroupSet& groups, Relay& relay)
    : context_(context), groups_(groups), relay_(relay) {
  relay.set_handler<NameSearch>([this](const NameSearch& search, const Path&) { start_step(search); });
  relay.set_handler<NameReply>([this](const NameReply& reply, const Path&) { handle_reply(reply); });
}

void NameSearcher::start_search(const NameQuery& query, std::uint8_t replica_rank) {
  start_step({query, 0, NameSearch::kAllNetworks, replica_rank, kNameSearchTimeout});
}

void NameSearcher::send_notice(const ConflictNotice& notice) {
  start_step({.query = {notice.host_name},
              .level = NameSearch::kAllNetworks,
              .timeout = kNameSearchTimeout,
              .notice = notice});
  context_.request_pass();
}

const Membership* NameSearcher::find_searched_group(const NameSearch& search) const {
  const Membership* found = nullptr;
  if (search.level == NameSearch::kWholeNetwork) {
    for (const auto& [id, group] : groups_.get_memberships()) {
      const bool is_in_network = std::ranges::any_of(group.addresses, [&](const GroupAddress& address) {
        return address.prefix.network_id == search.group;
      });
      if (is_in_network && (found == nullptr || group.level > found->level)) found = &group;
    }
  } else if (const Membership* group = groups_.find_group(search.group);
             group != nullptr && group->level == std::max<int>(search.level, 1)) {
    found = group;
  }
  // A failed part of a group may not reach the other members.
  return found != nullptr && found->is_ready && !found->is_failed() ? found : nullptr;
}

std::map<GroupId, Path> NameSearcher::list_parts(const NameSearch& search, std::uint8_t& level) const {
  std::map<GroupId, Path> parts;
  if (search.level == NameSearch::kAllNetworks) {
    level = NameSearch::kWholeNetwork;
    if (groups_.get_own_addresses().empty()) return parts;
    parts[groups_.get_own_addresses().front().prefix.network_id] = {};
    for (const Route* route : groups_.get_global_routes().list_routes(DestinationKind::kNetwork))
      parts.emplace(route->destination.id, route->path);
  } else if (const Membership* group = find_searched_group(search)) {
    level = static_cast<std::uint8_t>(group->level - 1);
    if (level > 0) {
      for (const Route* route : group->routes.list_routes(DestinationKind::kChild))
        parts.emplace(route->value, route->path);
    } else if (const Route* replica = select_name_replica(*group, search.replica_rank)) {
      parts[group->id] = replica->path;
    }
  }
  return parts;
}

void NameSearcher::start_step(const NameSearch& search) {
  // The sender times out, and reports an incomplete search.
  if (steps_.size() >= kMaxStepCount) return;
  const Duration timeout = std::min(search.timeout, kNameSearchTimeout);
  const std::uint64_t token = context_.random.draw_id();
  Step& step = steps_[token] = {search, {.token = search.token}, context_.now + timeout};
  if (search.level == 0) {
    if (const Membership* group = find_searched_group(search); group != nullptr && search.notice)
      store_.forward_notice(*group, *search.notice);
    return;
  }
  NameSearch next{.query = search.query,
                  .replica_rank = search.replica_rank,
                  .timeout = timeout - kStepTimeoutMargin,
                  .token = token,
                  .notice = search.notice};
  for (const auto& [group, path] : list_parts(search, next.level)) {
    next.group = group;
    next.return_path = reverse_path(context_.self, path);
    relay_.send_message(path, next, {.is_urgent = true});
    ++step.pending_count;
  }
  step.reply.is_complete = step.pending_count > 0;
}

void NameSearcher::handle_reply(const NameReply& reply) {
  const auto entry = steps_.find(reply.token);
  if (entry == steps_.end() || entry->second.pending_count == 0) return;
  Step& step = entry->second;
  --step.pending_count;
  step.reply.is_complete &= reply.is_complete;
  for (const NameRecord& record : reply.records) step.reply.add_record(record);
}

bool NameSearcher::poll_step(Step& step) {
  bool is_waiting = step.pending_count > 0;
  if (step.search.level == 0) {
    const Membership* group = find_searched_group(step.search);
    if (group == nullptr) return true;
    step.reply.is_complete = store_.refresh_records(*group);
    is_waiting = !step.reply.is_complete;
    store_.collect_records(*group, step.search.query, step.reply);
  }
  // An ID has one owner, so the first match ends its search.
  const bool has_owner = step.search.query.host_name.empty() && !step.reply.records.empty();
  if (is_waiting && !has_owner && !context_.has_reached(step.deadline)) return false;
  step.reply.is_complete = has_owner || (step.reply.is_complete && !is_waiting);
  return true;
}

void NameSearcher::poll() {
  for (auto entry = steps_.begin(); entry != steps_.end();) {
    Step& step = entry->second;
    if (!poll_step(step)) {
      ++entry;
      continue;
    }
    if (step.search.notice && step.reply.records.size() > ConflictNotice::kMaxOwnerCount)
      step.reply.records.resize(ConflictNotice::kMaxOwnerCount);
    if (step.search.level == NameSearch::kAllNetworks && step.search.notice) {
      notice_results_.emplace_back(*step.search.notice, std::move(step.reply));
    } else if (step.search.level == NameSearch::kAllNetworks) {
      results_.emplace_back(step.search.query, std::move(step.reply));
    } else {
      relay_.send_message(step.search.return_path, step.reply, {.is_urgent = true});
    }
    entry = steps_.erase(entry);
  }
}

}  // namespace vento
