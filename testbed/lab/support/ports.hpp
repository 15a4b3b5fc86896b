// The UDP ports by which the relay recognizes the lab's own packets.
#pragma once

#include <cstdint>

namespace vento::lab {

inline constexpr std::uint16_t kFlowPort = 7701;
inline constexpr std::uint16_t kProbePort = 7702;
/// See vento_lab/stable_probe.py.
inline constexpr std::uint16_t kStableProbePort = 7703;
/// The echo service of the mock upstream, to which `internet` flows go.
inline constexpr std::uint16_t kUpstreamPort = 7704;
/// VXLAN-GPE, which carries the packets to stable addresses.
inline constexpr std::uint16_t kTunnelPort = 26903;
/// The port of the directory datagrams of ventod, which are control traffic between locators.
inline constexpr std::uint16_t kDirectoryPort = 26902;

}  // namespace vento::lab
