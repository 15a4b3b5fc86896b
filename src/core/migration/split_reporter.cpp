#include "migration/split_reporter.hpp"

namespace vento {

SplitReporter::SplitReporter(const Services& services, DaemonState& daemon)
    : context_(services.context), daemon_(daemon), groups_(services.groups), relay_(services.relay) {
  relay_.set_handler<SplitNotice>([this](const SplitNotice& notice, const Path&) { handle_notice(notice); });
}

void SplitReporter::handle_notice(const SplitNotice& notice) {
  // The first of several lost links counts.
  if (notice.link != daemon_.split_link &&
      context_.now + kMaxRepairTime < daemon_.split_link_expiry + kRepairHoldTime)
    return;
  daemon_.split_link = notice.link;
  daemon_.split_link_expiry = context_.now + kMaxRepairTime;
  const Membership* group = groups_.find_group(notice.group);
  if (group == nullptr || notice.level != group->level) return;
  // A sparse group moves child by child, so the notice descends to every node.
  for (const Route* route : group->routes.list_routes(DestinationKind::kChild)) {
    const GroupId child = group->level > 1 ? route->value : 0;
    relay_.send_message(route->path,
                        SplitNotice{notice.link, child, static_cast<std::uint8_t>(group->level - 1)},
                        {.coordinator_of = child});
  }
}

void SplitReporter::record_loss(NeighborId neighbor, NodeId neighbor_id) {
  const auto summary = groups_.get_summaries().find(neighbor);
  // A leaf connects no other nodes.
  if (summary == groups_.get_summaries().end() ||
      (summary->second.is_leaf && groups_.get_summaries().size() > 1))
    return;
  loss_ = {make_link_name(daemon_.node_id, neighbor_id), context_.now};
  for (const MembershipSummary& membership : summary->second.memberships)
    loss_->groups.push_back(membership.id);
}

void SplitReporter::poll() {
  if (loss_ && context_.now > loss_->time + kMaxRepairTime) loss_.reset();
  const Membership* group = loss_ ? groups_.get_ancestry(context_.self).failed_group : nullptr;
  failure_timer_.update(context_, group != nullptr && contains(loss_->groups, group->id));
  // Of several nodes that have lost a link, the first one's notice silences the others.
  const int rank = static_cast<int>(daemon_.node_id % 64);
  if (!failure_timer_.has_lasted(context_, kMinRepairHoldTime * (32 + rank) / 128)) return;
  // The other children of a failed ancestor move too.
  for (const Membership* ancestor : groups_.list_ancestors(*group)) {
    if (ancestor->is_failed() && contains(loss_->groups, ancestor->id)) group = ancestor;
  }
  handle_notice(
      {std::exchange(loss_, std::nullopt)->link, group->id, static_cast<std::uint8_t>(group->level)});
}

}  // namespace vento
