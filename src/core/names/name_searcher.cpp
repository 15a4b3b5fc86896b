#include "names/name_searcher.hpp"

#include "base/fair_share.hpp"
#include "directory/rendezvous.hpp"
#include "group/export_route.hpp"

namespace vento {
namespace {

/// Each step has this much less time than the previous, so that a partial reply still arrives.
constexpr Duration kStepTimeoutMargin = 200ms;
constexpr std::size_t kMaxStepCount = 256;

}  // namespace

NameSearcher::NameSearcher(Context& context, const LinkLayer& links, const GroupSet& groups,
                           const KernelTable& kernel_table, Relay& relay, NamePublisher& publisher,
                           OverloadLog& overloads)
    : context_(context),
      links_(links),
      groups_(groups),
      kernel_table_(kernel_table),
      relay_(relay),
      publisher_(publisher),
      overloads_(overloads) {
  relay.set_handler<NameSearch>([this](const NameSearch& search, const Path&) { start_step(search); });
  relay.set_handler<NameReply>([this](const NameReply& reply, const Path&) { handle_reply(reply); });
}

void NameSearcher::start_search(const NameQuery& query, std::uint8_t replica_rank, bool confirms_owners) {
  start_step({.query = query,
              .level = NameSearch::kAllNetworks,
              .replica_rank = replica_rank,
              .timeout = kNameSearchTimeout,
              .confirms_owners = confirms_owners});
}

void NameSearcher::send_notice(const ConflictNotice& notice) {
  start_step({.query = {notice.host_name},
              .level = NameSearch::kAllNetworks,
              .timeout = kNameSearchTimeout,
              .notice = notice,
              .confirms_owners = true});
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
  } else if (search.group == 0) {
    if (is_group_level(search.level)) found = find_own_group(groups_, search.level);
  } else if (const Membership* group = groups_.find_group(search.group);
             group != nullptr && group->level == std::max<int>(search.level, 1)) {
    found = group;
  }
  // A failed part of a group may not reach the other members.
  return found != nullptr && found->is_ready && !found->is_failed() ? found : nullptr;
}

Path NameSearcher::select_delegate_path(NetworkId network) const {
  const auto& summaries = groups_.get_summaries();
  if (summaries.size() != 1) return {};
  const auto& [neighbor, summary] = *summaries.begin();
  // A neighbor in a failed part reports no network, but it is still in the root group and has its exports.
  const Membership* root = find_searched_group({.group = network, .level = NameSearch::kWholeNetwork});
  if (summary.network.id != network && (root == nullptr || summary.find_membership(root->id) == nullptr))
    return {};
  return {links_.get_neighbor(neighbor).incarnation};
}

std::vector<NameSearcher::Part> NameSearcher::list_networks() const {
  if (groups_.get_own_addresses().empty()) return {};
  const NetworkId own_network = groups_.get_own_addresses().front().prefix.network_id;
  std::vector<Part> parts{{own_network, NameSearch::kWholeNetwork}};
  for (const Route* route : groups_.get_global_routes().list_routes(DestinationKind::kNetwork)) {
    if (route->destination.id != own_network)
      parts.push_back({route->destination.id, NameSearch::kWholeNetwork, route->path});
  }
  for (Part& part : parts) {
    if (part.path.empty()) part.path = select_delegate_path(part.group);
  }
  return parts;
}

std::vector<NameSearcher::Part> NameSearcher::list_parts(const NameSearch& search,
                                                         const Membership& group) const {
  std::vector<Part> parts;
  if (group.level > 1) {
    for (const Route* route : group.routes.list_routes(DestinationKind::kChild)) {
      if (std::ranges::count(parts, route->value, &Part::group) == 0)
        parts.push_back({route->value, group.level - 1, route->path});
    }
  } else if (const Route* replica = select_name_replica(group, search.replica_rank)) {
    parts.push_back({group.id, 0, replica->path});
  }
  const auto add_export = [&](const Route& route, const std::optional<Prefix>& prefix) {
    if (prefix && prefix->level < group.level) parts.push_back({0, prefix->level, route.path});
  };
  for (const Route* route : group.routes.list_routes(DestinationKind::kExport))
    add_export(*route, parse_export_route(*route, Prefix{.level = static_cast<std::uint8_t>(group.level)}));
  for (const Route* route : groups_.get_global_routes().list_routes(DestinationKind::kExport)) {
    if (search.level == NameSearch::kWholeNetwork && route->value == search.group)
      add_export(*route, parse_global_export_route(*route));
  }
  return parts;
}

void NameSearcher::start_step(const NameSearch& search) {
  const auto sender_count = std::ranges::count_if(
      steps_, [&](const auto& entry) { return entry.second.search.return_path == search.return_path; });
  if (!is_within_fair_share(static_cast<std::size_t>(sender_count), steps_.size(), kMaxStepCount)) {
    // The sender times out, and reports an incomplete search.
    overloads_.record_overload(context_.now, "the table of running name searches is full");
    return;
  }
  const Duration timeout = std::min(search.timeout, kNameSearchTimeout);
  const std::uint64_t token = context_.random.draw_id();
  Step& step = steps_[token] = {search, {.token = search.token}, context_.now, context_.now + timeout};
  const Membership* group = find_searched_group(search);
  if (search.level == 0) {
    if (group != nullptr && search.notice) store_.forward_notice(*group, *search.notice);
    return;
  }
  std::vector<Part> parts;
  if (search.level == NameSearch::kAllNetworks) parts = list_networks();
  if (group != nullptr) parts = list_parts(search, *group);
  NameSearch next = search;
  next.timeout = timeout - kStepTimeoutMargin;
  next.token = token;
  for (const Part& part : parts) {
    next.group = part.group;
    next.level = static_cast<std::uint8_t>(part.level);
    next.return_path = reverse_path(context_.self, part.path);
    relay_.send_message(part.path, next, {.is_urgent = true});
  }
  step.pending_count = parts.size();
  step.reply.is_complete = !parts.empty();
}

void NameSearcher::add_unlisted_prefixes(Step& step) const {
  PrefixList& prefixes = step.reply.unlisted_prefixes;
  for (const ForwardingEntry& entry : kernel_table_.get_entries()) {
    if (entry.expiry != kNever && entry.route.interface_index != 0 &&
        kLocatorSpace.contains(entry.route.prefix))
      insert_prefix(prefixes, entry.route.prefix);
  }
  // The hold of a route can outlast its stale entry, while the other nodes already use the new path.
  if (step.search.level == NameSearch::kAllNetworks) {
    for (const NetworkId id : groups_.get_global_routes().list_delayed_ids(DestinationKind::kNetwork))
      insert_prefix(prefixes, Prefix{id}.get_ancestor(kTopLevel).to_ipv6());
  }
  const Membership* group = find_searched_group(step.search);
  if (group == nullptr) return;
  for (const std::uint64_t position : group->routes.list_delayed_ids(DestinationKind::kChild)) {
    for (const GroupAddress& address : group->addresses)
      insert_prefix(prefixes, address.prefix.get_child(static_cast<Position>(position)).to_ipv6());
  }
  if (group->routes.has_quorum()) return;
  if (group->addresses.empty()) prefixes = make_full_prefix_list();
  for (const GroupAddress& address : group->addresses) insert_prefix(prefixes, address.prefix.to_ipv6());
}

void NameSearcher::handle_reply(const NameReply& reply) {
  const auto entry = steps_.find(reply.token);
  if (entry == steps_.end() || entry->second.pending_count == 0) return;
  Step& step = entry->second;
  --step.pending_count;
  step.reply.is_complete &= reply.is_complete;
  for (const ListedPrefix& prefix : reply.unlisted_prefixes)
    insert_prefix(step.reply.unlisted_prefixes, prefix.to_ipv6());
  for (const NameRecord& record : reply.records) step.reply.add_record(record);
}

bool NameSearcher::poll_step(Step& step) {
  bool is_waiting = step.pending_count > 0;
  if (step.search.level == 0 && step.search.group == 0) {
    if (step.search.notice) publisher_.apply_notice(*step.search.notice);
    const NameRecord& record = publisher_.get_signed_record();
    if (step.search.query.matches_record(record)) step.reply.add_record(record);
    // The other members of its group are listed or exported elsewhere.
    step.reply.is_complete = true;
  } else if (step.search.level == 0) {
    const Membership* group = find_searched_group(step.search);
    if (group == nullptr) return true;
    store_.collect_records(*group, step.search, step.start_time, step.reply);
    if (step.reply.is_complete) add_unlisted_prefixes(step);
    is_waiting = !step.reply.is_complete;
  } else if (!std::exchange(step.has_checked_routes, true)) {
    add_unlisted_prefixes(step);
  }
  // An ID has one owner, so the first match ends its search.
  const bool has_owner = step.search.query.host_name.empty() && !step.reply.records.empty();
  if (is_waiting && !has_owner && !context_.has_reached(step.deadline)) return false;
  step.reply.is_complete = has_owner || (step.reply.is_complete && !is_waiting);
  return true;
}

void NameSearcher::poll() {
  store_.poll();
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
      results_.emplace_back(step.search, std::move(step.reply));
    } else {
      relay_.send_message(step.search.return_path, step.reply, {.is_urgent = true});
    }
    if (step.search.level == NameSearch::kAllNetworks) context_.request_pass();
    entry = steps_.erase(entry);
  }
}

}  // namespace vento
