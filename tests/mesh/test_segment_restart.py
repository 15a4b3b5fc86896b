"""Simulates a restart of all daemons on a chain of shared segments with a long round trip."""

import json
import re
import subprocess
from itertools import combinations

from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

SEGMENT_SIZE = 12


def list_violations(tmp_path, seeds, segment_count, **link_attributes):
    """Yields the messages of the violations under each seed. A duplicate is an error."""
    nodes = list(range(segment_count * (SEGMENT_SIZE - 1) + 1))
    scenario = {
        "nodes": [{"id": node} for node in nodes],
        "links": [
            {"source": source, "target": target, "segment": index + 1, **link_attributes}
            for index in range(segment_count)
            for source, target in combinations(nodes[index * (SEGMENT_SIZE - 1) :][:SEGMENT_SIZE], 2)
        ],
        "events": [{"at_s": 8, "op": "stop", "nodes": nodes}, {"at_s": 10.2, "op": "start", "nodes": nodes}],
        "flows": [{"source": 1, "target": nodes[-2]}, {"source": 3, "target": 4}],
        "duration_s": 45,
    }
    scenario_path = tmp_path / "scenario.json"
    scenario_path.write_text(json.dumps(scenario))
    report_path = tmp_path / "report.json"
    command = [get_program_path("vento-sim"), "run", scenario_path, "--report", report_path]
    for seed in seeds:
        status = subprocess.run([*command, f"--seed={seed}"]).returncode
        promises = json.loads(report_path.read_text())["promises"]
        assert promises["unique_addresses"]["status"] == "held"
        messages = [violation["message"] for check in promises.values() for violation in check["violations"]]
        assert status == int(bool(messages))
        yield from messages


def test_traffic_returns_in_time_on_fast_segments(tmp_path):
    assert list(list_violations(tmp_path, range(1, 4), 7, delay_ms=30, rate_kbit=20000)) == []


@mark_known_issue("a routed stable address returns late under one seed", is_intermittent=True)
def test_traffic_returns_in_time_on_slow_segments(tmp_path):
    messages = list(list_violations(tmp_path, range(1, 25), 4, delay_ms=25, rate_kbit=1000, loss_percent=2))
    symptom = r"the flow from node 1 to the stable address of node 43 .* for over 12 s .* is delivered"
    assert len(messages) <= 1 and all(re.match(symptom, message) for message in messages), messages
    with expect_known_issue():
        assert messages == []
