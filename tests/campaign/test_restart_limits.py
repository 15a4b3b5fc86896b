"""Known issues of clean restarts, in simulated meshes."""

import json
import subprocess

import pytest
from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path


def list_renumberings(tmp_path, scenario, node, seed, restart_s=15):
    """Restarts the daemon of node at restart_s, and returns the later `renumbered` lines of the trace."""
    restart = [{"at_s": restart_s, "op": operation, "nodes": [node]} for operation in ("stop", "start")]
    scenario = {**scenario, "events": [*scenario.get("events", []), *restart], "duration_s": restart_s + 20}
    scenario_path, report_path = tmp_path / "scenario.json", tmp_path / "report.json"
    scenario_path.write_text(json.dumps(scenario))
    command = [get_program_path("vento-sim"), "run", scenario_path, f"--seed={seed}", "--trace"]
    result = subprocess.run([*command, "--report", report_path], stdout=subprocess.PIPE, text=True)
    assert result.returncode in (0, 1)
    report = json.loads(report_path.read_text())
    assert "failure" not in report
    assert report["promises"]["unique_addresses"]["status"] == "held"
    _, trace = result.stdout.split('"op":"stop"')
    return [line for line in trace.splitlines() if " renumbered " in line]


@pytest.mark.parametrize(
    "slot_count",
    [6, pytest.param(5, marks=mark_known_issue("no neighbor in another network keeps a slot table"))],
)
def test_restart_of_the_sixth_node_keeps_its_locator(tmp_path, slot_count):
    """With five slots, node 5 stays alone in its own network."""
    scenario = {
        "nodes": [{"id": node} for node in range(6)],
        "links": [{"source": node, "target": node + 1, "delay_ms": 4, "up": node < 4} for node in range(5)],
        "events": [{"at_s": 1, "op": "link_up", "links": [[4, 5]]}],
        "simulator": {"group_sizes": [slot_count]},
    }
    for seed in range(1, 5):
        renumberings = list_renumberings(tmp_path, scenario, node=5, seed=seed)
        with expect_known_issue():
            assert renumberings == []


@pytest.mark.parametrize(
    "rate_pps",
    [50, pytest.param(400, marks=mark_known_issue("an overloaded link drops the packets of a reclaim"))],
)
def test_restart_at_a_loaded_link_keeps_all_locators(tmp_path, rate_pps):
    """The quorum is across the bridge from node 0. Flows of 400 packets/s exceed the bridge's rate."""
    links = [
        {"source": source, "target": target} for source, target in [(0, 1), (0, 2), (3, 4), (3, 5), (4, 6)]
    ]
    scenario = {
        "nodes": [{"id": node} for node in range(7)],
        "links": [*links, {"source": 0, "target": 3, "rate_kbit": 256, "delay_ms": 25}],
        "flows": [{"source": source, "target": 3 - source, "rate_pps": rate_pps} for source in (0, 3)],
    }
    for seed in range(1, 17):
        renumberings = list_renumberings(tmp_path, scenario, node=0, seed=seed)
        with expect_known_issue():
            assert renumberings == []


@pytest.mark.parametrize(
    "group_size",
    [16, pytest.param(8, marks=mark_known_issue("a reclaim waits only 3 s for the first view of its group"))],
)
def test_restart_behind_a_long_round_trip_keeps_all_locators(tmp_path, group_size):
    """The voters of node 5 are 600 ms away. With groups of 8, its neighbor 6 is in another group."""
    fast_links = [(0, 1), (0, 2), (1, 3), (1, 4), (6, 7), (6, 8), (6, 9), (6, 10)]
    scenario = {
        "nodes": [{"id": node, "up": node != 5} for node in range(11)],
        "links": [{"source": source, "target": target} for source, target in fast_links]
        + [{"source": 0, "target": 5, "delay_ms": 600}, {"source": 5, "target": 6, "up": False}],
        "events": [
            {"at_s": 1, "op": "start", "nodes": [5]},
            {"at_s": 20, "op": "link_up", "links": [[5, 6]]},
        ],
        "simulator": {"group_sizes": [group_size, 8, 8]},
    }
    for seed in range(1, 5):
        renumberings = list_renumberings(tmp_path, scenario, node=5, seed=seed, restart_s=60)
        with expect_known_issue():
            assert renumberings == []
