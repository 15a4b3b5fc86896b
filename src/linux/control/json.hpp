// The JSON and text conventions that the log, the control socket and ventoctl share.
#pragma once

#include <nlohmann/json.hpp>
#include <span>
#include <string>

namespace vento {

using Json = nlohmann::ordered_json;

/// Returns 16 hexadecimal digits. IDs are strings because many JSON readers round integers above 2^53.
Json format_id(std::uint64_t id);
Json format_ids(std::span<const std::uint64_t> ids);

/// Returns `value` on one line, with invalid UTF-8 replaced.
std::string serialize_json(const Json& value);
/// Returns `value` for a person to read: no quotes, "-" for nothing, and no control characters.
std::string format_value(const Json& value);
/// Returns a log record as one line of text, without its time.
std::string format_record(const Json& record);

}  // namespace vento
