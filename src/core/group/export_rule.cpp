#include "group/export_rule.hpp"

#include <algorithm>

namespace vento {

std::vector<Export> select_exports(std::span<const EnclosingGroup> groups) {
  std::vector<Export> exports;
  int scope_level = 0;
  for (std::size_t index = 0; index < groups.size(); ++index) {
    if (!groups[index].exports_children) continue;
    const int parent_level = index == 0 ? kGlobalLevel : groups[index - 1].level;
    scope_level = std::max({scope_level, parent_level, groups[index].exported_level});
    if (index + 1 == groups.size()) {
      exports.push_back({0, scope_level});
    } else if (groups[index + 1].is_owner) {
      exports.push_back({groups[index + 1].level, scope_level});
    }
  }
  return exports;
}

}  // namespace vento
