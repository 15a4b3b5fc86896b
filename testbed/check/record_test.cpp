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

  Scenario scenario{.nodes = {{10}, {11}}, .links = {{0, 1}}, .flows = {{0, 1}, {.is_internet = true}}};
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
                                      EventEntry{1, "move_step", "\"switch\"\n", -3},
                                      FlowEntry{0, 5, 2},
                                      InternetFlowEntry{1, 5, 2},
                                      CpuEntry{1, 9ms, 1ms, 2ms, 3ms, 4ms, 5ms},
                                      MoverProbeEntry{1, 0, false},
                                      ProbeEntry{0, 1, false},
                                      ControlEntry{1, 0, 99},
                                      IdleControlEntry{1, 2, 3s},
                                      ResourcesEntry{5, 6.5},
                                      MetricEntry{"name", 1.5},
                                      CounterEntry{"name", 2},
                                      StableProbeEntry{0, 1, true},
                                      HostEntry{3},
                                      TunnelEntry{2, -5ms, 7ms},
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

TEST_F(RecordTest, OrdersEntriesOfTwoHostsByCorrectedTime) {
  // The clock of host 1 is 30 ms behind, and a frame takes 1 ms.
  add_file(R"({"type":"host","t":0,"index":0}
              {"type":"run","t":0,"uncertainty_s":0.052,"clock_uncertainty_s":0.05}
              {"type":"tunnel","t":2.5,"sender":1,"min_delay_s":0.031,"max_delay_s":0.04}
              {"type":"query","t":3})");
  add_file(R"({"type":"host","t":0,"index":1}
              {"type":"tunnel","t":2.5,"sender":0,"min_delay_s":-0.029,"max_delay_s":0}
              {"type":"end","t":2.98})");
  RunEntry header;
  RecordEntry last_entry;
  read_records(scenario, paths, [&](const RecordEntry& entry) {
    if (const auto* run = std::get_if<RunEntry>(&entry.body)) header = *run;
    last_entry = entry;
  });
  EXPECT_TRUE(std::holds_alternative<EndEntry>(last_entry.body));
  EXPECT_EQ(last_entry.time, 3010ms);
  EXPECT_EQ(header.clock_uncertainty, 1500us);
  EXPECT_EQ(header.uncertainty, 3500us);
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
