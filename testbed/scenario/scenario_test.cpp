#include "scenario/scenario.hpp"

#include <gtest/gtest.h>

namespace vento {
namespace {

constexpr std::string_view kExample = R"({
  "nodes": [{"id": 10}, {"id": 11, "name": "ignored"}, {"id": 12, "up": false}],
  "links": [{"source": 10, "target": 11, "up": false, "rate_kbit": 256, "delay_ms": 25, "loss_percent": 5},
            {"source": 11, "target": 12}],
  "events": [{"at_s": 6, "op": "start", "nodes": [12]},
             {"at_s": 5.5, "op": "link_up", "links": [[10, 11]]},
             {"at_s": 6, "op": "link_cut", "links": [[12, 11]], "one_way": true}],
  "flows": [{"source": 10, "target": 11}]})";

std::string get_error(const std::string& text) {
  try {
    parse_scenario(text);
  } catch (const InputError& error) {
    return error.what();
  }
  return "no error";
}

TEST(ScenarioTest, ResolvesIdsSortsEventsAndFillsDefaults) {
  const Scenario scenario = parse_scenario(kExample);
  EXPECT_FALSE(scenario.nodes[2].up);
  EXPECT_EQ(scenario.links[0].rate_kbit, 256);
  EXPECT_EQ(scenario.links[1].target, 2);
  EXPECT_EQ(scenario.events[0].at, 5500ms);
  EXPECT_EQ(scenario.events[1].operation.kind, OperationKind::kStart);
  EXPECT_TRUE(scenario.events[2].operation.one_way);
  EXPECT_EQ(scenario.events[2].operation.links[0].sender, 2);
  EXPECT_EQ(scenario.flows[0].rate_pps, 20);
  EXPECT_EQ(scenario.duration, 41s);
}

TEST(ScenarioTest, FormattedScenarioRoundTrips) {
  const std::string text = format_scenario(parse_scenario(kExample));
  EXPECT_EQ(format_scenario(parse_scenario(text)), text);
}

TEST(ScenarioTest, LoadKeysSurviveFormatting) {
  const Scenario scenario = parse_scenario(format_scenario(parse_scenario(R"({
    "nodes": [{"id": 10, "cpu_mips": 400, "gateway": true}, {"id": 11}],
    "links": [{"source": 10, "target": 11, "segment": 3, "rate_kbit": 900, "background_percent": 20}],
    "segments": [{"id": 3, "rate_kbit": 40000, "background_percent": 50}],
    "flows": [{"source": 11, "internet": true, "start_s": 2.5}]})")));
  EXPECT_EQ(scenario.nodes[0].cpu_mips, 400);
  EXPECT_TRUE(scenario.nodes[0].is_gateway);
  EXPECT_EQ(scenario.nodes[1].cpu_mips, 0);
  EXPECT_EQ(scenario.links[0].background_percent, 20);
  EXPECT_EQ(scenario.segments.at(0).rate_kbit, 40000);
  EXPECT_EQ(scenario.segments.at(0).background_percent, 50);
  EXPECT_TRUE(scenario.flows[0].is_internet);
  EXPECT_EQ(scenario.flows[0].source, 1);
  EXPECT_EQ(scenario.flows[0].start, 2500ms);
}

TEST(ScenarioTest, AcceptsByteOrderMarkAndCrlf) {
  EXPECT_EQ(parse_scenario("\xEF\xBB\xBF{\"nodes\": \r\n[{\"id\": 1}]} \r\n\r\n").nodes.size(), 1);
}

TEST(ScenarioTest, ErrorsNameTheField) {
  const std::string nodes = R"({"nodes": [{"id": 0}, {"id": 1}], )";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "invalid JSON"},
      {"[]", "top level: expected an object"},
      {"{}", "nodes: is missing"},
      {std::string(100'000, '[') + std::string(100'000, ']'), "JSON is nested deeper"},
      {R"({"nodes": [{"id": "a"}]})", "nodes[0].id: expected an integer, got \"a\""},
      {R"({"nodes": [{"id": 18446744073709551615}]})", "nodes[0].id: expected an integer from"},
      {R"({"nodes": [{"id": 1}, {"id": 1}]})", "nodes[1].id: the ID 1 is used twice"},
      {nodes + R"("links": [{"source": 0, "target": 7}]})", "links[0].target: no node has the ID 7"},
      {nodes + R"("links": [{"source": 0, "target": 0}]})", "links[0].target: must differ"},
      {nodes + R"("links": [{"source": 0, "target": 1, "loss_percent": 101}]})",
       "links[0].loss_percent: expected"},
      {nodes + R"("flows": [{"source": 0, "target": 1, "rate_pps": 0}]})", "flows[0].rate_pps: must be"},
      {R"({"nodes": [{"id": 1, "cpu_mips": 0}]})", "nodes[0].cpu_mips: must be at least"},
      {R"({"nodes": [{"id": 1, "cpu_mips": -5}]})", "nodes[0].cpu_mips: expected"},
      {R"({"nodes": [{"id": 1, "gateway": 1}]})", "nodes[0].gateway: expected true or false"},
      {nodes + R"("links": [{"source": 0, "target": 1, "background_percent": 5}]})",
       "links[0].background_percent: needs"},
      {nodes + R"("segments": [{"id": 0, "rate_kbit": 1}]})", "segments[0].id: expected"},
      {nodes + R"("segments": [{"id": 1}]})", "segments[0].rate_kbit: is missing"},
      {nodes + R"("segments": [{"id": 1, "rate_kbit": 0}]})", "segments[0].rate_kbit: must be"},
      {nodes + R"("segments": [{"id": 1, "rate_kbit": 1}, {"id": 1, "rate_kbit": 1}]})",
       "segments[1].id: the ID"},
      {nodes + R"("flows": [{"source": 0, "target": 1, "start_s": -1}]})", "flows[0].start_s: expected"},
      {nodes + R"("flows": [{"source": 0, "target": 1, "internet": true}]})",
       "flows[0].target: must be absent"},
      {nodes + R"("flows": [{"source": 0, "internet": true}]})", "flows[0].internet: needs a node"},
      {nodes + R"("events": [{"at_s": -1, "op": "kill", "nodes": [0]}]})", "events[0].at_s: expected"},
      {nodes + R"("events": [{"at_s": 1, "op": "reboot", "nodes": [0]}]})", "events[0].op: expected one of"},
      {nodes + R"("events": [{"at_s": 1, "op": "kill"}]})", "events[0].nodes: is missing"},
      {nodes + R"("events": [{"at_s": 1, "op": "clone_state", "nodes": [0]}]})",
       "events[0].nodes: clone_state"},
      {nodes + R"("events": [{"at_s": 1, "op": "link_up", "links": [[0, 1]]}]})",
       "events[0].links[0]: no link"},
      {nodes + R"("events": [{"at_s": 9, "op": "kill", "nodes": [0]}], "duration_s": 5})",
       "duration_s: is less"},
  };
  for (const auto& [text, expected] : cases) EXPECT_EQ(get_error(text).substr(0, expected.size()), expected);
}

TEST(ScenarioTest, MissingFileAndDirectoryAreInputErrors) {
  EXPECT_THROW(load_scenario(testing::TempDir() + "missing-scenario.json"), InputError);
  EXPECT_THROW(load_scenario(testing::TempDir()), InputError);
}

}  // namespace
}  // namespace vento
