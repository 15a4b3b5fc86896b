#include "kernel/transit_rules.hpp"

#include <algorithm>

#include "os/special_prefixes.hpp"

namespace vento {
namespace {

constexpr std::uint32_t kTransitPriority = kTransitExceptionPriority + 1;
/// Each source takes one rule per interface.
constexpr std::size_t kMaxSourceCount = 8;
/// The kernel's initial rules, without which no route or address has any effect.
constexpr std::array<std::pair<std::uint32_t, std::uint8_t>, 2> kInitialRules{
    {{0, RT_TABLE_LOCAL}, {32766, RT_TABLE_MAIN}}};

}  // namespace

void replace_rules(Rtnetlink& rtnetlink, const std::vector<RuleEntry>& installed,
                   std::vector<RuleEntry> rules, const std::function<bool(const RuleEntry&)>& is_owned) {
  for (const RuleEntry& rule : rules) {
    if (std::ranges::count(installed, rule) == 0) rtnetlink.queue_change(Change::kReplace, rule);
  }
  // In reverse order, so that no transit rule is ever in force without the rule for specific routes.
  for (auto rule = installed.rbegin(); rule != installed.rend(); ++rule) {
    if (is_owned(*rule) && std::erase(rules, *rule) == 0) rtnetlink.queue_change(Change::kRemove, *rule);
  }
  rtnetlink.commit_changes();
}

std::vector<Ipv6Prefix> list_transit_sources(const KernelRouteTable& route_table) {
  if (!route_table.has_route(kDefaultPrefix)) return {};
  std::vector<Ipv6Prefix> sources(kMeshSpaces.begin(), kMeshSpaces.end());
  const auto& routes = route_table.get_routes();
  const auto add_source = [&](const auto& entry) {
    if (kUniqueLocalSpace.contains(entry.first)) sources.push_back(entry.first);
  };
  std::for_each(routes.lower_bound(kUniqueLocalSpace), routes.lower_bound(kLocatorSpace), add_source);
  std::for_each(routes.lower_bound(kLocatorSpaceEnd), routes.end(), add_source);
  return sources.size() > kMaxSourceCount ? std::vector{kUniqueLocalSpace} : sources;
}

void reconcile_transit_rules(Rtnetlink& rtnetlink, const std::vector<std::string>& interface_names,
                             const std::vector<Ipv6Prefix>& sources) {
  const auto installed = rtnetlink.dump_entries<RuleEntry>();
  if (!installed) return;
  std::vector<RuleEntry> missing;
  for (const auto& [priority, table] : kInitialRules) {
    const RuleEntry initial{.priority = priority, .table = table, .protocol = RTPROT_KERNEL};
    // An operator may have moved or restricted the rule.
    const bool is_installed = std::ranges::any_of(*installed, [&](const RuleEntry& rule) {
      return !rule.is_ipv4 && rule.table == initial.table && rule.protocol != kRouteProtocol &&
             (rule.priority != kTransitExceptionPriority || rule.input_interface.empty());
    });
    if (!is_installed) missing.push_back(initial);
  }
  if (!interface_names.empty()) {
    missing.push_back({.priority = kTransitExceptionPriority,
                       .source = kUniqueLocalSpace,
                       .max_ignored_length = kMaxDefaultRouteLength});
  }
  for (const std::string& name : interface_names) {
    for (const Ipv6Prefix& source : sources)
      missing.push_back({kTransitPriority, source, name, kTransitTable});
  }
  replace_rules(rtnetlink, *installed, missing,
                [](const RuleEntry& rule) { return rule.protocol == kRouteProtocol; });
}

}  // namespace vento
