"""Simulates the control traffic to one slow station on a fast shared segment."""

import json
import subprocess
from itertools import combinations

from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

STATION = 3
NODE_COUNT = 84


def measure_peak_percent(tmp_path, delay_ms, seed):
    """Returns the highest share of 300 kbit/s that one link of the station carries in 5 s."""
    segment = [
        {"source": source, "target": target, "segment": 1, "delay_ms": delay_ms}
        | {"rate_kbit": 300 if target == STATION else 20000}
        for source, target in combinations(range(STATION + 1), 2)
    ]
    tree = [{"source": node // 2 - 2, "target": node} for node in range(STATION + 1, NODE_COUNT)]
    scenario = {
        "nodes": [{"id": node} for node in range(NODE_COUNT)],
        "links": segment + tree,
        "duration_s": 15,
    }
    scenario_path, report_path = tmp_path / "scenario.json", tmp_path / "report.json"
    scenario_path.write_text(json.dumps(scenario))
    command = [get_program_path("vento-sim"), "run", scenario_path, "--report", report_path, f"--seed={seed}"]
    subprocess.run(command, check=True, capture_output=True)
    return json.loads(report_path.read_text())["bridge_peak_control_percent"]


def test_slow_station_with_a_long_round_trip_stays_within_the_budget(tmp_path):
    assert max(measure_peak_percent(tmp_path, 30, seed) for seed in range(1, 6)) <= 20


@mark_known_issue("a slow station with a round trip under 20 ms gets the rate of its fast neighbors")
def test_slow_station_with_a_short_round_trip_stays_within_the_budget(tmp_path):
    peak_percent = max(measure_peak_percent(tmp_path, 2, seed) for seed in range(1, 6))
    with expect_known_issue():
        assert peak_percent <= 20
