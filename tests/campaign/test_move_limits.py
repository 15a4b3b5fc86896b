"""Simulated traffic during moves: crowds, slow bridges, and members that pause."""

import json
import random
import subprocess
from itertools import combinations
from pathlib import Path

import pytest
from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

SIMULATOR = get_program_path("vento-sim")


@pytest.fixture
def run_scenario(tmp_path):
    """Simulates a scenario and returns its report. A duplicate address fails the test."""

    def get_report(scenario, *options):
        scenario_path, report_path = tmp_path / "scenario.json", tmp_path / "report.json"
        scenario_path.write_text(json.dumps(scenario))
        command = [SIMULATOR, "run", scenario_path, "--report", report_path, *options]
        assert subprocess.run(command).returncode in (0, 1)
        report = json.loads(report_path.read_text())
        assert "failure" not in report
        assert report["promises"]["unique_addresses"]["status"] == "held"
        return report

    return get_report


def test_crowd_at_hubs_drops_no_packet_of_flows_that_fit_every_link(run_scenario):
    arguments = "--nodes 200 --crowd-size 60 --hub-count 3 --flow-count 8 --duration-s 10".split()
    scenario = json.loads(subprocess.check_output([SIMULATOR, "generate", "crowd", *arguments]))
    # All flows together take 778 kbit/s of the slowest links' 1 Mbit/s.
    for flow in scenario["flows"]:
        flow["rate_pps"] = 75
    report = run_scenario(scenario, "--group-sizes=4,4,4,4,4")
    assert min(flow["migration_sent_count"] for flow in report["flows"]) > 100
    assert report["worst_flow_loss_percent"] == 0


@mark_known_issue("lookups and updates of many correspondents flood a bridge that returns")
def test_returning_bridge_keeps_its_control_budget(run_scenario):
    town, village = range(31), range(31, 52)
    links = [{"source": star[0], "target": leaf} for star in (town, village) for leaf in star[1:]]
    bridge = [town[0], village[0]]
    pairs = random.Random(1).sample([(first, second) for first in village[1:] for second in town[1:]], 300)
    scenario = {
        "nodes": [{"id": node} for node in (*town, *village)],
        "links": [*links, {"source": bridge[0], "target": bridge[1], "rate_kbit": 256, "delay_ms": 2}],
        "flows": [{"source": source, "target": target, "rate_pps": 1 / 30} for source, target in pairs],
        "events": [
            {"at_s": 50, "op": "link_down", "links": [bridge]},
            {"at_s": 90, "op": "link_up", "links": [bridge]},
        ],
        "duration_s": 110,
    }
    report = run_scenario(scenario, "--configure-rates")
    with expect_known_issue():
        assert report["bridge_peak_control_percent"] <= 20


@mark_known_issue("a paused daemon hides a move from an isolated sender for up to 1 s", is_intermittent=True)
def test_mover_stays_reachable_next_to_a_paused_daemon(run_scenario):
    report = run_scenario(json.loads((Path(__file__).parent / "open/mixed-32000128.json").read_text()))
    with expect_known_issue():
        assert report["promises"]["traffic_continuity"]["violations"] == []


@mark_known_issue("routers that share the airtime of a segment space their frames", is_intermittent=True)
def test_crowded_segment_joins_another_network_within_2_s(run_scenario):
    chain, segment = range(40), range(40, 64)
    pairs = combinations(segment, 2)
    scenario = {
        "nodes": [{"id": node} for node in (*chain, *segment)],
        "links": [
            *({"source": node, "target": node + 1, "delay_ms": 1, "up": node != 39} for node in chain),
            *({"source": first, "target": second, "delay_ms": 1, "segment": 1} for first, second in pairs),
        ],
        "segments": [{"id": 1, "rate_kbit": 20_000}],
        "events": [{"at_s": 8, "op": "link_up", "links": [[39, 40]]}],
        "duration_s": 25,
    }
    settled_s = run_scenario(scenario)["settled_s"]
    with expect_known_issue():
        assert settled_s < 2
