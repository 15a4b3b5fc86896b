#include "config/options.hpp"

#include <fmt/format.h>
#include <strings.h>

#include <charconv>

#include "address/announcement.hpp"
#include "config/key_text.hpp"
#include "config/text.hpp"
#include "names/host_name.hpp"
#include "os/special_prefixes.hpp"
#include "trust/trust_store.hpp"

namespace vento {
namespace {

constexpr std::size_t kMaxSocketPathSize = 107;
constexpr std::size_t kMaxInterfaceNameSize = 15;
/// The rules of both lists must fit the one netlink transaction that replaces the edge firewall.
constexpr std::size_t kMaxExposeCount = 1024;
constexpr std::size_t kMaxAnnounceCount = 256;

void check_value_count(const OptionValues& values, std::size_t max_count) {
  if (values.size() > max_count)
    throw ConfigError(fmt::format("expected at most {} values, got {}", max_count, values.size()));
}

std::uint32_t parse_integer(const std::string& text, std::uint32_t minimum, std::uint32_t maximum) {
  std::uint32_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || *end != '\0' || value < minimum || value > maximum) {
    throw ConfigError(fmt::format("expected an integer from {} to {}, got '{}'", minimum, maximum, text));
  }
  return value;
}

/// Returns a decimal number of degrees in the units of a Location, counted from `-limit`.
std::optional<std::uint32_t> parse_degrees(std::string_view text, std::uint32_t limit) {
  const bool is_negative = text.starts_with('-');
  if (is_negative || text.starts_with('+')) text.remove_prefix(1);
  const char* const end = std::to_address(text.end());
  std::uint32_t degrees = 0;
  auto [cursor, error] = std::from_chars(std::to_address(text.begin()), end, degrees);
  if (error != std::errc() || degrees > limit) return std::nullopt;
  std::uint32_t unit = Location::kUnitsPerDegree;
  std::uint32_t value = degrees * unit;
  if (cursor != end && *cursor == '.') {
    for (++cursor; cursor != end && *cursor >= '0' && *cursor <= '9'; ++cursor)
      value += (*cursor - '0') * (unit /= 10);
  }
  const std::uint32_t origin = limit * Location::kUnitsPerDegree;
  if (cursor != end || value > origin) return std::nullopt;
  return is_negative ? origin - value : origin + value;
}

Location parse_location(std::string_view text) {
  const std::vector<std::string_view> parts = split_and_trim(text, ',');
  const auto latitude = parse_degrees(parts[0], 90);
  const auto longitude = parts.size() == 2 ? parse_degrees(parts[1], 180) : std::nullopt;
  if (!latitude || !longitude) {
    throw ConfigError(
        fmt::format("expected a latitude from -90 to 90 and a longitude from -180 to 180, such as "
                    "'45.4642,9.19', got '{}'",
                    text));
  }
  return {*latitude, *longitude};
}

/// Returns true for `second`.
bool parse_choice(const std::string& text, std::string_view first, std::string_view second) {
  if (text != first && text != second)
    throw ConfigError(fmt::format("expected {} or {}, got '{}'", first, second, text));
  return text == second;
}

Ipv6Address parse_probe_address(const std::string& text) {
  const bool is_dotted = text.find(':') == std::string::npos && text.find('.') != std::string::npos;
  const auto address = parse_address(is_dotted ? "::ffff:" + text : text);
  if (!address || !is_external_prefix({*address, 128})) {
    throw ConfigError(
        fmt::format("expected an IPv4 address, or a global IPv6 address outside the mesh, got '{}'", text));
  }
  return *address;
}

Ipv6Prefix parse_prefix(const std::string& text) {
  if (text == "default") return kDefaultPrefix;
  const std::size_t slash = text.find('/');
  const auto address = parse_address(text.substr(0, slash));
  if (!address || slash == std::string::npos) {
    throw ConfigError(
        fmt::format("expected 'default' or an IPv6 prefix such as 2001:db8::/48, got '{}'", text));
  }
  const Ipv6Prefix prefix{*address, static_cast<std::uint8_t>(parse_integer(text.substr(slash + 1), 0, 128))};
  if (prefix != make_prefix(prefix.address, prefix.length))
    throw ConfigError(fmt::format("'{}' has address bits set beyond its length", text));
  return prefix;
}

Ipv6Prefix parse_exposed_prefix(const std::string& text) {
  const auto address = parse_address(text.substr(0, text.find('/')));
  if (!address) {
    throw ConfigError(fmt::format(
        "expected an interface identifier such as ::5, an IPv6 address or an IPv6 prefix, got '{}'", text));
  }
  return text.find('/') == std::string::npos ? Ipv6Prefix{*address, 128} : parse_prefix(text);
}

GatewayId parse_gateway_id(const std::string& text) {
  const auto address = parse_address(text);
  if (!address || !kStableSpace.contains({*address, 128}))
    throw ConfigError(fmt::format("expected the stable address of a router, got '{}'", text));
  return boost::endian::load_big_u56(&address->at(1));
}

Ipv6Prefix parse_announced_prefix(const std::string& text) {
  if (text == "0.0.0.0/0") return kIpv4Space;
  const Ipv6Prefix prefix = parse_prefix(text);
  if (is_ipv4_prefix(prefix)) throw ConfigError(fmt::format("'{}' is an IPv4-mapped prefix", text));
  if (!is_external_prefix(prefix)) {
    throw ConfigError(
        fmt::format("'{}' is inside the locator ({}), stable ({}), link-local or multicast space", text,
                    format_prefix(kLocatorSpace), format_prefix(kStableSpace)));
  }
  if (is_too_short_to_announce(prefix)) {
    throw ConfigError(fmt::format("'{}' is shorter than /{} and would override other uplinks; use 'default'",
                                  text, kMinAnnouncedLength));
  }
  return prefix;
}

std::string parse_interface_name(const std::string& text) {
  if (text.find_first_of(" \t\r\n") != std::string::npos)
    throw ConfigError(fmt::format("'{}' contains white space, which no interface name can", text));
  // Text that is copied from a web page can have these, and the name would then match no interface.
  for (const char* character : {"\u00a0", "\u200b", "\u200e", "\ufeff"}) {
    if (text.find(character) != std::string::npos)
      throw ConfigError(fmt::format("'{}' contains a no-break space or an invisible character", text));
  }
  return text;
}

template <std::uint32_t kMaximum>
InterfaceSetting parse_interface_setting(const std::string& text) {
  const std::size_t separator = text.rfind('=');
  if (separator == std::string::npos || separator == 0)
    throw ConfigError(fmt::format("expected GLOB=NUMBER, got '{}'", text));
  return {parse_interface_name(text.substr(0, separator)),
          parse_integer(text.substr(separator + 1), 1, kMaximum)};
}

GroupSizes parse_group_sizes(const OptionValues& values) {
  if (values.empty()) return kDefaultGroupSizes;
  GroupSizes sizes{};
  if (values.size() > sizes.size()) {
    throw ConfigError(fmt::format("expected 1 to {} sizes, got {}", sizes.size(), values.size()));
  }
  sizes.fill(1);
  for (std::size_t index = 0; index < values.size(); ++index)
    sizes[index] = parse_integer(values[index], 1, 256);
  return sizes;
}

template <auto kParseElement>
auto parse_list(const OptionValues& values) {
  std::vector<decltype(kParseElement({}))> elements;
  for (const std::string& value : values) elements.push_back(kParseElement(value));
  return elements;
}

template <auto kField, auto kParseElement>
void apply_list(Config& config, const OptionValues& values) {
  config.*kField = parse_list<kParseElement>(values);
}

using Kind = Option::Kind;

constexpr auto kOptions = std::to_array<Option>({
    {"interfaces", Kind::kList, "GLOB", "Mesh interfaces, as names or globs. They may appear later",
     apply_list<&Config::interface_globs, parse_interface_name>},
    {"key-file", Kind::kScalar, "FILE", "Mesh keys from 'ventoctl keygen', one per line. The first signs",
     [](Config& config, const OptionValues& values) { config.key_file = values[0]; }},
    {"authorities", Kind::kList, "KEY", "Public keys of the authorities whose certificates this node accepts",
     [](Config& config, const OptionValues& values) {
       check_value_count(values, kMaxAuthorityCount);
       config.authorities = parse_list<parse_public_key>(values);
     }},
    {"certificate-file", Kind::kScalar, "FILE", "This node's certificate, from 'ventoctl enroll'",
     [](Config& config, const OptionValues& values) { config.certificate_file = values[0]; }},
    {"open", Kind::kSwitch, "", "Run without a mesh key: anyone on a link can join and change routes",
     [](Config& config, const OptionValues& values) {
       config.is_open = parse_choice(values[0], "false", "true");
     }},
    {"state-dir", Kind::kScalar, "DIR", "Directory of the state file (default /var/lib/vento)",
     [](Config& config, const OptionValues& values) { config.state_directory = values[0]; }},
    {"socket", Kind::kScalar, "PATH", "Control socket (default /run/vento/ventod.sock)",
     [](Config& config, const OptionValues& values) {
       if (values[0].size() > kMaxSocketPathSize) {
         throw ConfigError(fmt::format("'{}' exceeds {} bytes", values[0], kMaxSocketPathSize));
       }
       config.socket_path = values[0];
     }},
    {"group-sizes", Kind::kList, "N,...",
     "Children per group, level 1 first; equal on all nodes (default 64,32,32,32,32,32)",
     [](Config& config, const OptionValues& values) { config.group_sizes = parse_group_sizes(values); }},
    {"lease-seconds", Kind::kScalar, "N",
     "Lifetime of a locator without renewal; equal on all nodes (default 300)",
     [](Config& config, const OptionValues& values) {
       config.lease_duration = std::chrono::seconds(parse_integer(values[0], 5, 86'400));
     }},
    {"interface-rate", Kind::kList, "GLOB=KBIT",
     "Link rate in kbit/s. Control traffic takes at most 20% of it",
     apply_list<&Config::interface_rates_kbit, parse_interface_setting<100'000'000>>},
    {"interface-cost", Kind::kList, "GLOB=COST", "Fixed link cost. A clean link of 8 Mbit/s has 16",
     apply_list<&Config::interface_costs, parse_interface_setting<65'535>>},
    {"announce", Kind::kList, "PREFIX",
     "Be a gateway to PREFIX, or to 'default', while its health check passes",
     [](Config& config, const OptionValues& values) {
       check_value_count(values, kMaxAnnounceCount);
       config.announced_prefixes = parse_announced_prefixes(values);
     }},
    {"health-check", Kind::kList, "ADDRESS",
     "Address in an announced prefix that must answer ICMP echo requests",
     apply_list<&Config::health_check_addresses, parse_probe_address>},
    {"no-masquerade", Kind::kSwitch, "", "Keep mesh source addresses, because the upstream routes them back",
     [](Config& config, const OptionValues& values) {
       config.is_masquerading = parse_choice(values[0], "true", "false");
     }},
    {"accept-prefixes", Kind::kList, "PREFIX", "Accept only 'default' or announcements inside PREFIX",
     [](Config& config, const OptionValues& values) {
       config.gateway_policy.prefixes = parse_list<parse_prefix>(values);
     }},
    {"accept-gateways", Kind::kList, "ADDRESS", "Accept only the gateways with these stable addresses",
     [](Config& config, const OptionValues& values) {
       config.gateway_policy.gateway_ids = parse_list<parse_gateway_id>(values);
     }},
    {"deny-clients", Kind::kList, "ADDRESS",
     "Give the routers with these stable addresses no access to the uplink",
     [](Config& config, const OptionValues& values) {
       check_value_count(values, kMaxExposeCount);
       config.denied_client_ids = parse_list<parse_gateway_id>(values);
     }},
    {"max-clients", Kind::kScalar, "N", "Refuse the sessions of further routers while N have traffic",
     [](Config& config, const OptionValues& values) {
       config.max_client_count = parse_integer(values[0], 1, 1'000'000);
     }},
    {"lan-interface", Kind::kScalar, "NAME", "Interface whose hosts get addresses in this node's stable /64",
     [](Config& config, const OptionValues& values) {
       if (values[0].size() > kMaxInterfaceNameSize)
         throw ConfigError(fmt::format("'{}' exceeds {} bytes", values[0], kMaxInterfaceNameSize));
       // The name becomes part of a path in /proc/sys, where "all" and "default" apply to other interfaces.
       constexpr std::array kReservedNames{"all", "default", ".", ".."};
       if (std::ranges::count(kReservedNames, values[0]) != 0 ||
           values[0].find_first_of("/:") != std::string::npos)
         throw ConfigError(fmt::format("'{}' is not a valid interface name", values[0]));
       config.lan_interface = parse_interface_name(values[0]);
     }},
    {"expose", Kind::kList, "HOST",
     "Let the mesh connect to HOST: ::5 or ::/64 in the stable /64, or any address or prefix",
     [](Config& config, const OptionValues& values) {
       check_value_count(values, kMaxExposeCount);
       config.exposed_prefixes = parse_list<parse_exposed_prefix>(values);
     }},
    {"host-name", Kind::kScalar, "NAME", "Name of this node in the mesh (default: the system's host name)",
     [](Config& config, const OptionValues& values) {
       config.host_name = make_host_name(values[0]);
       if (strcasecmp(config.host_name.c_str(), values[0].c_str()) != 0) {
         throw ConfigError(
             fmt::format("expected up to {} letters, digits and inner hyphens that do not end like a unique "
                         "name, got '{}'",
                         kMaxHostNameSize, values[0]));
       }
     }},
    {"location", Kind::kScalar, "LAT,LON", "Position in degrees, which every member of the mesh can read",
     [](Config& config, const OptionValues& values) { config.location = parse_location(values[0]); }},
    {"no-stable-address", Kind::kSwitch, "", "Route locators only, and create no tunnel devices",
     [](Config& config, const OptionValues& values) {
       config.has_stable_address = parse_choice(values[0], "true", "false");
     }},
    {"log-format", Kind::kScalar, "text|json", "Format of the log on standard error (default text)",
     [](Config& config, const OptionValues& values) {
       config.log_format = parse_choice(values[0], "text", "json") ? LogFormat::kJson : LogFormat::kText;
     }},
});

}  // namespace

std::vector<Ipv6Prefix> parse_announced_prefixes(const OptionValues& values) {
  std::vector<Ipv6Prefix> prefixes = parse_list<parse_announced_prefix>(values);
  if (std::ranges::count(values, "default") != 0) prefixes.push_back(kIpv4Space);
  return prefixes;
}

std::span<const Option> get_options() { return kOptions; }

}  // namespace vento
