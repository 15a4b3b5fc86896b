"""Counts the round trips of a simulated merge over a bridge whose delay dominates all other times."""

import json
import subprocess

from acceptance.topology import generate_scenario
from vento_lab import get_program_path

ROUND_TRIP_S = 0.09


def test_renumbering_takes_two_round_trips_after_the_handshake(tmp_path):
    document = generate_scenario("merge", 1, island_sizes="136,40", duration_s=8, link_profile="ideal")
    bridge = next(link for link in document["links"] if link["rate_kbit"])
    bridge.update(rate_kbit=0, loss_percent=0, delay_ms=1000 * ROUND_TRIP_S / 2)
    scenario_path, report_path = tmp_path / "scenario.json", tmp_path / "report.json"
    scenario_path.write_text(json.dumps(document))
    subprocess.run([get_program_path("vento-sim"), "run", scenario_path, "--report", report_path], check=True)
    report = json.loads(report_path.read_text())
    assert report["renumbered_count"] == 40
    assert round((report["settled_s"] - report["reachable_s"]) / ROUND_TRIP_S) == 2
