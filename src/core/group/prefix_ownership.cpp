#include "group/prefix_ownership.hpp"

namespace vento {
namespace {

/// A voter is identified by the low bytes of its incarnation.
using VoterTag = std::array<std::uint8_t, 3>;

VoterTag get_voter_tag(Incarnation voter) {
  return {static_cast<std::uint8_t>(voter), static_cast<std::uint8_t>(voter >> 8),
          static_cast<std::uint8_t>(voter >> 16)};
}

}  // namespace

Bytes encode_committee(std::span<const Incarnation> voters) {
  Bytes committee;
  for (const Incarnation voter : voters) std::ranges::copy(get_voter_tag(voter), back_inserter(committee));
  return committee;
}

bool PrefixOwnership::reaches_majority(const RouteScope& routes) const {
  std::vector<const Route*> voters = routes.list_routes(DestinationKind::kVoter);
  std::erase_if(voters, [](const Route* route) { return route->is_suspect; });
  if (committee_.size() < sizeof(VoterTag)) return !voters.empty();
  const std::size_t voter_count = committee_.size() / sizeof(VoterTag);
  std::size_t reached_count = 0;
  for (std::size_t index = 0; index < voter_count; ++index) {
    const auto tag = std::span(committee_).subspan(index * sizeof(VoterTag), sizeof(VoterTag));
    reached_count += std::ranges::any_of(voters, [&](const Route* route) {
      return std::ranges::equal(get_voter_tag(route->destination.id), tag);
    });
  }
  return 2 * reached_count > voter_count;
}

void PrefixOwnership::update(Context& context, const RouteScope& routes, bool is_failed) {
  if (const Route* coordinator = routes.find_coordinator()) committee_ = coordinator->detail;
  if (is_failed || !routes.has_quorum() || !reaches_majority(routes)) {
    if (state_ == State::kOwner) export_start_ = context.now;
    state_ = State::kExporter;
    return;
  }
  // Exports that end in the poll in which they began, as in a new group, have not been sent.
  if (state_ == State::kExporter && context.now == export_start_) state_ = State::kOwner;
  if (state_ == State::kExporter) {
    if (export_start_ > export_end_ + kMaxExportOverlap) {
      overlap_.reset();
    } else if (export_start_ >= export_end_) {
      overlap_.increase();
    }
    export_end_ = context.now + overlap_.get_interval();
  }
  if (state_ != State::kOwner) state_ = context.has_reached(export_end_) ? State::kOwner : State::kReturning;
}

}  // namespace vento
