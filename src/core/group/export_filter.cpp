#include "group/export_filter.hpp"

#include "group/route_aggregator.hpp"

namespace vento {
namespace {

/// A neighbor that has restarted needs up to this long to return to its groups and to reach their voters.
constexpr Duration kRestorationTime = 1s;

}  // namespace

ExportFilter select_export_filter(Context& context, const LinkLayer& links, const GroupSet& groups) {
  if (groups.get_summaries().empty()) return ExportFilter::kNone;
  ExportFilter filter = ExportFilter::kNone;
  for (const auto& [id, group] : groups.get_memberships()) {
    if (!group.is_forwarding()) continue;
    // The exports of the enclosing groups determine the scope of the node's own.
    if (!group.ownership.is_owner()) filter = std::min(filter, ExportFilter::kGroups);
    if (select_default_hop(links, groups, group) == 0) filter = ExportFilter::kAll;
  }
  const bool is_postponed = filter != ExportFilter::kNone &&
                            !context.has_reached(groups.get_new_neighbor_time() + kRestorationTime);
  return is_postponed ? ExportFilter::kNone : filter;
}

}  // namespace vento
