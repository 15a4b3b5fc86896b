// Decides which exports a leaf needs.
//
// An export cannot change the next hop of a leaf whose groups all lead to its neighbor. A hub would otherwise
// send the locator of each of its leaves to all the others when it returns from a failure.
#pragma once

#include "group/group_set.hpp"

namespace vento {

/// Only for a node with one neighbor. Any other needs ExportFilter::kAll.
ExportFilter select_export_filter(Context& context, const LinkLayer& links, const GroupSet& groups);

}  // namespace vento
