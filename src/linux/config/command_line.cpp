#include "config/command_line.hpp"

#include <CLI/CLI.hpp>

namespace vento {

CommandLine parse_command_line(std::span<const char* const> arguments, const std::string& version) {
  CommandLine command_line;
  CLI::App parser("Hierarchical mesh addressing and routing daemon", "ventod");
  parser.get_formatter()->column_width(34);
  parser.set_version_flag("--version", "ventod " + version);
  parser
      .add_option("--config", command_line.config_path,
                  "TOML file whose keys are the names of the flags below")
      ->type_name("FILE");
  parser.add_flag("--check-config", command_line.only_checks_config, "Validate the configuration and exit");
  parser.add_flag("--check-reload", command_line.only_checks_reload,
                  "Like --check-config, and fail if the running daemon needs a restart for it");
  for (const Option& option : get_options()) {
    const auto store_values = [&command_line, &option](const OptionValues& values) {
      command_line.values_by_option[option.name] = values;
      return true;
    };
    const std::string name = (option.name == "interfaces" ? "" : "--") + std::string(option.name);
    if (option.kind == Option::Kind::kSwitch) {
      // The count is negative for --NAME=false.
      parser.add_flag_function(
          name, [store_values](std::int64_t count) { store_values({count > 0 ? "true" : "false"}); },
          std::string(option.help));
      continue;
    }
    CLI::Option* flag = parser.add_option(name, CLI::callback_t(store_values), std::string(option.help));
    flag->type_name(std::string(option.value_name));
    if (option.kind == Option::Kind::kList) flag->take_all();
    if (flag->get_positional()) flag->expected(1, -1)->allow_extra_args();
  }
  try {
    parser.parse(static_cast<int>(arguments.size()), arguments.data());
  } catch (const CLI::CallForHelp&) {
    command_line.message = parser.help();
  } catch (const CLI::CallForVersion& request) {
    command_line.message = std::string(request.what()) + "\n";
  } catch (const CLI::ParseError& error) {
    throw ConfigError(error.what());
  }
  return command_line;
}

}  // namespace vento
