// ventoctl. It exits with 0 on success, 1 on a failure or a diagnosed fault, and 2 for bad arguments.
#include <fmt/format.h>
#include <sodium.h>

#include <CLI/CLI.hpp>

#include "commands.hpp"
#include "config/config.hpp"
#include "control/control_client.hpp"

namespace {

void add_membership_options(CLI::App& parser, vento::Invocation& invocation) {
  CLI::App& authority = *parser.get_subcommand("authority")->require_subcommand(1);
  authority.add_subcommand("keygen", "Print the private key of a new authority, which stays off the routers")
      ->callback([&invocation] { invocation.generates_authority = true; });
  authority.add_subcommand("public", "Print the public key of the authority in FILE")
      ->add_option("FILE", invocation.authority_key_path, "Private key of an authority")
      ->required();
  CLI::App& enroll = *parser.get_subcommand("enroll");
  CLI::App& revoke = *parser.get_subcommand("revoke");
  for (CLI::App* command : {&enroll, &revoke}) {
    command->add_option("--authority-key", invocation.authority_key_path, "Private key of an authority")
        ->type_name("FILE")
        ->required();
  }
  enroll
      .add_option("--announce", invocation.announced_prefixes,
                  "Allow the router to announce PREFIX, or 'default'")
      ->type_name("PREFIX")
      ->allow_extra_args(false)
      ->delimiter(',');
  enroll
      .add_option_function<std::string>(
          "PUBLIC_KEY", [&invocation](const std::string& key) { invocation.public_keys = {key}; },
          "The 'public key' in the router's status")
      ->required();
  revoke.add_option("PUBLIC_KEY", invocation.public_keys, "The public key or node ID of each router")
      ->required();
}

int run_program(int argument_count, char** arguments) {
  if (sodium_init() < 0) throw std::runtime_error("cannot initialize libsodium");
  vento::Invocation invocation{.socket_path = std::string(vento::kDefaultSocketPath)};
  CLI::App parser("Inspects a running ventod", "ventoctl");
  parser.set_version_flag("--version", "ventoctl " VENTO_VERSION);
  parser.add_option("--socket", invocation.socket_path, "Control socket of the daemon")
      ->type_name("PATH")
      ->capture_default_str();
  parser.add_flag("--json", invocation.prints_json, "Print JSON instead of text");
  parser.require_subcommand(0, 1)->fallthrough();
  for (const vento::Command& command : vento::get_commands())
    parser.add_subcommand(command.name, command.help);
  parser.get_subcommand("resolve")
      ->add_option("ADDRESS", invocation.address, "Stable address or name")
      ->required();
  parser.get_subcommand("trace")
      ->add_option("ADDRESS", invocation.address, "IPv6 destination or name")
      ->required();
  parser.get_subcommand("drain")->add_flag("--cancel", invocation.cancels_drain, "Accept clients again");
  add_membership_options(parser, invocation);
  CLI::App& topology = *parser.get_subcommand("topology");
  const auto add_file_option = [&](const char* name, std::string& path, const char* help) {
    return topology.add_option(name, path, help)->type_name("FILE")->check([](const std::string& value) {
      return std::string(value.empty() ? "expected a file name, got ''" : "");
    });
  };
  add_file_option("--input", invocation.input_path, "Read a saved collection instead of asking the daemon");
  add_file_option("--compare", invocation.baseline_path,
                  "Show what has gone or degraded since this saved collection");
  add_file_option("--html", invocation.html_path, "Write a page to FILE")
      ->excludes(
          topology.add_flag("--metrics", invocation.prints_metrics, "Print the Prometheus text format"));
  try {
    parser.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? 0 : 2;
  }
  for (const vento::Command& command : vento::get_commands()) {
    if (parser.got_subcommand(command.name)) return command.run_command(invocation) ? 0 : 1;
  }
  fmt::print(stderr, "{}", parser.help());
  return 2;
}

}  // namespace

int main(int argument_count, char** arguments) {
  try {
    return run_program(argument_count, arguments);
  } catch (const vento::Json::out_of_range& error) {
    fmt::print(stderr, "ventoctl: the reply of ventod is incomplete: {}{}\n", error.what(),
               vento::kOlderDaemonHint);
    return 1;
  } catch (const std::invalid_argument& error) {
    fmt::print(stderr, "ventoctl: {}\n", error.what());
    return 2;
  } catch (const std::exception& error) {
    fmt::print(stderr, "ventoctl: {}\n", error.what());
    return 1;
  }
}
