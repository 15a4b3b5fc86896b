"""Simulates a short power cut of two adjacent routers."""

import json
import subprocess

from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

NODE_COUNT = 6
REBOOTED_NODES = [2, 3]


@mark_known_issue("two adjacent routers can be the majority of a committee, which stores nothing on disk")
def test_reboot_of_two_adjacent_routers_renumbers_no_other(tmp_path):
    scenario = {
        "nodes": [{"id": node} for node in range(NODE_COUNT)],
        "links": [{"source": node - 1, "target": node, "delay_ms": 2} for node in range(1, NODE_COUNT)],
        "events": [
            {"at_s": 10, "op": "power_off", "nodes": REBOOTED_NODES},
            {"at_s": 12, "op": "start", "nodes": REBOOTED_NODES},
        ],
    }
    scenario_path, report_path = tmp_path / "scenario.json", tmp_path / "report.json"
    scenario_path.write_text(json.dumps(scenario))
    subprocess.run([get_program_path("vento-sim"), "run", scenario_path, "--report", report_path], check=True)
    renumbered_count = json.loads(report_path.read_text())["renumbered_count"]
    with expect_known_issue():
        assert renumbered_count <= len(REBOOTED_NODES)
