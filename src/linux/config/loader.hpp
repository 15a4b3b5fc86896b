// Builds a validated Config from the file, the flags and the key file.
#pragma once

#include "config/command_line.hpp"

namespace vento {

/// Throws ConfigError.
Config load_config(const CommandLine& command_line);
/// Describes the settings that are valid but probably mistakes.
std::vector<std::string> list_config_warnings(const Config& config);
/// By the name of the option.
using RestartSettings = std::map<std::string, std::string>;
/// Returns the values of the settings that only a restart can change.
RestartSettings list_restart_settings(const Config& config);
/// Throws ConfigError if `next` changes a setting that needs a restart.
void check_reloadable(const RestartSettings& current, const Config& next);

}  // namespace vento
