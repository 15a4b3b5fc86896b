#include "names/host_name.hpp"

#include <fmt/core.h>

#include <charconv>

namespace vento {
namespace {

constexpr std::size_t kIdDigitCount = 14;

bool is_letter_or_digit(char character) {
  return (character >= 'a' && character <= 'z') || (character >= '0' && character <= '9');
}

}  // namespace

bool is_host_name(std::string_view name) { return !name.empty() && make_host_name(name) == name; }

bool is_node_name(std::string_view name) {
  if (!parse_unique_name(name)) return is_host_name(name);
  return name.size() == kIdDigitCount || is_host_name(name.substr(0, name.size() - kIdDigitCount - 1));
}

std::string make_host_name(std::string_view text) {
  std::string name;
  for (char character : text.substr(0, std::min(text.find('.'), kMaxHostNameSize))) {
    if (character >= 'A' && character <= 'Z') character += 'a' - 'A';
    if (is_letter_or_digit(character) || !name.empty())
      name += is_letter_or_digit(character) ? character : '-';
  }
  while (name.ends_with('-') || parse_unique_name(name)) name.pop_back();
  return name;
}

std::string format_unique_name(std::string_view host_name, StableId id) {
  return fmt::format("{}{}{:014x}", host_name, host_name.empty() ? "" : "-", id);
}

std::optional<StableId> parse_unique_name(std::string_view name) {
  const std::string_view digits = name.substr(name.rfind('-') + 1);
  const char* const begin = std::to_address(digits.begin());
  const char* const end = std::to_address(digits.end());
  StableId id = 0;
  if (digits.size() != kIdDigitCount || std::from_chars(begin, end, id, 16).ptr != end) return std::nullopt;
  return id;
}

}  // namespace vento
