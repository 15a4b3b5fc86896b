"""The benchmark driver."""

import json
import statistics
import subprocess
import time
from pathlib import Path

import pytest
from benchmark_cases import CASES, MeshSize
from benchmark_daemons import COLUMNS
from benchmark_results import RunResult
from benchmark_runner import Run, Runner
from benchmark_table import format_table

DRIVER = Path(__file__).parents[2] / "bench" / "run"
OPTIONS = (
    "--cases=merge --daemons=vento --scale=0.01 --seeds 1 2 --output-dir=results --include-saturated".split()
)


def run_driver(directory, *options):
    return subprocess.run([DRIVER, *OPTIONS, *options], cwd=directory, capture_output=True, text=True)


def test_table_holds_the_median_and_worst_of_the_reports_despite_failed_runs(tmp_path):
    (tmp_path / "ventod").symlink_to("/bin/false")
    result = run_driver(tmp_path, "--baseline=.")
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
    paths = sorted(tmp_path.glob("results/*.result.json"))
    assert [json.loads(path.read_text())["exit_status"] for path in paths] == [2, 0, 2, 0]
    command = [DRIVER.with_name("table"), "--include-saturated", tmp_path]
    assert table.endswith(subprocess.check_output(command, text=True))


def test_saturated_run_gives_no_figure_and_is_no_pass():
    reports = [
        {"reachable_s": 1, "host_cpu_peak_percent": 99},
        {"reachable_s": 7, "host_cpu_scenario_percent": 99},
    ]
    table = format_table([RunResult("merge", 1, "vento", "lab", 0, report) for report in reports])
    assert "| merge | `reachable_s` | 1 / 1 |" in table
    assert "| merge | runs that passed | 1 of 2 |" in table


@pytest.mark.parametrize(
    "case, field",
    [
        ("merge-kill", "settled_s"),
        ("group-split", "split_count"),
        ("coordinator-reboots", "restart_count"),
        ("endpoint-reboots", "stable_restart_recovery_max_s"),
    ],
)
def test_simulated_case_injects_its_faults(tmp_path, case, field):
    run_driver(tmp_path, "--runner=sim", "--nodes=140", "--seeds=1", f"--cases={case}")
    result = json.loads((tmp_path / "results" / f"{case}-1-vento.result.json").read_text())
    assert result["report"][field] > 0


def test_run_is_killed_at_the_deadline(tmp_path):
    runner = Runner(tmp_path, MeshSize(0.01), deadline_s=time.monotonic() + 2)
    assert runner.execute_run(Run(CASES[0], 1, COLUMNS["vento"])).exit_status == 2
    assert "timed out" in (tmp_path / "merge-1-vento" / "run.log").read_text()


def test_runs_that_exceed_max_minutes_are_skipped(tmp_path):
    result = run_driver(tmp_path, "--max-minutes=0.1")
    assert result.returncode == 2
    assert result.stderr.count("skipped, because it would exceed --max-minutes") == 2
