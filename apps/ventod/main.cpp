// ventod. It exits with 0 after a requested stop, 1 after a run-time failure and 2 for a bad configuration.
#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>

#include "config/loader.hpp"
#include "control/control_client.hpp"
#include "daemon.hpp"

int main(int argument_count, char** arguments) {
  // A socket that took the number of a closed standard error would get the log.
  for (int descriptor = 0; descriptor <= STDERR_FILENO; ++descriptor) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", O_RDWR);
  }
  try {
    if (sodium_init() < 0) throw std::runtime_error("cannot initialize libsodium");
    auto command_line = vento::parse_command_line({arguments, arguments + argument_count}, VENTO_VERSION);
    if (!command_line.message.empty()) {
      fmt::print("{}", command_line.message);
      return 0;
    }
    auto config = vento::load_config(command_line);
    if (command_line.only_checks_reload) {
      const auto settings = vento::ControlClient(config.socket_path, "restart-settings").read_reply();
      vento::check_reloadable(settings.get<vento::RestartSettings>(), config);
    }
    if (command_line.only_checks_config || command_line.only_checks_reload) {
      fmt::print("The configuration is valid.\n");
      return 0;
    }
    vento::Daemon(std::move(command_line), std::move(config)).run_until_stopped();
    return 0;
  } catch (const vento::ConfigError& error) {
    fmt::print(stderr, "ventod: {}\n", error.what());
    return 2;
  } catch (const std::exception& error) {
    fmt::print(stderr, "ventod: {}\n", error.what());
    return 1;
  }
}
