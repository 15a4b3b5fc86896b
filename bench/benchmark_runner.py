"""Runs one daemon on one scenario of the benchmark."""

import contextlib
import json
import multiprocessing
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TextIO

from acceptance.runners import LabRun, Settings, SimulatorRun
from acceptance.topology import Document
from benchmark_cases import Case, MeshSize, generate_scenario
from benchmark_daemons import Column
from benchmark_results import RunResult
from vento_lab import LabError, Ventod, get_program_path
from vento_lab.nodes import DAEMON_NICE_INCREMENT

_ERROR_STATUS = 2
# A peer that has not settled gets this long from the last event.
_MAX_PEER_TAIL_S = 120
_SETTLE_TIMEOUT_S = 120
# With a short hello interval, a cold start can overload the host. Links then flap, and it never settles.
_FAST_BABELD_STAGGER_PER_NODE_S = 0.015
# The longest time for the set-up, the verdict and the teardown together.
_MAX_OVERHEAD_S = 90
_MAX_OVERHEAD_PER_NODE_S = 0.06
_MAX_EXPERIMENT_DURATION_S = 900
_NAMESPACE_DELETION_TIMEOUT_S = 60
_POLL_INTERVAL_S = 0.1
_REPORT_FILE = "report.json"


@dataclass(frozen=True)
class Run:
    case: Case
    seed: int
    column: Column

    @property
    def name(self) -> str:
        return f"{self.case.name}-{self.seed}-{self.column.name}"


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


def _check_record(scenario: Path, record: Path, directory: Path) -> int:
    """This version's checker judges the record of another version, so that the fields are the same."""
    command = [str(get_program_path("vento-check")), str(scenario), str(record)]
    return subprocess.call([*command, f"--report={directory / _REPORT_FILE}"], stdout=subprocess.DEVNULL)


def _write_report(create_report: Callable[[], Document], directory: Path, log: TextIO) -> None:
    """The body of a child process, which has the same exit statuses as the runners."""
    for stream in (sys.stdout, sys.stderr):
        os.dup2(log.fileno(), stream.fileno())
    with contextlib.suppress(PermissionError):
        os.nice(-DAEMON_NICE_INCREMENT)
    try:
        report = create_report()
    except (LabError, OSError, subprocess.SubprocessError) as error:
        print(f"bench/run: {error}", file=log, flush=True)
        sys.exit(_ERROR_STATUS)
    (directory / _REPORT_FILE).write_text(json.dumps(report))
    sys.exit(0 if report.get("passed", True) else 1)


@dataclass(frozen=True)
class Runner:
    output_directory: Path
    size: MeshSize
    # The value of time.monotonic() at which a run is killed.
    deadline_s: float
    # "lab" or "sim".
    name: str = "lab"

    def execute_run(self, run: Run) -> RunResult:
        """Keeps the record unless the run passed. An error or a timeout gives exit status 2."""
        directory = self.output_directory / run.name
        directory.mkdir()
        start_s = time.monotonic()
        with (directory / "run.log").open("a") as log:
            try:
                exit_status = self._run_case(run, directory, log)
                report = json.loads((directory / _REPORT_FILE).read_text())
            except (LabError, OSError, ValueError, subprocess.SubprocessError) as error:
                print(f"bench/run: {error}", file=log)
                exit_status, report = _ERROR_STATUS, {}
        if exit_status == 0 or (exit_status == 1 and not run.column.is_vento):
            shutil.rmtree(directory / "record", ignore_errors=True)
        if self.name == "lab":
            _wait_for_namespace_deletion()
        report = {name: value for name, value in report.items() if not name.endswith("flows")}
        report["wall_time_s"] = time.monotonic() - start_s
        return RunResult(run.case.name, run.seed, run.column.name, self.name, exit_status, report)

    def _run_case(self, run: Run, directory: Path, log: TextIO) -> int:
        case = run.case
        if case.run_experiment:
            return self._call_in_child(partial(case.run_experiment, run.column), directory, log)
        scenario = generate_scenario(get_program_path("vento-sim"), case, run.seed, self.size)
        if not run.column.is_vento and case.peer_hold_s is not None:
            scenario["duration_s"] += _MAX_PEER_TAIL_S - case.tail_s
        (directory / "scenario.json").write_text(json.dumps(scenario))
        if case.play_faults:
            return self._call_in_child(partial(self._play_faults, run, scenario, directory), directory, log)
        if self.name == "sim":
            return self._run_simulator(run, directory, log)
        overhead_s = _MAX_OVERHEAD_S + _MAX_OVERHEAD_PER_NODE_S * len(scenario["nodes"])
        timeout_s = _SETTLE_TIMEOUT_S + scenario["duration_s"] + case.idle_duration_s + overhead_s
        command = [str(get_program_path("vento-lab")), "run", f"{directory}/scenario.json"]
        options = [f"--report={directory / _REPORT_FILE}", f"--record-dir={directory}/record"]
        return self._call_program([*command, *options, *_list_lab_options(run, scenario)], log, timeout_s)

    def _call_program(self, command: list[str], log: TextIO, timeout_s: float = 86400) -> int:
        return subprocess.call(
            command, stdout=log, stderr=log, timeout=min(timeout_s, self.deadline_s - time.monotonic())
        )

    def _call_in_child(self, create_report: Callable[[], Document], directory: Path, log: TextIO) -> int:
        process = multiprocessing.Process(target=_write_report, args=(create_report, directory, log))
        process.start()
        process.join(min(_MAX_EXPERIMENT_DURATION_S, self.deadline_s - time.monotonic()))
        if process.exitcode is None:
            process.kill()
            process.join()
            raise LabError("the run timed out")
        return process.exitcode

    def _run_simulator(self, run: Run, directory: Path, log: TextIO) -> int:
        scenario, report = directory / "scenario.json", f"--report={directory / _REPORT_FILE}"
        command = [str(run.column.get_program("vento-sim")), "run", str(scenario), f"--seed={run.seed}"]
        if not run.column.program_directory:
            return self._call_program([*command, report], log)
        record = directory / "record.jsonl"
        try:
            exit_status = self._call_program([*command, f"--record={record}"], log)
            return max(exit_status, _check_record(scenario, record, directory))
        finally:
            record.unlink(missing_ok=True)

    def _play_faults(self, run: Run, scenario: Document, directory: Path) -> Document:
        assert run.case.play_faults
        settings = Settings(
            changes_any_link=True,
            create_daemon=partial(Ventod, program=run.column.get_program("ventod")),
            simulator=run.column.get_program("vento-sim") if self.name == "sim" else None,
        )
        with contextlib.ExitStack() as resources:
            arguments = (scenario, settings, directory / "record", resources)
            mesh_run = LabRun(*arguments) if self.name == "lab" else SimulatorRun(*arguments, run.seed)
            run.case.play_faults(mesh_run, scenario)
            mesh_run.advance_time(run.case.tail_s)
            report = mesh_run.create_report()
        if self.name == "sim" and run.column.program_directory:
            record = directory / "record"
            _check_record(record / "replay.json", record / "record.jsonl", directory)
            report = json.loads((directory / _REPORT_FILE).read_text())
        return report


def _list_lab_options(run: Run, scenario: Document) -> list[str]:
    case, column = run.case, run.column
    options = [f"--settle-timeout={_SETTLE_TIMEOUT_S}", f"--idle-seconds={case.idle_duration_s}"]
    if column.hello_interval_s and not case.measures_cold_start:
        options.append(f"--stagger-seconds={_FAST_BABELD_STAGGER_PER_NODE_S * len(scenario['nodes'])}")
    if not column.is_vento:
        options.append("--require-settled")
        if case.peer_hold_s is not None:
            options.append(f"--end-when-settled={case.peer_hold_s}")
    return [*options, *column.list_lab_options()]
