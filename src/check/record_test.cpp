#include "check/record.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "scenario/scenario_index.hpp"

namespace vento {
namespace {

class RecordTest : public testing::Test {
 public:
  ~RecordTest() override {
    std::error_code error;
    for (const auto& path : paths) std::filesystem::remove(path, error);
  }

  void add_file(const std::string& text) {
    paths.emplace_back(testing::TempDir() + "record-" + std::to_string(getpid()) + "-" +
                       std::to_string(paths.size()));
    std::ofstream(paths.back()) << text;
  }

  Scenario scenario{.nodes = {{10}, {11}}, .links = {{0, 1}}, .flows = {{0, 1}}};
  ScenarioIndex index{scenario};
  std::vector<std::filesystem::path> paths;
};

TEST_F(RecordTest, EveryEntryTypeRoundTrips) {
  const Ipv6Address address{0xfd, 0x76, 1};
  const std::vector<EntryBody> bodies{RunEntry{"lab", "babeld", 1ms, 2ms, {"delay_ms"}},
                                      InterfaceEntry{1, 7, 0},
                                      TimeZeroEntry{},
                                      Operation{OperationKind::kLinkCut, {}, {{0, 1}}, true},
                                      AddressEntry{1, address, true, false},
                                      GroupsEntry{1, address, {1, 2, 3, 4, 5, UINT64_MAX}},
                                      RouteEntry{1, {address, 80}, true, 7},
                                      IdentitiesEntry{1, {{1, 2}, {3, 4}}},
                                      EventEntry{1, "move_step", "\"drain\"\n", -3},
                                      FlowEntry{0, 5, 2},
                                      MoverProbeEntry{1, 0, false},
                                      ProbeEntry{0, 1, false},
                                      ControlEntry{1, 0, 99},
                                      IdleControlEntry{1, 2, 3s},
                                      ResourcesEntry{5, 6.5},
                                      MetricEntry{"name", 1.5},
                                      QueryEntry{},
                                      EndEntry{}};
  ASSERT_EQ(bodies.size(), std::variant_size_v<EntryBody>);
  for (const EntryBody& body : bodies) {
    const std::string line = format_entry(scenario, {1'234'567us, body});
    const RecordEntry parsed = parse_entry(index, line).value_or(RecordEntry{});
    EXPECT_EQ(parsed.body.index(), body.index());
    EXPECT_EQ(format_entry(scenario, parsed), line);
  }
}

TEST_F(RecordTest, MergesUnsortedFilesAndSkipsBlankAndUnknownLines) {
  add_file("\xEF\xBB\xBF{\"type\":\"end\",\"t\":3} \r\n\r\n{\"type\":\"query\",\"t\":1}");
  add_file("{\"type\":\"future\"}\n{\"type\":\"time_zero\",\"t\":2}\n");
  std::vector<Duration> times;
  read_records(scenario, paths, [&](const RecordEntry& entry) { times.push_back(entry.time); });
  EXPECT_EQ(times, (std::vector<Duration>{1s, 2s, 3s}));
}

TEST_F(RecordTest, ErrorNamesFileLineAndField) {
  add_file(
      "\n"
      R"({"type":"route","t":1,"node":10,"prefix":"fd76::/129","present":false})");
  try {
    read_records(scenario, paths, [](const RecordEntry&) {});
    FAIL() << "expected InputError";
  } catch (const InputError& error) {
    EXPECT_EQ(error.what(), paths[0].string() + ":2: prefix: expected an IPv6 prefix");
  }
}

}  // namespace
}  // namespace vento
