#include "config/config.hpp"

#include <fnmatch.h>

#include "os/special_prefixes.hpp"

namespace vento {

std::uint32_t find_interface_setting(const std::vector<InterfaceSetting>& settings,
                                     const std::string& interface_name) {
  for (const auto& [glob, value] : settings) {
    if (fnmatch(glob.c_str(), interface_name.c_str(), 0) == 0) return value;
  }
  return 0;
}

bool Config::is_ipv4_gateway() const { return std::ranges::count(announced_prefixes, kIpv4Space) != 0; }

}  // namespace vento
