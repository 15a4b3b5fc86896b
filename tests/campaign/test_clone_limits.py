"""Known issues of nodes that share a key, in simulated meshes."""

import json
import subprocess

from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path


def run_scenario(directory, scenario, seed):
    scenario_path, report_path = directory / "scenario.json", directory / "report.json"
    scenario_path.write_text(json.dumps(scenario))
    command = [get_program_path("vento-sim"), "run", scenario_path, f"--seed={seed}", "--report", report_path]
    assert subprocess.run(command, stdout=subprocess.DEVNULL).returncode in (0, 1)
    report = json.loads(report_path.read_text())
    assert report["promises"]["unique_addresses"]["status"] == "held"
    return report


@mark_known_issue("a sender takes a clone for a successor if one answer is lost", is_intermittent=True)
def test_clone_takes_no_flow_from_an_original_behind_a_lossy_link(tmp_path):
    def count_lost_packets(events):
        scenario = {
            "nodes": [{"id": node, "up": node != 0} for node in range(4)],
            "links": [
                {"source": 0, "target": 1, "delay_ms": 3},
                {"source": 1, "target": 2, "delay_ms": 50, "loss_percent": 15},
                {"source": 2, "target": 3, "delay_ms": 3},
            ],
            "events": [*events, {"at_s": 10, "op": "start", "nodes": [0]}],
            "flows": [{"source": 1, "target": 3, "rate_pps": 50}],
            "duration_s": 30,
        }
        return [
            run_scenario(tmp_path, scenario, seed)["stable_undelivered_packet_count"]
            for seed in range(1, 101)
        ]

    # Both runs of a seed lose the same packets in their first lookup.
    control_counts = count_lost_packets([])
    clone_counts = count_lost_packets([{"at_s": 10, "op": "clone_state", "nodes": [3, 0]}])
    with expect_known_issue():
        assert sum(clone_counts) <= sum(control_counts)


@mark_known_issue("clones in two networks compare their uptimes only after the merge", is_intermittent=True)
def test_clone_yields_within_12_s_of_a_link_to_the_network_of_the_original(tmp_path):
    scenario = {
        "nodes": [{"id": node} for node in range(8)],
        "links": [
            {"source": node, "target": node + 1, "delay_ms": 700 if node == 3 else 3, "up": node != 3}
            for node in range(7)
        ],
        "events": [
            {"at_s": 1, "op": "stop", "nodes": [1]},
            {"at_s": 5, "op": "clone_state", "nodes": [7, 1]},
            {"at_s": 5, "op": "start", "nodes": [1]},
            {"at_s": 60, "op": "link_up", "links": [[3, 4]]},
        ],
        "flows": [{"source": 0, "target": 7, "rate_pps": 20}],
        "duration_s": 100,
        "simulator": {"group_sizes": [4, 4, 4, 4, 4, 4]},
    }
    for seed in range(1, 25):
        violations = run_scenario(tmp_path, scenario, seed)["promises"]["traffic_continuity"]["violations"]
        with expect_known_issue():
            assert [entry for entry in violations if "to the stable address" in entry["message"]] == []


@mark_known_issue("a clone in a large network yields only after the merge", is_intermittent=True)
def test_clone_yields_within_12_s_of_a_slow_link_between_large_networks(tmp_path):
    stars = [range(46), range(46, 80)]
    links = [{"source": star[0], "target": leaf, "delay_ms": 2} for star in stars for leaf in star[1:]]
    scenario = {
        "nodes": [{"id": node} for star in stars for node in star],
        "links": [*links, {"source": 0, "target": 46, "delay_ms": 700, "rate_kbit": 256, "up": False}],
        "events": [
            {"at_s": 1, "op": "stop", "nodes": [1]},
            {"at_s": 5, "op": "clone_state", "nodes": [79, 1]},
            {"at_s": 5, "op": "start", "nodes": [1]},
            {"at_s": 15, "op": "link_up", "links": [[0, 46]]},
        ],
        "flows": [{"source": 2, "target": 79}],
        "duration_s": 50,
    }
    outage_s = run_scenario(tmp_path, scenario, 1)["stable_max_outage_s"]
    with expect_known_issue():
        assert outage_s <= 12
