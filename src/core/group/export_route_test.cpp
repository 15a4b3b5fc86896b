#include "group/export_route.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

constexpr Prefix kLocator{0x0123456789abcdef, {255, 0, 3, 4, 0, 6}, 0};

TEST(ExportRoute, NamesEveryPrefixInEveryScope) {
  for (int level = 0; level < kTopLevel; ++level) {
    const Prefix prefix = kLocator.get_ancestor(level);
    EXPECT_EQ(parse_global_export_route(make_export_route(prefix, kGlobalLevel)), prefix);
    for (int scope_level = level + 1; scope_level <= kTopLevel; ++scope_level)
      EXPECT_EQ(parse_export_route(make_export_route(prefix, scope_level), prefix.get_ancestor(scope_level)),
                prefix);
  }
}

TEST(ExportRoute, StaysTheSameWhenItsScopeMoves) {
  EXPECT_EQ(make_export_route(kLocator, 2), make_export_route({7, {1, 1, 1, 1, 0, 6}, 0}, 2));
}

TEST(ExportRoute, RejectsAMalformedKey) {
  for (const std::uint64_t key : {0x0U, 0x3U, 0xffU, 0x01010102U})
    EXPECT_FALSE(parse_export_route({{DestinationKind::kExport, key}}, kLocator.get_ancestor(2))) << key;
}

}  // namespace
}  // namespace vento
