"""Simulates a voter at a cut vertex that crashes again 0.3 s after each start."""

import json
import subprocess

from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

# Source, target and rate in kbit/s.
LINKS = [(0, 1, 2000), (0, 2, 50000), (1, 3, 50000), (2, 4, 50000), (3, 5, 2000), (4, 6, 20000)]
PARALLEL_LINKS = [(3, 4, 2000), (3, 4, 20000)]
# One string for each burst of crashes, with an index into DOWNTIMES_S for each crash.
BURSTS = ["01100011", "10000100", "11001011", "00010000"]
DOWNTIMES_S = [0.05, 1.03]
UPTIME_S, BURST_GAP_S = 0.3, 14


@mark_known_issue("a voter that crashes while it replaces a lost one costs the quorum", is_intermittent=True)
def test_crash_loop_renumbers_nobody(tmp_path):
    events, time_s = [], 8
    for burst in BURSTS:
        for index in burst:
            events.append({"at_s": time_s, "op": "kill", "nodes": [3]})
            time_s += DOWNTIMES_S[int(index)]
            events.append({"at_s": time_s, "op": "start", "nodes": [3]})
            time_s += UPTIME_S
        time_s += BURST_GAP_S
    scenario = {
        "nodes": [{"id": node} for node in range(7)],
        "links": [
            {"source": source, "target": target, "delay_ms": 1, "rate_kbit": rate_kbit}
            for source, target, rate_kbit in LINKS + PARALLEL_LINKS
        ],
        "events": events,
        "duration_s": time_s + 5,
        "simulator": {"seed": 40},
    }
    scenario_path, report_path = tmp_path / "scenario.json", tmp_path / "report.json"
    scenario_path.write_text(json.dumps(scenario))
    subprocess.run([get_program_path("vento-sim"), "run", scenario_path, "--report", report_path], check=True)
    renumbered_count = json.loads(report_path.read_text())["renumbered_count"]
    with expect_known_issue():
        assert renumbered_count == 0
