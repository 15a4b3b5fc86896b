// The UDP ports by which the relay recognizes the lab's own packets.
#pragma once

#include <cstdint>

namespace vento::lab {

inline constexpr std::uint16_t kFlowPort = 7701;
inline constexpr std::uint16_t kProbePort = 7702;

}  // namespace vento::lab
