// The daemon's settings. Every flag is also a key of the TOML file, and flags take precedence.
#pragma once

#include <stdexcept>

#include "address/announcement.hpp"
#include "link/link_types.hpp"
#include "topology/location.hpp"

namespace vento {

inline constexpr std::string_view kDefaultSocketPath = "/run/vento/ventod.sock";

/// The message names the field and the cause.
class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

enum class LogFormat : std::uint8_t { kText, kJson };

struct InterfaceSetting {
  std::string glob;
  std::uint32_t value = 0;

  bool operator==(const InterfaceSetting&) const = default;
};

/// Returns the value of the first setting that matches `interface_name`, or 0.
std::uint32_t find_interface_setting(const std::vector<InterfaceSetting>& settings,
                                     const std::string& interface_name);

struct Config {
  std::vector<std::string> interface_globs;
  std::string key_file;
  bool is_open = false;
  /// The content of `key_file`.
  std::vector<MeshKey> mesh_keys;
  std::vector<PublicKey> authorities;
  std::string certificate_file;
  /// The content of `certificate_file`. Its signature is not checked.
  std::optional<Statement> certificate;
  std::string state_directory = "/var/lib/vento";
  std::string socket_path{kDefaultSocketPath};
  GroupSizes group_sizes = kDefaultGroupSizes;
  std::chrono::seconds lease_duration = 300s;
  std::vector<InterfaceSetting> interface_rates_kbit;
  std::vector<InterfaceSetting> interface_costs;
  /// In these two, IPv4 values lie in kIpv4Space.
  std::vector<Ipv6Prefix> announced_prefixes;
  std::vector<Ipv6Address> health_check_addresses;
  bool is_masquerading = true;
  GatewayPolicy gateway_policy;
  std::vector<GatewayId> denied_client_ids;
  /// 0 sets no limit.
  std::uint32_t max_client_count = 0;
  bool has_stable_address = true;
  std::string lan_interface;
  /// A prefix inside ::/64 is relative to the stable /64.
  std::vector<Ipv6Prefix> exposed_prefixes;
  /// Empty for the system's host name.
  std::string host_name;
  std::optional<Location> location;
  LogFormat log_format = LogFormat::kText;

  [[nodiscard]] bool is_ipv4_gateway() const;
  [[nodiscard]] bool forwards_ipv4() const { return is_ipv4_gateway() || !lan_interface.empty(); }
  bool operator==(const Config&) const = default;
};

}  // namespace vento
