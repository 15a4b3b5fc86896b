"""The benchmark driver."""

import json
import statistics
import subprocess
import time
from pathlib import Path

from benchmark_cases import CASES, DAEMON_OPTIONS
from benchmark_runner import Run, Runner

DRIVER = Path(__file__).parents[2] / "bench" / "run"
OPTIONS = "--cases=merge --daemons=vento --scale=0.01 --seeds 1 2 --output-dir=results".split()


def run_driver(directory, *options):
    return subprocess.run([DRIVER, *OPTIONS, *options], cwd=directory, capture_output=True, text=True)


def test_table_holds_the_median_and_worst_of_the_reports_despite_failed_runs(tmp_path):
    result = run_driver(tmp_path, "--baseline=/bin/false")
    assert result.returncode == 0, result.stderr
    assert "4 runs remain, expected to take" in result.stderr
    reports = [json.loads(path.read_text()) for path in tmp_path.glob("results/merge-*-vento/report.json")]
    values = [report["bridge_control_bytes"] for report in reports]
    assert [report["node_count"] for report in reports] == [10, 10]
    assert all(report["end_s"] - report["last_event_s"] > 30 for report in reports)
    table = result.stdout
    assert f"| merge | `bridge_control_bytes` | {statistics.median(values):,.0f} / {max(values):,} |" in table
    assert "| merge | runs that passed | 2 of 2 | 0 of 2 |" in table
    records = tmp_path.glob("results/*/record/record.jsonl")
    assert {path.parents[1].name for path in records} == {"merge-1-baseline", "merge-2-baseline"}
    lines = (tmp_path / "results" / "results.jsonl").read_text().splitlines()
    assert [json.loads(line)["exit_status"] for line in lines] == [0, 2, 0, 2]


def test_run_is_killed_at_the_deadline(tmp_path):
    runner = Runner(tmp_path, 0.01, DAEMON_OPTIONS, deadline_s=time.monotonic() + 2)
    assert runner.execute_run(Run(CASES[0], 1, "vento")).exit_status == 2
    assert "timed out" in (tmp_path / "merge-1-vento" / "lab.log").read_text()


def test_runs_that_exceed_max_minutes_are_skipped(tmp_path):
    result = run_driver(tmp_path, "--max-minutes=0.1")
    assert result.returncode == 2
    assert result.stderr.count("skipped, because it would exceed --max-minutes") == 2
