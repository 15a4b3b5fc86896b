// The arguments of ventod. They are kept unapplied, so that a reload can lay them over a new file.
#pragma once

#include <map>

#include "config/options.hpp"

namespace vento {

struct CommandLine {
  /// If not empty, the program prints this help or version text and exits.
  std::string message;
  bool only_checks_config = false;
  bool only_checks_reload = false;
  std::string config_path;
  std::map<std::string_view, OptionValues> values_by_option;
};

/// Throws ConfigError. `arguments` starts with the program name.
CommandLine parse_command_line(std::span<const char* const> arguments, const std::string& version);

}  // namespace vento
