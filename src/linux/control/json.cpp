#include "control/json.hpp"

#include <fmt/format.h>

namespace vento {

Json format_id(std::uint64_t id) { return fmt::format("{:016x}", id); }

Json format_ids(std::span<const std::uint64_t> ids) {
  Json list = Json::array();
  for (const std::uint64_t id : ids) list.push_back(format_id(id));
  return list;
}

std::string serialize_json(const Json& value) {
  return value.dump(-1, ' ', true, Json::error_handler_t::replace);
}

std::string format_value(const Json& value) {
  if (value.is_string() ? value.get_ref<const std::string&>().empty() : value.empty()) return "-";
  if (value.is_boolean()) return value == true ? "yes" : "no";
  if (value.is_number()) return serialize_json(value);
  if (value.is_string()) {
    const std::string quoted = serialize_json(value);
    return quoted.substr(1, quoted.size() - 2);
  }
  std::string text;
  for (const auto& item : value.items()) {
    if (!text.empty()) text += value.is_object() ? " " : ",";
    if (value.is_object()) text += item.key() + "=";
    text += item.value().is_structured() && value.is_array() ? fmt::format("[{}]", format_value(item.value()))
                                                             : format_value(item.value());
  }
  return text;
}

std::string format_record(const Json& record) {
  const auto type = record.at("type").get<std::string>();
  if (type == "event") {
    const std::string suffix = record.at("value") == 0 ? "" : " (" + format_value(record.at("value")) + ")";
    return format_value(record.at("kind")) + ": " + format_value(record.at("detail")) + suffix;
  }
  Json fields = record;
  fields.erase("boottime_s");
  fields.erase("type");
  return type + ": " + format_value(fields);
}

}  // namespace vento
