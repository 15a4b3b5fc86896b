// IP settings and counters in /proc. Every function throws std::system_error.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

namespace vento {

/// Reads net.ipv6.conf.`interface_name`.`setting`.
int read_ipv6_setting(const std::string& interface_name, const std::string& setting);
void write_ipv6_setting(const std::string& interface_name, const std::string& setting, int value);
/// The same for net.ipv4.conf.
int read_ipv4_setting(const std::string& interface_name, const std::string& setting);
void write_ipv4_setting(const std::string& interface_name, const std::string& setting, int value);

struct InterfaceCounters {
  std::uint64_t received_byte_count = 0;
  std::uint64_t received_packet_count = 0;
  std::uint64_t transmitted_byte_count = 0;
  std::uint64_t transmitted_packet_count = 0;
};

/// Returns the counters by interface name. Unlike a netlink dump, it takes no host-wide lock.
std::map<std::string, InterfaceCounters> read_interface_counters();
/// Returns the IPv6 packets that the host has passed to the interface's queue. Some kernels count a forwarded
/// one twice.
std::uint64_t read_ipv6_output_count(const std::string& interface_name);
bool has_ipv6_output_count(const std::string& interface_name);
/// In clock ticks since the boot, summed over all processors.
struct ProcessorTimes {
  std::uint64_t busy = 0;
  std::uint64_t idle = 0;
};

ProcessorTimes read_processor_times();
/// Returns the local addresses, in the kernel's notation, of the IPv6 UDP servers on `port`.
std::multiset<std::string> list_udp_servers(std::uint16_t port);

}  // namespace vento
