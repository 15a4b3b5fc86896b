// What one node adds to a census.
#pragma once

#include "group/group_set.hpp"

namespace vento {

struct CensusAnswer {
  enum class Role : std::uint8_t {
    kOutside,       ///< The wave ends here.
    kRelay,         ///< Carries the wave, but connects no parts.
    kFormerMember,  ///< Was a member at the time of the census.
    kMember,
  };

  Role role = Role::kOutside;
  /// Has no entry node.
  CensusPart part;
};

CensusAnswer answer_census(const Context& context, const GroupSet& groups, GroupId group, Instant time);

}  // namespace vento
