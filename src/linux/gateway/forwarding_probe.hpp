// Tests whether a default gateway forwards its clients' packets, which another firewall may prevent.
//
// The probe enters through the tunnel like a client's packet. The edge firewall counts and drops it after the
// last forward chain, so it never leaves the host.
#pragma once

#include "base/backoff.hpp"
#include "gateway/edge_firewall.hpp"

namespace vento {

class ForwardingProbe {
 public:
  explicit ForwardingProbe(bool is_ipv4) : is_ipv4_(is_ipv4) {}

  /// Probes soon, because the route or the firewall has changed.
  void restart_probes();
  /// `destinations` of this IP version are probed besides a fixed public address, which a firewall may
  /// block.
  void poll(Instant now, EdgeFirewall& firewall, const Ipv6Prefix& stable_prefix,
            std::vector<Ipv6Address> destinations);
  void stop_probes() { scheduled_probe_ = next_probe_ = kNever; }

  [[nodiscard]] bool is_forwarding(Instant now) const { return now < expiry_; }
  [[nodiscard]] Instant get_next_deadline() const { return next_probe_; }

 private:
  bool is_ipv4_;
  FileDescriptor socket_;
  Backoff interval_{20ms, 1s};
  Instant next_probe_ = kNever;
  /// `next_probe_` without the effect of restart_probes.
  Instant scheduled_probe_ = kNever;
  Instant expiry_{};
  std::uint64_t packet_count_ = 0;
};

}  // namespace vento
