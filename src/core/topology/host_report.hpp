// What the host of a node tells an operator elsewhere about itself.
#pragma once

#include "address/announcement.hpp"
#include "topology/location.hpp"

namespace vento {

inline constexpr std::size_t kMaxVersionSize = 32;

struct HostReport {
  std::string version;
  /// The busy share of all processors, which includes forwarding.
  std::uint8_t cpu_percent = 0;
  /// The default gateway of the node's session, or 0.
  GatewayId gateway_id = 0;
  /// The node announces a default route.
  bool is_gateway = false;
  std::optional<Location> location;
  bool has_certificate = false;
  /// The node has authorities and no mesh key.
  bool requires_certificates = false;
  std::uint32_t revoked_count = 0;

  [[nodiscard]] bool is_valid() const { return version.size() <= kMaxVersionSize && cpu_percent <= 100; }
  VENTO_FIELDS(version, cpu_percent, gateway_id, is_gateway, location, has_certificate, requires_certificates,
               revoked_count)
};

}  // namespace vento
