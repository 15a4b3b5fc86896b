// The peers that were heard recently and cannot become neighbors, for diagnosis.
#pragma once

#include <algorithm>

#include "link/link_types.hpp"

namespace vento::link_detail {

class RejectionList {
 public:
  static constexpr std::size_t kMaxSize = 64;
  static constexpr Duration kLifetime = 45s;

  /// Replaces the entry of the same peer or, if the list is full, the oldest.
  void add_peer(const RejectedPeer& peer) {
    remove_peer(peer.interface_index, peer.address);
    if (peers_.size() == kMaxSize) {
      peers_.erase(peers_.begin());
    }
    peers_.push_back(peer);
  }

  void remove_peer(InterfaceIndex index, const Ipv6Address& address) {
    std::erase_if(peers_, [&](const RejectedPeer& peer) {
      return peer.interface_index == index && peer.address == address;
    });
  }

  [[nodiscard]] std::vector<RejectedPeer> get_peers(Instant now) const {
    std::vector<RejectedPeer> peers = peers_;
    std::erase_if(peers, [now](const RejectedPeer& peer) { return now - peer.last_heard_at > kLifetime; });
    return peers;
  }

 private:
  std::vector<RejectedPeer> peers_;
};

}  // namespace vento::link_detail
