// Reports as text for a terminal.
#pragma once

#include "control/json.hpp"

namespace vento {

/// Returns an array of objects with equal keys as aligned columns, or `empty_text` if it has no rows.
std::string format_table(const Json& rows, std::string_view empty_text);
/// Returns the status report as one line per value, followed by a table for each list of objects.
std::string format_status(const Json& status);

}  // namespace vento
