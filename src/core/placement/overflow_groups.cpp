#include "placement/overflow_groups.hpp"

#include "placement/path_plan.hpp"

namespace vento {
namespace {

/// In hops, from the center of a level-1 sibling to the last relay of a joiner.
constexpr std::size_t kMaxClusterRadius = 3;

Path get_relay_path(const Joiner& joiner) {
  return {joiner.path.begin(), joiner.path.end() - (joiner.path.empty() ? 0 : 1)};
}

}  // namespace

void OverflowGroups::handle_reply(const SiblingReply& reply) {
  for (Sibling& sibling : siblings_) sibling.division.handle_reply(reply);
}

SiblingProgress OverflowGroups::poll() {
  SiblingProgress failure = SiblingProgress::kPending;
  siblings_.remove_if([&](Sibling& sibling) {
    const SiblingProgress progress = sibling.division.poll();
    if (progress <= SiblingProgress::kPlaced) return services_.context.has_reached(sibling.expiry);
    failure = progress;
    return true;
  });
  return failure;
}

std::vector<const Joiner*> OverflowGroups::serve_joiners(std::vector<const Joiner*> joiners) {
  Context& context = services_.context;
  const std::size_t capacity = context.get_capacity(group_.level);
  siblings_.remove_if([&](Sibling& sibling) {
    // A joiner returns if the sibling has failed or closed.
    if (std::ranges::any_of(
            joiners, [&](const Joiner* joiner) { return contains(sibling.holders, joiner->request.holder); }))
      return true;
    std::vector<DivisionItem> movers;
    // The remaining slots are for the nodes behind the joiners.
    std::erase_if(joiners, [&](const Joiner* joiner) {
      if (sibling.holders.size() + movers.size() >= capacity - capacity / 8 || !is_suitable(sibling, *joiner))
        return false;
      movers.push_back({joiner->request.holder, joiner->path, true});
      return true;
    });
    if (sibling.division.poll() != SiblingProgress::kPlaced) return false;
    sibling.division.order_moves(movers, allocator_);
    for (const DivisionItem& mover : movers) sibling.holders.push_back(mover.holder);
    if (sibling.expiry == kNever) sibling.expiry = context.schedule_pass(kStartupPeriod);
    return sibling.holders.empty();
  });
  return joiners;
}

void OverflowGroups::found_sibling(std::span<const Joiner* const> joiners, bool is_local) {
  const bool are_all_routed =
      std::ranges::all_of(joiners, [&](const Joiner* joiner) { return is_routed(*joiner); });
  std::map<Path, std::size_t> counts;
  for (const Joiner* joiner : joiners) {
    if (is_routed(*joiner) == are_all_routed) ++counts[get_relay_path(*joiner)];
  }
  const Path& center = std::ranges::max_element(counts, {}, &decltype(counts)::value_type::second)->first;
  const GroupPurpose purpose = are_all_routed ? GroupPurpose::kRoutedJoiners : GroupPurpose::kUnroutedJoiners;
  siblings_.push_back(
      {{services_, group_, is_local ? Path() : center, allocator_.get_timeout_factor(), purpose}, center});
}

bool OverflowGroups::is_routed(const Joiner& joiner) const {
  const SlotRequest& request = joiner.request;
  if (request.network.id != 0) return services_.groups.get_network_routes().is_admitted(request.network.id);
  return request.source != 0 ||
         (request.holder_level > 0 && request.purpose != GroupPurpose::kUnroutedJoiners);
}

bool OverflowGroups::is_suitable(const Sibling& sibling, const Joiner& joiner) const {
  // Above level 1, a sibling for each cluster would fill the parent with almost empty groups.
  const bool is_near =
      group_.level > 1 || get_distance(get_relay_path(joiner), sibling.center) <= kMaxClusterRadius;
  return is_near && (sibling.division.get_purpose() == GroupPurpose::kRoutedJoiners
                         ? sibling.expiry != kNever || is_routed(joiner)
                         : !is_routed(joiner));
}

std::size_t OverflowGroups::count_pending() const {
  return std::ranges::count(siblings_, kNever, &Sibling::expiry);
}

}  // namespace vento
