// The peers that were heard recently and cannot become neighbors, for diagnosis.
#pragma once

#include <algorithm>

#include "link/link_types.hpp"

namespace vento::link_detail {

class RejectionList {
 public:
  static constexpr std::size_t kMaxSize = 64;
  static constexpr Duration kLifetime = 45s;

  /// Replaces the entry of the same peer or, if the list is full, the oldest. The hellos of an obsolete
  /// version look valid, so kOneWay does not replace a recent kOtherVersion.
  void add_peer(const RejectedPeer& peer) {
    const auto has_other_version = [&](const RejectedPeer& entry) {
      return entry.interface_index == peer.interface_index && entry.address == peer.address &&
             entry.reason == RejectionReason::kOtherVersion &&
             peer.last_heard_at - entry.last_heard_at <= kLifetime;
    };
    if (peer.reason == RejectionReason::kOneWay && std::ranges::any_of(peers_, has_other_version)) return;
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
