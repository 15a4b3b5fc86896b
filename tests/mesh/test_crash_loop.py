"""Simulates a voter at a cut vertex that crashes or reboots again soon after each start."""

import json
import subprocess

import pytest
from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

# Source, target and rate in kbit/s.
LINKS = [(0, 1, 2000), (0, 2, 50000), (1, 3, 50000), (2, 4, 50000), (3, 5, 2000), (4, 6, 20000)]
PARALLEL_LINKS = [(3, 4, 2000), (3, 4, 20000)]
# One string for each burst of crashes, with an index into DOWNTIMES_S for each crash.
BURSTS = ["01100011", "10000100", "11001011", "00010000"]
DOWNTIMES_S = [0.05, 1.03]
UPTIME_S, BURST_GAP_S = 0.3, 14


def count_renumbered_nodes(tmp_path, scenario):
    scenario_path, report_path = tmp_path / "scenario.json", tmp_path / "report.json"
    scenario_path.write_text(json.dumps(scenario))
    subprocess.run([get_program_path("vento-sim"), "run", scenario_path, "--report", report_path], check=True)
    return json.loads(report_path.read_text())["renumbered_count"]


def test_crash_loop_renumbers_nobody(tmp_path):
    events, time_s = [], 8
    for burst in BURSTS:
        for index in burst:
            events.append({"at_s": time_s, "op": "kill", "nodes": [3]})
            time_s += DOWNTIMES_S[int(index)]
            events.append({"at_s": time_s, "op": "start", "nodes": [3]})
            time_s += UPTIME_S
        time_s += BURST_GAP_S
    scenario = {
        "nodes": [{"id": node} for node in range(7)],
        "links": [
            {"source": source, "target": target, "delay_ms": 1, "rate_kbit": rate_kbit}
            for source, target, rate_kbit in LINKS + PARALLEL_LINKS
        ],
        "events": events,
        "duration_s": time_s + 5,
        "simulator": {"seed": 40},
    }
    assert count_renumbered_nodes(tmp_path, scenario) == 0


GROUP_OF_THREE = pytest.param(
    [(0, 1), (0, 2)], marks=mark_known_issue("the committee of two survivors shrinks to one voter")
)


@pytest.mark.parametrize("links", [[(0, 1), (0, 2), (2, 3), (0, 4)], GROUP_OF_THREE], ids=["five", "three"])
def test_second_reboot_of_a_hub_renumbers_no_other_node(tmp_path, links):
    # The step is shorter than a round trip, so the second reboot hits each change of the committee.
    for uptime_ms in range(30, 1700, 30):
        operations = [
            (0, "power_off"),
            (300, "start"),
            (300 + uptime_ms, "power_off"),
            (600 + uptime_ms, "start"),
        ]
        scenario = {
            "nodes": [{"id": node} for node in range(len(links) + 1)],
            "links": [{"source": source, "target": target, "delay_ms": 20} for source, target in links],
            "events": [{"at_s": 8 + time_ms / 1000, "op": op, "nodes": [0]} for time_ms, op in operations],
            "duration_s": 30,
        }
        renumbered_count = count_renumbered_nodes(tmp_path, scenario)
        with expect_known_issue():
            assert renumbered_count <= 1, f"uptime_ms is {uptime_ms}"
