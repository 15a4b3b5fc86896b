"""Simulates nodes that start while the coordinator of their group cannot answer."""

import json
import subprocess
from ipaddress import ip_address

import pytest
from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

OUTAGE_LIMIT_S = 12
MEMBERS = list(range(1, 7))
PAIR = [47, 48]


def simulate_crowd(tmp_path, crowd, *events):
    """Returns the entries of the run record."""
    scenario = {
        "nodes": [{"id": node, "up": node not in crowd} for node in range(crowd.stop)],
        "links": [{"source": 0, "target": node} for node in range(1, crowd.stop)],
        "events": [
            {"at_s": 5, "op": "pause", "nodes": MEMBERS},
            {"at_s": 5, "op": "start", "nodes": list(crowd)},
            *events,
        ],
        "duration_s": 34,
    }
    return simulate_scenario(tmp_path, scenario)


def simulate_scenario(tmp_path, scenario):
    """Returns the entries of the run record."""
    scenario_path, record_path = tmp_path / "scenario.json", tmp_path / "record"
    scenario_path.write_text(json.dumps(scenario))
    command = [get_program_path("vento-sim"), "run", scenario_path, "--record", record_path]
    assert subprocess.run(command).returncode in (0, 1)
    return [json.loads(line) for line in record_path.read_text().splitlines()]


@pytest.mark.parametrize("crowd_size", [150, 250])
def test_stalled_crowd_does_not_absorb_the_network(tmp_path, crowd_size):
    crowd = range(7, 7 + crowd_size)
    entries = simulate_crowd(tmp_path, crowd, {"at_s": 14, "op": "resume", "nodes": MEMBERS})
    addresses = [entry["address"] for entry in entries if entry["type"] == "address" and entry["node"] == 1]
    assert len({ip_address(address).packed[:10] for address in addresses}) == 1


@pytest.mark.parametrize("crowd_size", [20, 50, 150])
def test_stalled_crowd_gets_locators_within_the_outage_limit(tmp_path, crowd_size):
    crowd = range(7, 7 + crowd_size)
    entries = simulate_crowd(tmp_path, crowd)
    start_time = next(entry["t"] for entry in entries if entry.get("op") == "start")
    first_times = {entry["node"]: entry["t"] for entry in reversed(entries) if entry["type"] == "address"}
    longest_wait_s = max(first_times[node] for node in crowd) - start_time
    assert longest_wait_s < OUTAGE_LIMIT_S


def simulate_crowd_and_pair(tmp_path, seed, link_time_s):
    """Returns the run record of a crowd whose network has failed, and which meets PAIR at link_time_s."""
    crowd = range(7, PAIR[0])
    scenario = {
        "nodes": [{"id": node, "up": node not in crowd} for node in range(PAIR[1] + 1)],
        "links": [{"source": 0, "target": node} for node in range(1, crowd.stop)]
        + [{"source": PAIR[0], "target": PAIR[1]}, {"source": crowd[0], "target": PAIR[0], "up": False}],
        "events": [
            {"at_s": 5, "op": "power_off", "nodes": MEMBERS},
            {"at_s": 5, "op": "start", "nodes": list(crowd)},
            {"at_s": link_time_s, "op": "link_up", "links": [[crowd[0], PAIR[0]]]},
        ],
        "duration_s": 55,
        "simulator": {"seed": seed},
    }
    return simulate_scenario(tmp_path, scenario)


def get_link_time(entries):
    return next(entry["t"] for entry in entries if entry.get("op") == "link_up")


@pytest.mark.parametrize("seed", [1, 2])
def test_merged_crowd_is_not_absorbed_by_a_pair(tmp_path, seed):
    entries = simulate_crowd_and_pair(tmp_path, seed, 45)
    link_time = get_link_time(entries)
    changes = [entry for entry in entries if entry["type"] == "address" and entry["t"] > link_time]
    assert {entry["node"] for entry in changes if not entry["present"]} == set(PAIR)


def list_added_locators(entries):
    return [entry for entry in entries if entry["type"] == "address" and entry["present"]]


@mark_known_issue("the size limit of a crowd's network applies to every network while a third has a route")
def test_draining_crowd_is_not_absorbed_by_a_pair(tmp_path):
    for seed in range(1, 13):
        entries = simulate_crowd_and_pair(tmp_path, seed, 45)
        link_time = get_link_time(entries)
        merge_time = max(entry["t"] for entry in list_added_locators(entries) if entry["t"] < link_time)
        # The crowd is in one network, and its former networks have routes until their drains end.
        entries = simulate_crowd_and_pair(tmp_path, seed, 45 - (link_time - merge_time) + 0.1)
        link_time = get_link_time(entries)
        moved_nodes = {entry["node"] for entry in list_added_locators(entries) if entry["t"] > link_time}
        with expect_known_issue():
            assert len(moved_nodes) < 20, f"seed is {seed}"
