"""Simulates nodes that start while the coordinator of their group cannot answer."""

import json
import subprocess
from ipaddress import ip_address

import pytest
from vento_lab import get_program_path

OUTAGE_LIMIT_S = 12
MEMBERS = list(range(1, 7))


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


@pytest.mark.parametrize("seed", [1, 2])
def test_merged_crowd_is_not_absorbed_by_a_pair(tmp_path, seed):
    crowd, pair = range(7, 47), [47, 48]
    scenario = {
        "nodes": [{"id": node, "up": node not in crowd} for node in range(pair[1] + 1)],
        "links": [{"source": 0, "target": node} for node in range(1, crowd.stop)]
        + [{"source": pair[0], "target": pair[1]}, {"source": crowd[0], "target": pair[0], "up": False}],
        "events": [
            {"at_s": 5, "op": "power_off", "nodes": MEMBERS},
            {"at_s": 5, "op": "start", "nodes": list(crowd)},
            {"at_s": 45, "op": "link_up", "links": [[crowd[0], pair[0]]]},
        ],
        "duration_s": 55,
        "simulator": {"seed": seed},
    }
    entries = simulate_scenario(tmp_path, scenario)
    link_time = next(entry["t"] for entry in entries if entry.get("op") == "link_up")
    changes = [entry for entry in entries if entry["type"] == "address" and entry["t"] > link_time]
    assert {entry["node"] for entry in changes if not entry["present"]} == set(pair)
