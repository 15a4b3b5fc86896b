// The one table from which both the flags and the TOML keys derive.
#pragma once

#include "config/config.hpp"

namespace vento {

using OptionValues = std::vector<std::string>;

struct Option {
  enum class Kind : std::uint8_t { kSwitch, kScalar, kList };

  std::string_view name;
  Kind kind;
  std::string_view value_name;
  std::string_view help;
  /// Throws ConfigError. There is exactly one value unless `kind` is kList.
  void (*apply_values)(Config& config, const OptionValues& values);
};

std::span<const Option> get_options();
/// Parses the values of `announce`. Throws ConfigError.
std::vector<Ipv6Prefix> parse_announced_prefixes(const OptionValues& values);

}  // namespace vento
