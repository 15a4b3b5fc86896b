"""Simulates a chain of slow links whose nodes start at once, next to a network."""

import json
import subprocess

import pytest
from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

MEMBER_COUNT = 4
SEEDS = range(1, 9)


def list_failed_seeds(tmp_path, hop_count, delay_ms):
    """Returns the seeds under which a flow into the chain breaks a promise."""
    node_count = MEMBER_COUNT + hop_count
    scenario = {
        "nodes": [{"id": node, "up": node < MEMBER_COUNT} for node in range(node_count)],
        "links": [
            {"source": node - 1, "target": node, "delay_ms": delay_ms if node >= MEMBER_COUNT else 0}
            for node in range(1, node_count)
        ],
        "events": [{"at_s": 2, "op": "start", "nodes": list(range(MEMBER_COUNT, node_count))}],
        "flows": [{"source": 0, "target": node_count - 1, "rate_pps": 10}],
        "stable_pair_count": 1,
        "duration_s": 90,
    }
    scenario_path = tmp_path / "scenario.json"
    scenario_path.write_text(json.dumps(scenario))
    command = [get_program_path("vento-sim"), "run", scenario_path]
    statuses = {seed: subprocess.run([*command, f"--seed={seed}"]).returncode for seed in SEEDS}
    assert set(statuses.values()) <= {0, 1}
    return [seed for seed, status in statuses.items() if status != 0]


@pytest.mark.parametrize("hop_count, delay_ms", [(6, 150), (8, 100), (12, 60), (16, 30), (30, 10)])
def test_traffic_reaches_the_end_of_the_chain_in_time(tmp_path, hop_count, delay_ms):
    assert list_failed_seeds(tmp_path, hop_count, delay_ms) == []


@mark_known_issue("serial joins and the first lookup along a long path exceed the outage limit")
@pytest.mark.parametrize("hop_count, delay_ms", [(8, 300)])
def test_traffic_reaches_the_end_of_a_longer_chain_in_time(tmp_path, hop_count, delay_ms):
    failed_seeds = list_failed_seeds(tmp_path, hop_count, delay_ms)
    with expect_known_issue():
        assert failed_seeds == []
