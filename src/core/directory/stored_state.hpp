// What the directory keeps across a reboot. It only saves time, so it may be absent or outdated.
#pragma once

#include "directory/pairwise_keys.hpp"

namespace vento {

struct StoredDirectoryState {
  /// Of the node's latest gateways, which then need no key agreement after a common power cut.
  std::vector<StoredTicket> tickets;
  /// See RebootAnnouncer::get_stored_count.
  std::uint32_t correspondent_count = 0;

  bool operator==(const StoredDirectoryState&) const = default;
  VENTO_FIELDS(tickets, correspondent_count)
};

}  // namespace vento
