// The UDP ports by which the relay recognizes the lab's own packets.
#pragma once

#include <cstdint>

namespace vento::lab {

inline constexpr std::uint16_t kFlowPort = 7701;
inline constexpr std::uint16_t kProbePort = 7702;
/// The port of the directory datagrams of ventod, which are control traffic between locators.
inline constexpr std::uint16_t kDirectoryPort = 26902;

}  // namespace vento::lab
