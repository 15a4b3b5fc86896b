// On a shared segment, a route's interface does not determine its link; its gateway does.
#pragma once

#include <map>

#include "address/ipv6.hpp"

namespace vento::lab {

/// Interface indexes are unique in the mesh.
class SegmentTable {
 public:
  /// The record has `link_end_index` for the link from `interface_index` to `peer_index`.
  void add_link(std::uint32_t interface_index, std::uint32_t peer_index, std::uint32_t link_end_index) {
    link_ends_.emplace(peer_index, std::pair(interface_index, link_end_index));
  }

  void add_address(std::uint32_t interface_index, const Ipv6Address& address) {
    for (auto [entry, end] = link_ends_.equal_range(interface_index); entry != end; ++entry)
      indexes_by_gateway_[{entry->second.first, address}] = entry->second.second;
  }

  /// Returns `interface_index` itself unless it is on a segment.
  [[nodiscard]] std::uint32_t get_link_end_index(std::uint32_t interface_index,
                                                 const Ipv6Address& gateway) const {
    const auto entry = indexes_by_gateway_.find({interface_index, gateway});
    return entry == indexes_by_gateway_.end() ? interface_index : entry->second;
  }

 private:
  /// The interface index and the link end index, by the interface index of the peer.
  std::multimap<std::uint32_t, std::pair<std::uint32_t, std::uint32_t>> link_ends_;
  std::map<std::pair<std::uint32_t, Ipv6Address>, std::uint32_t> indexes_by_gateway_;
};

}  // namespace vento::lab
