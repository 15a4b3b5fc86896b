// The routes and addresses that the protocol core asks its host to keep in the kernel.
#pragma once

#include "address/prefix.hpp"

namespace vento {

struct KernelRoute {
  Ipv6Prefix prefix;
  /// 0 for an `unreachable` route.
  InterfaceIndex interface_index = 0;
  Ipv6Address gateway{};

  bool operator==(const KernelRoute&) const = default;
};

struct Locator {
  Ipv6Address address{};
  GroupIds group_ids{};
  /// The kernel must drop the address at this time, even if the daemon is paused or dead.
  Instant deadline;
  /// Other locators are installed as deprecated, so that they are not chosen as a source address.
  bool preferred = false;

  bool operator==(const Locator&) const = default;
};

}  // namespace vento
