// Simultaneous moves at several levels multiply the prefixes of the holders below them.
#include <gtest/gtest.h>

#include "group/test_layers.hpp"

namespace vento {
namespace {

constexpr NetworkId kNetwork = 9;
constexpr int kRootLevel = 4;

/// A node in one group of each level up to kRootLevel. A group's ID is its level.
class PrefixLimitTest : public testing::Test, public TestLayers {
 public:
  PrefixLimitTest() {
    for (int level = kRootLevel; level >= 1; --level) add_working_group(level, level, make_binding(level, 0));
    groups.get_own_state().add_binding(make_binding(0, 0));
    groups.poll();
  }

  /// Returns binding number `index` of the holder at `level`.
  [[nodiscard]] Binding make_binding(int level, std::size_t index) const {
    Binding binding{.grant = 1 + level * kMaxBindings + index, .deadline = context.now + kLease};
    if (level == kRootLevel) {
      binding.network_id = kNetwork + index;
    } else {
      binding.parent = level + 1;
      binding.position = static_cast<Position>(index);
    }
    return binding;
  }

  /// Gives the group at `level` a new active binding `move_count` times. The previous ones keep draining.
  void move_group(int level, int move_count) {
    for (int index = 0; index < move_count; ++index) {
      GroupView view = groups.find_group(level)->view;
      ++view.version.second;
      view.holder.change_state(BindingState::kActive, BindingState::kDraining);
      view.holder.add_binding(make_binding(level, view.holder.bindings.size()));
      groups.accept_view(view, 0);
      groups.poll();
      groups.end_switch_delay();
      groups.poll();
    }
  }

  /// Returns the prefixes of the level-1 group, most preferred first.
  [[nodiscard]] std::vector<Prefix> list_prefixes() const {
    std::vector<Prefix> prefixes;
    for (const GroupAddress& address : groups.find_group(1)->addresses) prefixes.push_back(address.prefix);
    return prefixes;
  }
};

TEST_F(PrefixLimitTest, ANodeKeepsItsFirstLocatorAmong64Prefixes) {
  const Prefix first = groups.get_own_addresses().at(0).prefix;
  for (const int level : {1, 2, 3}) move_group(level, 3);
  EXPECT_EQ(list_prefixes().size(), 64U);
  EXPECT_EQ(groups.get_own_addresses().back().prefix, first);
}

TEST_F(PrefixLimitTest, FurtherPrefixesDisplaceTheLeastPreferred) {
  for (const int level : {2, 3}) move_group(level, 3);
  move_group(kRootLevel, 2);
  const std::vector<Prefix> previous = list_prefixes();
  ASSERT_EQ(previous.size(), 48U);

  move_group(1, 1);
  std::vector<Prefix> expected = previous;
  for (Prefix& prefix : expected) prefix = prefix.get_ancestor(2).get_child(1);
  expected.insert(expected.end(), previous.begin(), previous.begin() + 16);
  EXPECT_EQ(list_prefixes(), expected);
}

}  // namespace
}  // namespace vento
