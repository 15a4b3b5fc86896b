// Reports in the formats of monitoring systems.
#pragma once

#include "control/json.hpp"

namespace vento {

/// Returns metric families, each with "name", "type", "help" and "samples" of "labels" and "value".
Json build_metrics(const Json& status, const Json& neighbors);
/// Returns the result of build_metrics in the Prometheus text exposition format.
std::string format_metrics(const Json& metrics);
/// The lines of that format. A label that is no string is omitted.
std::string format_metric_header(const std::string& name, std::string_view type, std::string_view help);
std::string format_metric_sample(const std::string& name, const Json& labels, const Json& value);
/// Returns this node and its neighbors as a NetJSON NetworkGraph.
Json build_network_graph(const Json& status, const Json& neighbors);

}  // namespace vento
