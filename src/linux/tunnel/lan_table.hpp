// The addresses and router advertisements of the LAN interface, and the withdrawal of former advertisements.
//
// Hosts use a prefix for 30 minutes, whatever happens to the daemon, its key or its configuration. The
// prefixes that they may hold are therefore stored in a file, as lines of an interface name and an address.
#pragma once

#include <map>

#include "tunnel/devices.hpp"
#include "tunnel/router_advertiser.hpp"

namespace vento {

class LanTable {
 public:
  LanTable(EventLoop& event_loop, NetlinkClient& client, const std::string& state_directory);

  /// Records that the hosts on `interface_name` may hold the /64 of `address`. Call set_lan after it.
  void add_prefix(const std::string& interface_name, const Ipv6Address& address);
  /// Puts `address` on `interface_name`, which may be empty, advertises its /64, and withdraws all other
  /// advertisements. Without `address`, those on `interface_name` pause. Call it again after a link change.
  void set_lan(Instant now, std::string interface_name, std::optional<Ipv6Address> address);
  /// Sets the prefixes of the other routers on the LAN. This node withdraws only `failed_prefixes` of them,
  /// even if another was its own, as that of a clone.
  void set_router_prefixes(const std::vector<Ipv6Prefix>& prefixes, std::vector<Ipv6Prefix> failed_prefixes);
  void poll(Instant now);
  /// Merges a file that another program has replaced, and repeats a failed write. Call it before the exit.
  void reconcile_file();

  [[nodiscard]] Instant get_next_deadline() const;
  /// Returns 0 unless a prefix is advertised.
  [[nodiscard]] InterfaceIndex get_lan_index() const { return lan_index_; }
  [[nodiscard]] bool has_prefixes() const { return !expiries_.empty(); }
  /// Says why an existing interface gets no address or advertisements.
  [[nodiscard]] const std::string& get_error() const { return error_; }
  /// Returns the failure of a write of the file once.
  std::string take_file_error() { return std::exchange(file_error_, {}); }

 private:
  void update_interfaces(Instant now);
  /// `address` has no value on a former LAN interface. Throws std::system_error.
  void start_advertiser(const LinkEntry& link, const std::optional<Ipv6Address>& address,
                        std::vector<Ipv6Prefix> former_prefixes);
  /// Adds the prefixes of the file and returns true, if its content differs from `file_text_`.
  bool load_prefixes();
  void save_prefixes();

  EventLoop& event_loop_;
  NetlinkClient& client_;
  const std::string path_;
  /// The content of the last write, even if it failed.
  std::string saved_text_;
  /// The content of the last successful read or write.
  std::string file_text_;
  Instant next_file_check_{};
  std::string interface_name_;
  std::optional<Ipv6Address> address_;
  InterfaceIndex lan_index_ = 0;
  /// Until when the hosts of an interface may hold a prefix. kNever while it is advertised.
  std::map<std::pair<std::string, Ipv6Prefix>, Instant> expiries_;
  std::map<InterfaceIndex, RouterAdvertiser> advertisers_;
  std::vector<Ipv6Prefix> router_prefixes_;
  std::vector<Ipv6Prefix> failed_prefixes_;
  Instant update_at_ = kNever;
  std::string error_;
  std::string file_error_;
};

}  // namespace vento
