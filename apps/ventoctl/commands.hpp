// The commands of ventoctl.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace vento {

struct Invocation {
  std::string socket_path;
  bool prints_json = false;
  bool cancels_drain = false;
  /// The argument of "resolve" and "trace".
  std::string address;
  /// The options of "topology".
  std::string html_path;
  std::string input_path;
  std::string baseline_path;
  bool prints_metrics = false;
  /// The arguments of "authority", "enroll" and "revoke". "authority keygen" has no path.
  std::string authority_key_path;
  std::vector<std::string> public_keys;
  std::vector<std::string> announced_prefixes;
  bool generates_authority = false;
};

struct Command {
  const char* name;
  const char* help;
  /// Prints the result and returns false if it shows a fault. Throws std::invalid_argument for a bad
  /// argument.
  bool (*run_command)(const Invocation& invocation);
};

std::span<const Command> get_commands();

}  // namespace vento
