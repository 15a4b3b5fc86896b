// The routes and addresses of one machine. They outlive the daemon, and every change is recorded.
#pragma once

#include "address/kernel_state.hpp"
#include "sim/recorder.hpp"

namespace vento::sim {

class ModelKernel {
 public:
  ModelKernel(NodeIndex node, const Recorder& recorder) : node_(node), recorder_(recorder) {}

  void replace_route(const KernelRoute& route);
  void remove_route(const Ipv6Prefix& prefix);
  /// Returns the interface of the longest matching route, or 0 if `destination` is unreachable.
  [[nodiscard]] InterfaceIndex find_output_interface(const Ipv6Address& destination) const;
  /// Returns that of the hop-by-hop default route, or 0.
  [[nodiscard]] InterfaceIndex find_default_interface() const;
  /// Ordered by prefix.
  [[nodiscard]] const std::vector<KernelRoute>& get_routes() const { return routes_; }

  /// Replaces all addresses, adding before removing. A locator whose deadline has passed is not installed.
  void set_locators(Instant now, std::vector<Locator> locators);
  void expire_locators(Instant now) { set_locators(now, locators_); }
  /// A kernel stores no group IDs; the model keeps those of the running daemon only to record changes.
  void clear_group_ids();
  [[nodiscard]] Instant get_next_expiry() const;
  [[nodiscard]] bool has_address(const Ipv6Address& address) const;
  /// Preferred first.
  [[nodiscard]] const std::vector<Locator>& get_locators() const { return locators_; }

  /// Models a power loss. It records nothing, because the `power_off` entry implies it.
  void clear_state();

 private:
  NodeIndex node_;
  const Recorder& recorder_;
  std::vector<KernelRoute> routes_;
  std::vector<Locator> locators_;
};

}  // namespace vento::sim
