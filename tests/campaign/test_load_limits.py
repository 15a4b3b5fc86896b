"""Simulated meshes whose links stall, are slow or are full. Each test ends at its first failing seed."""

import json
import random
import subprocess
from pathlib import Path

import pytest
from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

SIMULATOR = get_program_path("vento-sim")
BRIDGE_GENERATOR = Path(__file__).parents[2] / "bench/generate-filled-bridge"
SLOW_LINK = {"rate_kbit": 256, "delay_ms": 25, "loss_percent": 5}


@pytest.fixture
def list_violations(tmp_path):
    """Simulates a scenario, and returns the violations of the named promises. A duplicate fails the test."""

    def run_scenario(scenario, seed, *promises):
        scenario_path, report_path = tmp_path / f"scenario-{seed}.json", tmp_path / f"report-{seed}.json"
        scenario_path.write_text(json.dumps(scenario))
        command = [SIMULATOR, "run", scenario_path, f"--seed={seed}", "--report", report_path]
        assert subprocess.run(command).returncode in (0, 1)
        report = json.loads(report_path.read_text())
        assert "failure" not in report
        assert report["promises"]["unique_addresses"]["status"] == "held"
        return [item["message"] for name in promises for item in report["promises"][name]["violations"]]

    return run_scenario


def generate_cold_start(seed, arguments, **link_attributes):
    command = [SIMULATOR, "generate", "cold-start", f"--seed={seed}", *arguments.split()]
    scenario = json.loads(subprocess.check_output(command))
    for link in scenario["links"]:
        link.update(link_attributes)
    return scenario


def draw_pauses(nodes, seed, end_s):
    """Until end_s, each daemon is paused for 2 to 9 s at a time, and runs for up to 1 s in between."""
    generator, events = random.Random(seed), []
    for node in nodes:
        pause_s = generator.uniform(1, 4)
        while pause_s < end_s - 2:
            resume_s = min(end_s, pause_s + generator.uniform(2, 9))
            events.append({"at_s": pause_s, "op": "pause", "nodes": [node["id"]]})
            events.append({"at_s": resume_s, "op": "resume", "nodes": [node["id"]]})
            pause_s = resume_s + generator.uniform(0.05, 1)
    return sorted(events, key=lambda event: event["at_s"])


def build_stalling_ring():
    nodes = range(33)
    return {
        "nodes": [{"id": node} for node in nodes],
        "links": [{"source": nodes[node - 1], "target": node, "delay_ms": 2} for node in nodes],
        "flows": [{"source": nodes[node - 16], "target": node} for node in nodes],
        "duration_s": 120,
        "simulator": {"group_sizes": 6 * [4], "link_stall_s": 0.6},
    }


def read_report(tmp_path, seed):
    return json.loads((tmp_path / f"report-{seed}.json").read_text())


def count_loops(list_violations, tmp_path, scenario, seed):
    list_violations(scenario, seed)
    return read_report(tmp_path, seed)["loop_count"]


def test_stalled_links_cause_no_loop(list_violations, tmp_path):
    for seed in range(1, 9):
        assert count_loops(list_violations, tmp_path, build_stalling_ring(), seed) == 0


def test_long_stalls_of_links_cause_no_loop(list_violations, tmp_path):
    scenario = generate_cold_start(1, "--nodes 50 --flow-count 0 --duration-s 100")
    scenario["flows"] = [{"source": node, "target": (node + 25) % 50} for node in range(50)]
    scenario["simulator"] = {"group_sizes": 6 * [6], "link_stall_s": 2}
    for seed in range(1, 5):
        assert count_loops(list_violations, tmp_path, scenario, seed) == 0


def test_stalls_of_4_s_lose_no_packet_and_renumber_nobody(list_violations, tmp_path):
    scenario = generate_cold_start(1, "--nodes 100 --flow-count 50 --duration-s 25")
    scenario["simulator"] = {"link_stall_s": 4}
    assert list_violations(scenario, 1, "group_connectivity", "traffic_continuity") == []
    report = read_report(tmp_path, 1)
    assert [report[name] for name in ("undelivered_packet_count", "renumbered_count", "loop_count")] == [
        0,
        0,
        0,
    ]


@mark_known_issue("flows lose packets in the merges after a mesh-wide stall", is_intermittent=True)
def test_flows_recover_from_a_stall_that_outlasts_the_lease(list_violations):
    violations = []
    for seed in range(1, 11):
        scenario = generate_cold_start(seed, "--shape rooftops --nodes 40 --duration-s 90", delay_ms=25)
        scenario["flows"] = [
            {"source": node, "target": (node + offset) % 40, "rate_pps": 5}
            for node in range(40)
            for offset in (7, 19)
        ]
        scenario["events"] = draw_pauses(scenario["nodes"], seed, end_s=46)
        scenario["simulator"] = {"group_sizes": 6 * [8], "lease_seconds": 20}
        violations += list_violations(scenario, seed, "traffic_continuity")
    assert [message for message in violations if "has lost every packet" in message] == []
    with expect_known_issue():
        assert violations == []


@mark_known_issue("a cold start takes over 30 s if every link is slow", is_intermittent=True)
def test_cold_start_on_slow_links_converges_in_time(list_violations):
    for seed in range(1, 5):
        scenario = generate_cold_start(seed, "--nodes 400 --flow-count 0 --duration-s 1", **SLOW_LINK)
        violations = list_violations(scenario, seed, "route_convergence")
        with expect_known_issue():
            assert violations == []


def test_cold_start_on_slow_links_breaks_no_route(list_violations, tmp_path):
    arguments = "--shape rooftops --nodes 200 --flow-count 0 --duration-s 1"
    for seed in range(1, 7):
        scenario = generate_cold_start(seed, arguments, **SLOW_LINK)
        assert list_violations(scenario, seed, "group_connectivity") == []
        assert read_report(tmp_path, seed)["loop_count"] == 0


@mark_known_issue("faults behind a filled 64 kbit/s link break routes and flows", is_intermittent=True)
def test_faults_across_a_filled_link_break_no_promise(list_violations):
    promises = "group_connectivity", "route_convergence", "traffic_continuity"
    for seed in (4024, 4042, 4037, 4022, 4040, 4050, 4071, 4075):
        scenario = json.loads(subprocess.check_output([BRIDGE_GENERATOR, str(seed)]))
        violations = list_violations(scenario, seed, *promises)
        with expect_known_issue():
            assert violations == []


@mark_known_issue("the round trip of a filled 64 kbit/s link outlasts the timers of a restart")
def test_restart_at_a_filled_link_breaks_no_route(list_violations):
    links = [{"source": node, "target": node + 1} for node in range(7)]
    links[3].update(rate_kbit=64, delay_ms=25)
    scenario = {
        "nodes": [{"id": node} for node in range(8)],
        "links": links,
        "flows": [{"source": source, "target": 7 - source, "rate_pps": 50} for source in (3, 4)],
        "events": [{"at_s": 60, "op": "kill", "nodes": [4]}, {"at_s": 61, "op": "start", "nodes": [4]}],
        "duration_s": 100,
        "simulator": {"group_sizes": 6 * [4]},
    }
    violations = [list_violations(scenario, seed, "group_connectivity") for seed in range(1, 25)]
    with expect_known_issue():
        assert not any(violations), violations
