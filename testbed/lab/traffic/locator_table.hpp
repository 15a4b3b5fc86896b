// The locators that the nodes hold now, according to the kernel's address events.
#pragma once

#include <map>
#include <vector>

#include "address/ipv6.hpp"

namespace vento::lab {

class LocatorTable {
 public:
  /// A node is still a mover for this long after its old locator is gone, which covers the retirement.
  static constexpr double kMoverTailS = 1;

  void update_address(std::int64_t node, const Ipv6Address& address, bool is_present, bool is_preferred,
                      double now_s);
  /// For a node of another shard, of which only the preferred locator is known.
  void set_remote_locator(std::int64_t node, const Ipv6Address& address);
  void set_stable_address(std::int64_t node, const Ipv6Address& address) {
    nodes_[node].stable_address = address;
  }

  /// Returns the one that `node` had last, because its correspondents keep using it.
  [[nodiscard]] std::optional<Ipv6Address> get_stable_address(std::int64_t node) const;
  /// Returns the preferred locator first.
  [[nodiscard]] std::vector<Ipv6Address> get_locators(std::int64_t node) const;
  /// Returns the oldest locator that is not deprecated, or else the oldest one.
  [[nodiscard]] std::optional<Ipv6Address> get_preferred_locator(std::int64_t node) const;
  /// Returns for how long `node` has held some locator without interruption.
  [[nodiscard]] double get_addressed_duration(std::int64_t node, double now_s) const;
  /// Returns them in ascending order.
  [[nodiscard]] std::vector<std::int64_t> get_movers(double now_s) const;

 private:
  struct Entry {
    Ipv6Address address;
    bool is_preferred;
  };

  struct Node {
    /// Oldest first.
    std::vector<Entry> entries;
    std::optional<Ipv6Address> stable_address;
    double addressed_since_s = 0;
    std::optional<double> move_ended_s;
  };

  std::map<std::int64_t, Node> nodes_;
};

}  // namespace vento::lab
