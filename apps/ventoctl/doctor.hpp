// Diagnosis of the usual reasons why a node does not join or forward.
#pragma once

#include "control/json.hpp"

namespace vento {

/// Returns rows of "check", "result" ("ok", "warning" or "failed") and "detail", from the daemon's reports.
Json diagnose_node(const Json& host, const Json& status, const Json& interfaces, const Json& neighbors);

}  // namespace vento
