// IP settings and interface counters in /proc. Every function throws std::system_error.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace vento {

/// Reads net.ipv6.conf.`interface_name`.`setting`.
int read_ipv6_setting(const std::string& interface_name, const std::string& setting);
void write_ipv6_setting(const std::string& interface_name, const std::string& setting, int value);
/// The same for net.ipv4.conf.
int read_ipv4_setting(const std::string& interface_name, const std::string& setting);
void write_ipv4_setting(const std::string& interface_name, const std::string& setting, int value);

/// Returns the transmitted packets by interface name. Unlike a netlink dump, it takes no host-wide lock.
std::map<std::string, std::uint64_t> read_transmit_counters();
/// Returns the number of IPv6 UDP sockets that are bound to `port`.
int count_udp_sockets(std::uint16_t port);

}  // namespace vento
