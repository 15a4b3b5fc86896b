// Reads from router advertisements what the kernel does not turn into routes.
//
// A home router advertises the prefix of its site in a Route Information option (RFC 7084), which Linux
// ignores by default. A second mesh router on the LAN advertises its stable prefix. Hosts may send from that
// prefix through this node, and the packets have to pass that router, whose firewall gets the replies.
#pragma once

#include <map>
#include <set>

#include "gateway/icmp_socket.hpp"
#include "gateway/route_message.hpp"

namespace vento {

/// Has a source-specific default route for each other mesh router on the LAN.
inline constexpr std::uint8_t kLanRouterTable = 124;

class AdvertisementListener {
 public:
  /// The IPv6 subnets of each interface, which identify its network.
  using SubnetMap = std::map<InterfaceIndex, std::set<Ipv6Prefix>>;

  explicit AdvertisementListener(EventLoop& event_loop);

  /// Continues with what a previous daemon has left in `routes`.
  void adopt_routes(Instant now, const std::vector<IpRoute>& routes);
  /// `lan_index` may be 0. The routers of each new interface are solicited. `are_uplinks_known` says that
  /// the adopted routes have what the new uplinks advertise.
  void set_interfaces(const SubnetMap& uplinks, InterfaceIndex lan_index, bool are_uplinks_known);
  /// Returns true if the result of another method has changed.
  bool poll(Instant now);

  [[nodiscard]] std::set<Ipv6Prefix> list_site_prefixes() const;
  /// Returns whether the first solicitation on the uplink `index` may still be answered, and reveal a site
  /// prefix.
  [[nodiscard]] bool is_awaiting_first_answer(InterfaceIndex index) const;
  /// Returns whether the uplink `index` has had no advertisement, and any solicitation may still be answered.
  [[nodiscard]] bool is_awaiting_answer(InterfaceIndex index) const;
  /// Appends the routes that store the site prefixes for the next daemon.
  void append_site_routes(std::vector<IpRoute>& routes) const;
  /// Returns the stable prefixes of the other routers on the LAN.
  [[nodiscard]] std::vector<Ipv6Prefix> list_lan_prefixes(const Ipv6Prefix& own_prefix) const;
  /// Returns those of them whose router does not answer.
  [[nodiscard]] std::vector<Ipv6Prefix> list_failed_prefixes(const Ipv6Prefix& own_prefix) const;
  /// Appends the routes of kLanRouterTable, and returns whether there are any.
  bool append_lan_routes(const Ipv6Prefix& own_prefix, std::vector<IpRoute>& routes) const;

 private:
  struct Entry {
    IpRoute route;
    Instant expiry;
    /// The consecutive neighbor solicitations to a router on the LAN.
    int unanswered_count = 0;
  };
  using EntryMap = std::map<Ipv6Prefix, Entry>;

  struct Solicitation {
    int sent_count = 0;
    Instant next_time{};
    /// On an uplink without an advertisement, the solicitation intervals that have yet to end.
    int awaited_interval_count = 0;
    Instant interval_end{};
    bool is_answered = false;
  };

  void record_known_uplinks();
  void forget_absent_uplinks();
  void probe_lan_routers();
  void record_answer(const Datagram& datagram);
  void apply_advertisement(Instant now, const Datagram& datagram);
  /// A `lifetime` of zero removes the entry.
  void set_entry(Instant now, EntryMap& entries, const Ipv6Prefix& prefix, const IpRoute& route,
                 Duration lifetime);

  IcmpSocket socket_;
  IcmpSocket neighbor_socket_;
  Instant next_probe_{};
  SubnetMap uplinks_;
  /// Those that need no wait when they return with these subnets, as after a loss of the carrier.
  SubnetMap known_uplinks_;
  InterfaceIndex lan_index_ = 0;
  std::map<InterfaceIndex, Solicitation> solicitations_;
  EntryMap site_prefixes_;
  EntryMap lan_routers_;
  bool has_changed_ = false;
};

}  // namespace vento
