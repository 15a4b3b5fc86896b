#include "migration/lease_keeper.hpp"

#include <fmt/core.h>

#include "base/invariant.hpp"

namespace vento {

using Operation = SlotRequest::Operation;

void LeaseKeeper::handle_reply(const SlotReply& reply) {
  auto& bindings = holder_.state.bindings;
  const auto binding = std::ranges::find_if(
      bindings, [&](const Binding& other) { return other.grant == reply.grant && !other.is_root(); });
  const auto lease = leases_.find(reply.grant);
  if (binding == bindings.end() || lease == leases_.end()) return;
  // After an expiry, a delayed join can have put the same grant at another position.
  if (reply.result == SlotReply::Result::kNotHeld ||
      (reply.result == SlotReply::Result::kRenewed && reply.position != binding->position)) {
    bindings.erase(binding);
  } else if (reply.result == SlotReply::Result::kRenewed) {
    // A group floods every new deadline, so the small gain from a report is ignored.
    const Instant deadline = reply.send_time + reply.lease_duration;
    if (deadline - binding->deadline > reply.lease_duration / kRenewalsPerLease / 2)
      binding->deadline = deadline;
    lease->second.duration = reply.lease_duration;
    if (reply.send_time >= lease->second.report_time) {
      lease->second.acknowledged_report = lease->second.sent_report;
      lease->second.retry_timer = {};
    }
  }
}

void LeaseKeeper::poll(NodeCounts counts, bool reaches_all_nodes) {
  // A revocation is confirmed only once it is committed.
  if (update_revocations()) {
    context_.request_pass();
    return;
  }
  const auto removed_count = std::erase_if(holder_.state.bindings, [&](const Binding& binding) {
    // A new coordinator may not know the latest deadline, so it first tries to renew.
    const bool has_expired =
        context_.has_reached(binding.deadline + (holder_.level > 0 ? kExpiredRouteLifetime : Duration{})) &&
        context_.has_reached(start_time_ + kRequestTimeout);
    if (binding.is_root()) return binding.is_sealed && has_expired;
    Lease& lease = leases_
                       .try_emplace(binding.grant,
                                    Lease{.duration = context_.lease_duration,
                                          .acknowledged_report = {.counts = {holder_.level == 0 ? 1U : 0U}}})
                       .first->second;
    if (binding.state == BindingState::kDropped)
      return poll_release(binding, lease, reaches_all_nodes || holder_.level == 0);
    if (has_expired) {
      context_.log_event("lease_expired",
                         fmt::format("level {} holder {:016x} lost its slot in group {:016x}", holder_.level,
                                     holder_.id, binding.parent));
    } else {
      poll_renewal(binding, lease, counts);
    }
    return has_expired;
  });
  if (removed_count > 0) context_.request_pass();
  std::erase_if(leases_, [&](const auto& lease) {
    return std::ranges::find(holder_.state.bindings, lease.first, &Binding::grant) ==
           holder_.state.bindings.end();
  });
}

std::vector<const Binding*> LeaseKeeper::list_pending_revocations(const Binding& binding) const {
  std::vector<const Binding*> revoked;
  const Membership* parent = groups_.find_group(binding.parent);
  if (parent == nullptr) return revoked;
  for (const Membership* ancestor : groups_.list_ancestors(*parent)) {
    for (const Binding& upper : ancestor->view.holder.bindings) {
      if (upper.state == BindingState::kDropped) revoked.push_back(&upper);
    }
  }
  return revoked;
}

bool LeaseKeeper::update_revocations() {
  auto& revoked_grants = holder_.state.revoked_grants;
  // Once the last lease under a grant has ended, no view can make it usable.
  const auto expired_count = std::erase_if(revoked_grants, [&](GrantId grant) {
    const Instant revocation_time = revocation_times_.try_emplace(grant, context_.now).first->second;
    return context_.has_reached(revocation_time + get_reuse_delay(groups_.get_longest_lease())) &&
           revocation_times_.erase(grant) > 0;
  });
  const std::size_t known_count = revoked_grants.size();
  for (const Binding& binding : holder_.state.bindings) {
    for (const Binding* revoked : list_pending_revocations(binding))
      holder_.state.record_revocation(revoked->grant);
  }
  return expired_count > 0 || revoked_grants.size() > known_count;
}

bool LeaseKeeper::is_unused(GrantId grant) const {
  if (held_locators_.is_grant_in_use(grant)) return false;
  return holder_.level == 0 || have_children_confirmed_(grant);
}

bool LeaseKeeper::is_revocation_complete(GrantId grant) const {
  return contains(holder_.state.revoked_grants, grant) && is_unused(grant);
}

void LeaseKeeper::poll_renewal(const Binding& binding, Lease& lease, NodeCounts counts) {
  lease.earlier_lost_count = binding.state == BindingState::kAnnounced
                                 ? counts.lost
                                 : std::min(lease.earlier_lost_count, counts.lost);
  counts.lost -= lease.earlier_lost_count;
  // The nodes count in the new parent. A coordinator takes a count of 0 for a missing report.
  if (binding.state == BindingState::kDraining || binding.state == BindingState::kRemoving)
    counts.reachable = std::min(counts.reachable, 1U);
  const Membership* parent = groups_.find_group(binding.parent);
  const Route* coordinator = parent != nullptr ? parent->routes.find_coordinator() : nullptr;
  if (coordinator == nullptr) {
    lease.retry_timer = {};
    return;
  }
  const std::uint64_t term = VoterState::from_value(coordinator->value).coordinator_term;
  // A coordinator replicates the counts of a new child only once it has a route to it.
  if (std::exchange(lease.coordinator_term, term) != term && holder_.level > 0 &&
      context_.now < lease.report_time + kMoveTimeout)
    lease.acknowledged_report.counts = {};
  // An earlier report may have arrived last, for example one from the holder's previous coordinator.
  if (context_.has_reached(lease.repeat_time)) {
    lease.repeat_time = kNever;
    lease.acknowledged_report.counts = {};
  }
  Report report{counts};

  for (const Binding* revoked : list_pending_revocations(binding)) {
    if (!is_revocation_complete(revoked->grant)) continue;
    report.confirmed_revocations.push_back(revoked->grant);
    report.coordinator_term = term;
  }
  const bool has_confirmation = !report.confirmed_revocations.empty() && report != lease.acknowledged_report;
  const bool has_new_counts =
      counts != lease.acknowledged_report.counts || counts != lease.sent_report.counts;
  const Duration renewal_interval = lease.duration / kRenewalsPerLease;
  const Instant renewal_time = binding.deadline - lease.duration + renewal_interval;

  if (report != lease.sent_report &&
      (has_confirmation || !has_new_counts || counts.full_levels != lease.sent_report.counts.full_levels ||
       context_.has_reached(lease.report_time +
                            (holder_.level > 1 ? kLazyPublishDelay / 2 : kReportInterval)))) {
    if (holder_.level > 0 && counts != lease.sent_report.counts)
      lease.repeat_time = context_.schedule_pass(kMaxRetryInterval);
    lease.sent_report = report;

    lease.report_time = context_.now;
    lease.retry_timer = {};
  }
  if (has_confirmation || lease.sent_report.counts != lease.acknowledged_report.counts ||
      context_.has_reached(renewal_time + renewal_interval)) {
    if (lease.retry_timer.take_attempt(context_)) send_request(binding, lease, Operation::kRenewNow);
  } else if (context_.has_reached(renewal_time) &&
             context_.has_reached(lease.send_time + renewal_interval / 2)) {
    send_request(binding, lease, Operation::kRenew);
  }
}

bool LeaseKeeper::poll_release(const Binding& binding, Lease& lease, bool reaches_all_nodes) {
  const bool is_new = lease.release_deadline == kNever;
  const bool is_confirmed =
      holder_.level == 0 ? is_unused(binding.grant) : is_revocation_complete(binding.grant);
  // Only a kernel that is slow to remove its locator is missing then. A move may need the binding's capacity.
  const bool awaits_kernel = !is_confirmed && reaches_all_nodes &&
                             holder_.state.bindings.size() < kMaxBindings - 1 &&
                             context_.now < binding.deadline;
  if (is_new || awaits_kernel) lease.release_deadline = context_.now + kReleaseTimeout;
  if (std::exchange(lease.is_release_sent, is_confirmed) != is_confirmed || is_new) lease.retry_timer = {};
  if (lease.retry_timer.take_attempt(context_))
    send_request(binding, lease, is_confirmed ? Operation::kRelease : Operation::kLeave);
  const Membership* parent = groups_.find_group(binding.parent);
  return parent == nullptr || parent->is_failed() || context_.has_reached(lease.release_deadline);
}

void LeaseKeeper::send_request(const Binding& binding, Lease& lease, Operation operation) {
  assert_invariant(operation != Operation::kRelease || binding.state == BindingState::kDropped,
                   "no locator can be derived from a released binding");
  lease.send_time = context_.now;
  const Duration lease_age = context_.now - (binding.deadline - lease.duration);
  const bool is_overdue =
      operation == Operation::kRenewNow && lease_age >= 2 * (lease.duration / kRenewalsPerLease);
  const Membership* parent = groups_.find_group(binding.parent);
  const Route* coordinator = parent != nullptr ? parent->routes.find_coordinator() : nullptr;
  sender_.send_request(
      coordinator != nullptr ? coordinator->path : Path(),
      SlotRequest{operation, binding.parent, holder_.id, static_cast<std::uint8_t>(holder_.level),
                  binding.grant, context_.now, context_.lease_duration, lease.sent_report.counts,
                  lease.sent_report.confirmed_revocations},
      is_overdue);
}

}  // namespace vento
