#include "kernel/transit_rules.hpp"

#include "kernel/route_table.hpp"

namespace vento {
namespace {

/// The rules directly precede the one for the main table, at 32766, so that an operator's rules come first.
constexpr std::uint32_t kSpecificRoutePriority = 32764;
constexpr std::uint32_t kTransitPriority = 32765;
/// fc00::/7 encloses the locator space and the stable space.
constexpr Ipv6Prefix kUniqueLocalSpace{{0xfc}, 7};

}  // namespace

void reconcile_transit_rules(Rtnetlink& rtnetlink, const std::vector<std::string>& interface_names) {
  const auto installed = rtnetlink.dump_entries<RuleEntry>();
  if (!installed) return;
  std::vector<RuleEntry> missing;
  if (!interface_names.empty()) {
    missing.push_back(
        {.priority = kSpecificRoutePriority, .source = kUniqueLocalSpace, .ignores_default_route = true});
  }
  for (const std::string& name : interface_names) {
    missing.push_back({kTransitPriority, kUniqueLocalSpace, name, kTransitTable});
  }
  // In reverse order, so that no transit rule is ever in force without the rule for specific routes.
  for (auto rule = installed->rbegin(); rule != installed->rend(); ++rule) {
    if (std::erase(missing, *rule) == 0) rtnetlink.queue_change(Change::kRemove, *rule);
  }
  for (const RuleEntry& rule : missing) rtnetlink.queue_change(Change::kReplace, rule);
  rtnetlink.commit_changes();
}

}  // namespace vento
