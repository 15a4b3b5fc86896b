#include "config/command_line.hpp"

#include <fmt/format.h>
#include <getopt.h>
#include <strings.h>

namespace vento {
namespace {

constexpr std::string_view kPositionalName = "interfaces";
/// What getopt_long returns for a positional argument, if its option string starts with '-'.
constexpr int kPositionalCode = 1;

/// The flags that are not settings.
constexpr auto kCommandOptions = std::to_array<Option>({
    {"help", Option::Kind::kSwitch, "", "Print this help message and exit"},
    {"version", Option::Kind::kSwitch, "", "Display program version information and exit"},
    {"config", Option::Kind::kScalar, "FILE", "TOML file whose keys are the names of the flags below"},
    {"check-config", Option::Kind::kSwitch, "", "Validate the configuration and exit"},
    {"check-reload", Option::Kind::kSwitch, "",
     "Like --check-config, and fail if the running daemon needs a restart for it"},
});

std::vector<Option> list_flags() {
  std::vector<Option> flags(kCommandOptions.begin(), kCommandOptions.end());
  for (const Option& setting : get_options()) {
    if (setting.name != kPositionalName) flags.push_back(setting);
  }
  return flags;
}

std::string format_help_line(std::string_view prefix, const Option& entry, std::string_view suffix = "") {
  return fmt::format("  {:31} {}\n", fmt::format("{}{} {}{}", prefix, entry.name, entry.value_name, suffix),
                     entry.help);
}

std::string format_help() {
  std::string text =
      "Hierarchical mesh addressing and routing daemon\nUsage: ventod [OPTIONS] "
      "[interfaces...]\n\nPositionals:\n";
  text += format_help_line("", *std::ranges::find(get_options(), kPositionalName, &Option::name), " ...");
  text += "\nOptions:\n";
  for (const Option& flag : list_flags())
    text += format_help_line(flag.name == "help" ? "-h,--" : "--", flag);
  return text + "\n";
}

/// Returns "true" or "false". `value` is the text after `--NAME=`, or null.
const char* parse_switch(const Option& flag, const char* value) {
  if (value == nullptr || *value == '\0') return "true";
  const auto is_value = [value](const char* word) { return strcasecmp(value, word) == 0; };
  if (std::ranges::any_of(std::array{"true", "1", "yes", "on", "enable", "t", "y"}, is_value)) return "true";
  if (std::ranges::any_of(std::array{"false", "0", "no", "off", "disable", "f", "n"}, is_value))
    return "false";
  throw ConfigError(fmt::format("--{}: expected true or false, got '{}'", flag.name, value));
}

void store_value(const Option& flag, const char* value, OptionValues& values) {
  if (flag.kind == Option::Kind::kSwitch) {
    values = {parse_switch(flag, value)};
    return;
  }
  if (flag.kind == Option::Kind::kScalar && !values.empty())
    throw ConfigError(fmt::format("--{}: set twice", flag.name));
  values.emplace_back(value);
}

std::map<std::string_view, OptionValues> read_arguments(std::span<const char* const> arguments) {
  const std::vector<Option> flags = list_flags();
  std::vector<option> long_options(flags.size() + 1);
  for (std::size_t index = 0; index < flags.size(); ++index) {
    // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): each name is a string literal.
    long_options[index].name = flags[index].name.data();
    long_options[index].has_arg =
        flags[index].kind == Option::Kind::kSwitch ? optional_argument : required_argument;
  }
  std::map<std::string_view, OptionValues> values_by_option;
  const int argument_count = static_cast<int>(arguments.size());
  // An index of 0 resets the parser. With the leading '-', it does not reorder `arguments`.
  for (optind = 0;;) {
    const int argument_index = std::max(optind, 1);
    int flag_index = 0;
    const int code = getopt_long(argument_count, const_cast<char* const*>(arguments.data()), "-:h",
                                 long_options.data(), &flag_index);
    if (code == -1) break;
    const std::string_view argument = arguments[argument_index];
    const Option& flag = flags[flag_index];
    if (code == kPositionalCode) {
      values_by_option[kPositionalName].emplace_back(argument);
    } else if (code == 'h') {
      values_by_option["help"] = {"true"};
    } else if (code == ':') {
      throw ConfigError(fmt::format("{}: the value is missing", argument));
    } else if (code == '?' || !argument.substr(2).starts_with(flag.name)) {
      // getopt_long accepts an abbreviation, whose meaning a new flag could change.
      throw ConfigError(fmt::format("{}: unknown flag; 'ventod --help' lists the flags", argument));
    } else {
      store_value(flag, optarg, values_by_option[flag.name]);
    }
  }
  for (; optind < argument_count; ++optind) values_by_option[kPositionalName].emplace_back(arguments[optind]);
  return values_by_option;
}

}  // namespace

CommandLine parse_command_line(std::span<const char* const> arguments, const std::string& version) {
  CommandLine command_line{.values_by_option = read_arguments(arguments)};
  const auto take_value = [&command_line](std::string_view name) {
    const auto entry = command_line.values_by_option.extract(name);
    return entry ? entry.mapped().front() : std::string();
  };
  if (take_value("help") == "true") command_line.message = format_help();
  if (take_value("version") == "true") command_line.message = "ventod " + version + "\n";
  command_line.config_path = take_value("config");
  command_line.only_checks_config = take_value("check-config") == "true";
  command_line.only_checks_reload = take_value("check-reload") == "true";
  return command_line;
}

}  // namespace vento
