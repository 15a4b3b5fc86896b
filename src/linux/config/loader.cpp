#include "config/loader.hpp"

#include <fmt/format.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <toml++/toml.h>

#include <algorithm>
#include <set>

#include "config/key_text.hpp"
#include "config/mesh_key.hpp"
#include "config/text.hpp"
#include "os/files.hpp"
#include "os/special_prefixes.hpp"

namespace vento {
namespace {

constexpr std::size_t kMaxFileSize = 64 << 10;
/// The TOML parser bounds the nesting of values but not that of dotted keys, and recurses once per level.
constexpr std::ptrdiff_t kMaxDotCount = 4096;

std::string read_input_file(std::string_view field, const std::string& path) {
  try {
    return read_file(path, kMaxFileSize);
  } catch (const std::system_error& error) {
    throw ConfigError(fmt::format("{}: {}", field, error.what()));
  }
}

/// No element can contain a space, so spaces separate elements as commas do. UCI options are written that
/// way.
OptionValues split_list(const OptionValues& values) {
  OptionValues elements;
  for (const std::string& value : values) {
    for (const std::string_view part : split_and_trim(value, ',')) {
      for (const std::string_view word : split_and_trim(part, ' ')) {
        if (!word.empty() || part.empty()) elements.emplace_back(word);
      }
    }
  }
  return elements;
}

void apply_option(Config& config, const Option& option, OptionValues values, const std::string& field) {
  try {
    if (option.kind == Option::Kind::kList) values = split_list(values);
    for (const std::string& value : values) {
      if (value.empty() || value.find('\0') != std::string::npos)
        throw ConfigError("a value is empty or contains NUL");
    }
    option.apply_values(config, values);
  } catch (const ConfigError& error) {
    throw ConfigError(fmt::format("{}: {}", field, error.what()));
  }
}

std::string format_scalar(const toml::node& node, const std::string& field) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return std::to_string(integer->get());
  if (const auto* boolean = node.as_boolean()) return boolean->get() ? "true" : "false";
  throw ConfigError(field + ": expected a string, an integer or a boolean");
}

void apply_file(Config& config, const std::string& path) {
  const std::string text = read_input_file("config", path);
  if (std::count(text.begin(), text.end(), '.') > kMaxDotCount) {
    throw ConfigError(fmt::format("{}: more than {} dots", path, kMaxDotCount));
  }
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw ConfigError(fmt::format("{}:{}: {}", path, error.source().begin.line, error.description()));
  }
  const auto options = get_options();
  std::set<std::string> seen_names;
  for (const auto& [key, node] : table) {
    const std::string field = fmt::format("{}:{}: {}", path, key.source().begin.line, key.str());
    std::string name(key.str());
    std::replace(name.begin(), name.end(), '_', '-');
    const auto option =
        std::find_if(options.begin(), options.end(), [&](const Option& entry) { return entry.name == name; });
    if (option == options.end()) throw ConfigError(field + ": unknown key; 'ventod --help' lists the keys");
    if (!seen_names.insert(name).second) throw ConfigError(field + ": set twice");
    OptionValues values;
    if (node.is_array() && option->kind == Option::Kind::kList) {
      for (const toml::node& element : *node.as_array()) values.push_back(format_scalar(element, field));
    } else {
      values.push_back(format_scalar(node, field));
    }
    apply_option(config, *option, values, field);
  }
}

void check_consistency(const Config& config) {
  if (!config.certificate_file.empty() && config.authorities.empty())
    throw ConfigError("certificate-file: needs authorities, which 'ventoctl authority public' prints");
  if (!config.authorities.empty() && config.is_open)
    throw ConfigError("open: cannot be combined with authorities");
  if (config.key_file.empty() && !config.is_open && config.authorities.empty()) {
    throw ConfigError(
        "key-file: a mesh key is required. Run 'ventoctl keygen > mesh.key' and pass --key-file mesh.key, or "
        "pass --open for a mesh without authentication");
  }
  if (!config.key_file.empty() && config.is_open) throw ConfigError("open: cannot be combined with key-file");
  if (config.interface_globs.empty()) throw ConfigError("interfaces: at least one name or glob is required");
  if (!config.lan_interface.empty() && !config.has_stable_address)
    throw ConfigError("lan-interface: cannot be combined with no-stable-address");
  for (const Ipv6Address& address : config.health_check_addresses) {
    const auto contains_address = [&](const Ipv6Prefix& prefix) {
      return covers_prefix(prefix, {address, 128});
    };
    if (std::none_of(config.announced_prefixes.begin(), config.announced_prefixes.end(), contains_address)) {
      throw ConfigError(
          fmt::format("health-check: {} is in no announced prefix", format_ip_address(address)));
    }
  }
}

}  // namespace

Config load_config(const CommandLine& command_line) {
  Config config;
  if (!command_line.config_path.empty()) apply_file(config, command_line.config_path);
  for (const Option& option : get_options()) {
    const auto entry = command_line.values_by_option.find(option.name);
    if (entry != command_line.values_by_option.end())
      apply_option(config, option, entry->second, std::string(option.name));
  }
  check_consistency(config);
  if (!config.certificate_file.empty()) {
    config.certificate = parse_certificate_file(read_input_file("certificate-file", config.certificate_file),
                                                config.certificate_file);
  }
  if (!config.key_file.empty())
    config.mesh_keys = parse_mesh_keys(read_input_file("key-file", config.key_file), config.key_file);
  return config;
}

std::vector<std::string> list_config_warnings(const Config& config) {
  std::vector<std::string> warnings;
  struct stat status {};
  if (stat(config.key_file.c_str(), &status) == 0 && (status.st_mode & S_IRWXO) != 0)
    warnings.push_back(
        fmt::format("key-file: all users can access {}; set its mode to 600", config.key_file));
  for (const std::string& glob : config.interface_globs) {
    if (config.lan_interface.empty() || fnmatch(glob.c_str(), config.lan_interface.c_str(), 0) != 0) continue;
    warnings.push_back(fmt::format("lan-interface: {} must not be a mesh interface, but matches '{}'",
                                   config.lan_interface, glob));
  }
  return warnings;
}

RestartSettings list_restart_settings(const Config& config) {
  return {{"open", fmt::to_string(config.is_open)},
          {"state-dir", config.state_directory},
          {"socket", config.socket_path},
          {"group-sizes", fmt::format("{}", fmt::join(config.group_sizes, ","))},
          {"lease-seconds", fmt::to_string(config.lease_duration / 1s)}};
}

void check_reloadable(const RestartSettings& current, const Config& next) {
  for (const auto& [name, value] : list_restart_settings(next)) {
    if (current.contains(name) && current.at(name) != value)
      throw ConfigError(fmt::format("{}: a change needs a restart", name));
  }
}

}  // namespace vento
