// Random histories with known overlaps, as a stalled recorder reports them.
#include <fmt/format.h>

#include "base/random.hpp"
#include "check/ring_fixture.hpp"

namespace vento {
namespace {

constexpr NodeIndex kHistoryNodeCount = 3;
constexpr Duration kStallStart = 1450ms;
constexpr Duration kStallEnd = 2050ms;

struct History {
  std::vector<RecordEntry> entries;
  std::string description;
  bool has_overlap = false;
};

/// Each node adds, removes and regroups two locators of its own. All locators have one level-1 prefix.
History draw_history(Random& random) {
  History history;
  std::map<Position, GroupId> group_ids;
  for (Duration time = 1s; time < 2300ms; time += 100ms) {
    const auto position = static_cast<Position>(random.draw_below(std::uint64_t{2} * kHistoryNodeCount));
    const NodeIndex node = position / 2;
    const Ipv6Address address = RingFixture::make_locator(0, position).to_ipv6().address;
    if (group_ids.contains(position) && random.draw_below(3) != 0) {
      group_ids.erase(position);
      history.description += fmt::format(" {} ms: remove {};", time / 1ms, position);
      history.entries.push_back({time, AddressEntry{node, address, false}});
    } else if (group_ids.contains(position) || random.draw_below(1 + 2 * group_ids.size()) == 0) {
      const GroupId group_id = 1 + random.draw_below(2);
      history.description += fmt::format(" {} ms: {} in group {};", time / 1ms, position, group_id);
      history.entries.push_back({time, GroupsEntry{node, address, RingFixture::make_group_ids(group_id)}});
      if (group_ids.insert_or_assign(position, group_id).second)
        history.entries.push_back({time, AddressEntry{node, address, true}});
      history.has_overlap |=
          std::ranges::any_of(group_ids, [&](const auto& entry) { return entry.second != group_id; });
    }
  }
  return history;
}

/// The recorder reads the address changes of its stall in their true order, or node by node.
std::string check_history(std::vector<RecordEntry> entries, bool is_ordered) {
  Duration offset{};
  for (RecordEntry& entry : entries) {
    auto* const change = std::get_if<AddressEntry>(&entry.body);
    if (change == nullptr) continue;
    change->is_ordered = is_ordered;
    if (entry.time < kStallStart || entry.time > kStallEnd) continue;
    offset += 1us;
    entry.time = kStallEnd + offset + (is_ordered ? 0 : change->node) * 1ms;
    change->delay = entry.time - kStallStart;
  }
  std::ranges::sort(entries, {}, [](const RecordEntry& entry) {
    return std::pair(entry.time, std::holds_alternative<AddressEntry>(entry.body));
  });
  const Scenario scenario = RingFixture::make_scenario();
  Checker checker(scenario);
  checker.add_entry({0s, RunEntry{.uncertainty = 1s}});
  for (const RecordEntry& entry : entries) checker.add_entry(entry);
  checker.add_entry({10s, EndEntry{}});
  return checker.finish_run()["promises"]["unique_addresses"]["status"];
}

void expect_other_status(bool has_overlap, const std::string& wrong_status) {
  for (std::uint64_t seed = 1; seed <= 3000; ++seed) {
    Random random(seed);
    const History history = draw_history(random);
    if (history.has_overlap != has_overlap) continue;
    for (const bool is_ordered : {false, true}) {
      EXPECT_NE(check_history(history.entries, is_ordered), wrong_status)
          << "seed " << seed << ", is_ordered " << is_ordered << ":" << history.description;
    }
  }
}

TEST(UniquenessHistory, NoOverlapIsReportedAsHeld) { expect_other_status(true, "held"); }

TEST(UniquenessHistory, EveryViolationIsAnOverlap) { expect_other_status(false, "violated"); }

}  // namespace
}  // namespace vento
