#include "os/procfs.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <charconv>

#include "os/file_descriptor.hpp"
#include "os/files.hpp"

namespace vento {
namespace {

constexpr std::size_t kMaxFileSize = 16 << 20;
constexpr const char* kIpv6CounterDirectory = "/proc/self/net/dev_snmp6/";
/// Eight receive columns precede the transmit columns. Both start with the bytes and the packets.
constexpr std::size_t kFirstTransmitColumn = 8;

std::string get_setting_path(const char* family, const std::string& interface_name,
                             const std::string& setting) {
  return std::string("/proc/sys/net/") + family + "/conf/" + interface_name + "/" + setting;
}

void write_setting(const std::string& path, int value) {
  const std::string text = std::to_string(value);
  const FileDescriptor file(check_system_call(open(path.c_str(), O_WRONLY | O_CLOEXEC), path));
  check_system_call(write(file.get(), text.data(), text.size()), path);
}

/// Parses the numbers from `offset` on, which spaces separate. A missing one stays unchanged.
void parse_columns(const std::string& text, std::size_t offset, std::span<std::uint64_t> columns) {
  const char* cursor = &text[std::min(offset, text.size())];
  for (std::uint64_t& column : columns) {
    while (*cursor == ' ') ++cursor;
    cursor = std::from_chars(cursor, text.data() + text.size(), column).ptr;
  }
}

}  // namespace

int read_ipv6_setting(const std::string& interface_name, const std::string& setting) {
  return std::stoi(read_file(get_setting_path("ipv6", interface_name, setting), kMaxFileSize));
}

void write_ipv6_setting(const std::string& interface_name, const std::string& setting, int value) {
  write_setting(get_setting_path("ipv6", interface_name, setting), value);
}

int read_ipv4_setting(const std::string& interface_name, const std::string& setting) {
  return std::stoi(read_file(get_setting_path("ipv4", interface_name, setting), kMaxFileSize));
}

void write_ipv4_setting(const std::string& interface_name, const std::string& setting, int value) {
  write_setting(get_setting_path("ipv4", interface_name, setting), value);
}

std::map<std::string, InterfaceCounters> read_interface_counters() {
  const std::string table = read_file("/proc/self/net/dev", kMaxFileSize);
  std::map<std::string, InterfaceCounters> counters;
  // Each row is "NAME: COLUMN...", and a name contains neither a colon nor white space.
  for (auto colon = table.find(':'); colon != std::string::npos; colon = table.find(':', colon + 1)) {
    const std::size_t name_start = table.find_last_of(" \n", colon) + 1;
    std::array<std::uint64_t, kFirstTransmitColumn + 2> columns{};
    parse_columns(table, colon + 1, columns);
    counters[table.substr(name_start, colon - name_start)] = {
        columns[0], columns[1], columns[kFirstTransmitColumn], columns[kFirstTransmitColumn + 1]};
  }
  return counters;
}

bool has_ipv6_output_count(const std::string& interface_name) {
  return access((kIpv6CounterDirectory + interface_name).c_str(), R_OK) == 0;
}

std::uint64_t read_ipv6_output_count(const std::string& interface_name) {
  const std::string table = read_file(kIpv6CounterDirectory + interface_name, kMaxFileSize);
  std::uint64_t sum = 0;
  // Each row is a name, padding, a tab and a number.
  for (const char* name : {"Ip6OutRequests", "Ip6OutForwDatagrams"}) {
    std::uint64_t count = 0;
    parse_columns(table, table.find('\t', table.find(name)) + 1, {&count, 1});
    sum += count;
  }
  return sum;
}

ProcessorTimes read_processor_times() {
  constexpr std::size_t kMaxFirstLineSize = 256;
  const std::string text = read_file_prefix("/proc/stat", kMaxFirstLineSize);
  std::array<std::uint64_t, 7> columns{};
  parse_columns(text, text.find(' '), columns);
  const auto [user, nice, system, idle, io_wait, interrupts, soft_interrupts] = columns;
  return {user + nice + system + interrupts + soft_interrupts, idle + io_wait};
}

std::multiset<std::string> list_udp_servers(std::uint16_t port) {
  const std::string table = read_file("/proc/self/net/udp6", kMaxFileSize);
  // Each row is "INDEX: ADDRESS:PORT ADDRESS:PORT ...", and the remote address of a server is zero.
  const std::string pattern = fmt::format(":{:04X} {:032}", port, 0);
  constexpr std::size_t kAddressSize = 32;
  std::multiset<std::string> addresses;
  for (auto match = table.find(pattern); match != std::string::npos; match = table.find(pattern, match + 1))
    addresses.insert(table.substr(match - kAddressSize, kAddressSize));
  return addresses;
}

}  // namespace vento
