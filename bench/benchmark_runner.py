"""Runs one daemon on one scenario of the benchmark."""

import contextlib
import json
import shutil
import subprocess
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TextIO

from benchmark_cases import VENTO_COLUMNS, Case, generate_scenario

BUILD_DIRECTORY = Path(__file__).resolve().parents[1] / "build"

_ERROR_STATUS = 2
# A peer that has not settled gets this long from time 0.
_MAX_PEER_DURATION_S = 125
_SETTLE_TIMEOUT_S = 120
# With a 1 s hello, a cold start can overload the host. Links then flap, and the mesh never settles.
_FAST_BABELD = "babeld-hello-1s"
_FAST_BABELD_SETTLE_TIMEOUT_S = 45
_FAST_BABELD_STAGGER_PER_NODE_S = 0.015
# The longest time for the set-up, the verdict and the teardown together.
_MAX_OVERHEAD_S = 30
_MAX_OVERHEAD_PER_NODE_S = 0.06
_NAMESPACE_DELETION_TIMEOUT_S = 60
_POLL_INTERVAL_S = 0.1


@dataclass(frozen=True)
class Run:
    case: Case
    seed: int
    daemon: str

    @property
    def name(self) -> str:
        return f"{self.case.name}-{self.seed}-{self.daemon}"


@dataclass(frozen=True)
class RunResult:
    case_name: str
    seed: int
    daemon: str
    exit_status: int
    # Has only `wall_time_s` if the lab wrote no report.
    report: Mapping[str, Any]


def _is_deleting_namespaces() -> bool:
    """A kernel worker's name ends in "+" and the name of its work queue while it runs an item."""
    for path in Path("/proc").glob("[0-9]*/comm"):
        with contextlib.suppress(OSError):
            if path.read_bytes().endswith(b"+netns\n"):
                return True
    return False


def _wait_for_namespace_deletion() -> None:
    """The kernel deletes namespaces after the lab has exited, and holds locks that the next run needs."""
    deadline_s = time.monotonic() + _NAMESPACE_DELETION_TIMEOUT_S
    while _is_deleting_namespaces() and time.monotonic() < deadline_s:
        time.sleep(_POLL_INTERVAL_S)


@dataclass(frozen=True)
class Runner:
    output_directory: Path
    scale: float
    daemon_options: Mapping[str, Sequence[str]]
    # The value of time.monotonic() at which a run is killed.
    deadline_s: float

    def execute_run(self, run: Run) -> RunResult:
        """Keeps the record unless the run passed. An error or a timeout gives exit status 2."""
        directory = self.output_directory / run.name
        directory.mkdir()
        start_s = time.monotonic()
        with (directory / "lab.log").open("a") as log:
            try:
                exit_status = self._run_lab(run, directory, log)
                report = json.loads((directory / "report.json").read_text())
            except (OSError, ValueError, subprocess.SubprocessError) as error:
                print(f"bench/run: {error}", file=log)
                exit_status, report = _ERROR_STATUS, {}
        if exit_status == 0:
            shutil.rmtree(directory / "record")
        _wait_for_namespace_deletion()
        report["wall_time_s"] = time.monotonic() - start_s
        return RunResult(run.case.name, run.seed, run.daemon, exit_status, report)

    def _run_lab(self, run: Run, directory: Path, log: TextIO) -> int:
        case = run.case
        scenario = generate_scenario(BUILD_DIRECTORY / "bin" / "vento-sim", case, run.seed, self.scale)
        settle_timeout_s = (
            _FAST_BABELD_SETTLE_TIMEOUT_S * max(1, self.scale)
            if run.daemon == _FAST_BABELD
            else _SETTLE_TIMEOUT_S
        )
        options = [
            f"--report={directory}/report.json",
            f"--record-dir={directory}/record",
            f"--settle-timeout={settle_timeout_s}",
            f"--idle-seconds={case.idle_duration_s}",
            *self.daemon_options[run.daemon],
            *case.lab_options,
        ]
        if run.daemon == _FAST_BABELD and "cold_start_s" not in case.report_fields:
            options.append(f"--stagger-seconds={_FAST_BABELD_STAGGER_PER_NODE_S * len(scenario['nodes'])}")
        if run.daemon not in VENTO_COLUMNS:
            options.append("--require-settled")
            if case.peer_hold_s is not None:
                scenario["duration_s"] = _MAX_PEER_DURATION_S
                options.append(f"--end-when-settled={case.peer_hold_s}")
        scenario_path = directory / "scenario.json"
        scenario_path.write_text(json.dumps(scenario))
        overhead_s = _MAX_OVERHEAD_S + _MAX_OVERHEAD_PER_NODE_S * len(scenario["nodes"])
        timeout_s = settle_timeout_s + scenario["duration_s"] + case.idle_duration_s + overhead_s
        command = [f"{BUILD_DIRECTORY}/bin/vento-lab", "run", str(scenario_path), *options]
        return subprocess.call(
            command, stdout=log, stderr=log, timeout=min(timeout_s, self.deadline_s - time.monotonic())
        )
