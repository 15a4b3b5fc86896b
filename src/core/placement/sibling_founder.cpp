#include "placement/sibling_founder.hpp"

namespace vento {
namespace {

/// A sibling is abandoned this long after the last request of its division.
constexpr Duration kSiblingLifetime = kRequestTimeout * kMaxPlacementTimeoutFactor;
/// A node founds no sibling while another of that level has waited this long for a slot.
constexpr Duration kSlowPlacementTime = 2s;

}  // namespace

SiblingFounder::SiblingFounder(const Services& services, SiblingHost& host)
    : services_(services), host_(host) {
  services.relay.set_handler<SiblingRequest>([this](const SiblingRequest& request, const Path& return_path) {
    handle_request(request, return_path);
  });
}

void SiblingFounder::handle_request(const SiblingRequest& request, const Path& return_path) {
  Context& context = services_.context;
  const auto sibling = std::ranges::find(siblings_, request.division,
                                         [](const Sibling& other) { return other.reply.division; });
  if (request.is_last) {
    if (sibling == siblings_.end()) return;
    if (SlotAllocator* allocator = host_.find_allocator(sibling->reply.sibling)) {
      // Over a congested link, the beneficiaries get their orders after these reservations have expired.
      allocator->await_first_holder(request.beneficiaries.empty() ? Duration{} : kSiblingLifetime);
      const Instant expiry = context.schedule_pass(request.reservation_time);
      for (const HolderId holder : request.beneficiaries)
        allocator->add_reservation({.beneficiary = holder, .expiry = expiry});
    }
    siblings_.erase(sibling);
    return;
  }
  const Membership* group = services_.groups.find_group(request.division.origin);
  if (sibling != siblings_.end()) {
    sibling->expiry = context.now + kSiblingLifetime;
    services_.relay.send_message(return_path, sibling->reply);
  } else if (group == nullptr || services_.daemon.is_shutting_down || siblings_.size() >= kMaxMemberships) {
    services_.relay.send_message(return_path, SiblingReply{request.division, 0, SiblingProgress::kFailed});
  } else if (has_slow_sibling(group->level)) {
    // A further sibling would only delay those, so it waits for the next request.
    services_.relay.send_message(return_path, SiblingReply{request.division, 0, SiblingProgress::kPending});
  } else {
    siblings_.push_back({{request.division, host_.found_sibling(group->level)},
                         return_path,
                         request.reservation_time,
                         context.now + kSiblingLifetime,
                         group->level,
                         context.now,
                         request.purpose});
  }
}

bool SiblingFounder::has_slow_sibling(int level) const {
  return std::ranges::any_of(siblings_, [&](const Sibling& sibling) {
    const Duration age = services_.context.now - sibling.founding_time;
    return sibling.level == level && sibling.reply.progress == SiblingProgress::kPending &&
           age > kSlowPlacementTime;
  });
}

void SiblingFounder::poll() {
  std::erase_if(siblings_, [&](const Sibling& sibling) { return services_.context.now >= sibling.expiry; });
  for (auto& [reply, return_path, reservation_time, expiry, level, founding_time, purpose] : siblings_) {
    if (reply.progress != SiblingProgress::kPending) continue;
    reply.progress = host_.place_sibling(reply.sibling, reply.division.origin, purpose);
    if (reply.progress == SiblingProgress::kPlaced)
      host_.find_allocator(reply.sibling)->await_first_holder(kSiblingLifetime);
    if (reply.progress != SiblingProgress::kPending) services_.relay.send_message(return_path, reply);
  }
}

}  // namespace vento
