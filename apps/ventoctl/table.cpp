#include "table.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace vento {

std::string format_table(const Json& rows, std::string_view empty_text) {
  if (rows.empty()) return fmt::format("{}\n", empty_text);
  std::vector<std::string> lines(rows.size() + 1);
  std::size_t column_offset = 0;
  for (const auto& column : rows.front().items()) {
    std::string heading = column.key();
    std::transform(heading.begin(), heading.end(), heading.begin(),
                   [](unsigned char letter) { return std::toupper(letter); });
    std::size_t width = 0;
    for (std::size_t index = 0; index < lines.size(); ++index) {
      lines[index].resize(column_offset, ' ');
      lines[index] += index == 0 ? heading : format_value(rows[index - 1].at(column.key()));
      width = std::max(width, lines[index].size());
    }
    column_offset = width + 2;
  }
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

std::string format_status(const Json& status) {
  std::string values;
  std::string tables;
  for (const auto& [key, value] : status.items()) {
    std::string label = key;
    std::replace(label.begin(), label.end(), '_', ' ');
    if (value.is_array() && !value.empty() && value.front().is_object()) {
      tables += fmt::format("\n{}\n{}", label, format_table(value, ""));
    } else if (!value.is_object() && (!value.empty() || key == "locators")) {
      values += fmt::format("{:<20} {}\n", label, format_value(value));
    }
  }
  return values + tables;
}

}  // namespace vento
