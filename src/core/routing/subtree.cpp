#include "routing/subtree.hpp"

namespace vento {

std::vector<Ipv6Prefix> list_roots(std::vector<Ipv6Prefix> prefixes, std::size_t table_size) {
  constexpr std::size_t kEntriesPerRoot = 8;
  if (prefixes.size() > kEntriesPerRoot + table_size / kEntriesPerRoot ||
      !std::ranges::all_of(prefixes, [](const Ipv6Prefix& prefix) { return kLocatorSpace.contains(prefix); }))
    return {{}};
  std::ranges::sort(prefixes);
  std::vector<Ipv6Prefix> roots;
  for (const Ipv6Prefix& prefix : prefixes) {
    if (roots.empty() || !roots.back().contains(prefix)) roots.push_back(prefix);
  }
  return roots;
}

std::vector<Ipv6Prefix> list_enclosing_prefixes(const Ipv6Prefix& prefix) {
  const Prefix inner = Prefix::from_ipv6(prefix).value_or(Prefix{});
  std::vector<Ipv6Prefix> prefixes;
  prefixes.reserve(kTopLevel - inner.level);
  for (int level = kTopLevel; level > inner.level; --level)
    prefixes.push_back(inner.get_ancestor(level).to_ipv6());
  return prefixes;
}

}  // namespace vento
