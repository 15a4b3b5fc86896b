"""Combines the record directories of a run, one per host, and has vento-check judge them."""

import json
import subprocess
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .display import print_message
from .errors import LabError
from .programs import get_program_path
from .record import (
    DERIVED_RECORD_FILE,
    FLOW_COUNTS_FILE,
    RECORD_FILE,
    SCENARIO_FILE,
    read_complete_lines,
    read_typed_lines,
)
from .scenario import Scenario, load_scenario

# A host that dies has not yet logged the packets that it received in this last interval.
_UNLOGGED_INTERVAL_S = 0.5


@dataclass(slots=True)
class _Batch:
    first_send_s: float = float("inf")
    sent_count: int = 0
    received_count: int = 0
    late_count: int = 0
    # The index of the source's record directory.
    directory_index: int = 0


# By flow index, whether the destination is a stable address, and batch number.
_Batches = defaultdict[tuple[int, bool, int], _Batch]


def _find_failure_time(path: Path) -> float | None:
    """A record without an `end` line is that of a host that lost power after its last line."""
    if any(read_typed_lines(path, "end")):
        return None
    return max(float(json.loads(line)["t"]) for line in read_complete_lines(path))


def _add_flow_counts(path: Path, directory_index: int, batches: _Batches) -> None:
    for line in read_complete_lines(path):
        flow, is_stable, batch_number, first_send_s, sent_count, received_count, late_count = line.split(",")
        batch = batches[int(flow), is_stable == "1", int(batch_number)]
        batch.sent_count += int(sent_count)
        batch.received_count += int(received_count)
        batch.late_count += int(late_count)
        if int(sent_count) > 0:
            batch.first_send_s = min(batch.first_send_s, float(first_send_s))
            batch.directory_index = directory_index


def derive_lines(scenario: Scenario, directories: Sequence[Path]) -> Iterator[dict[str, object]]:
    """Yields the lines that no single host can write: flow losses, and the power loss of hosts."""
    batches: _Batches = defaultdict(_Batch)
    # By directory. Each list starts with a `host` line, which names the clock of the lines after it.
    lines: list[list[dict[str, object]]] = []
    failure_times: defaultdict[int, list[float]] = defaultdict(list)
    for index, directory in enumerate(directories):
        try:
            _add_flow_counts(directory / FLOW_COUNTS_FILE, index, batches)
            host = next(read_typed_lines(directory / RECORD_FILE, "host"), None)
            if host is None:
                raise LabError(f"{directory / RECORD_FILE} has no 'host' line")
            lines.append([host])
            if (time_s := _find_failure_time(directory / RECORD_FILE)) is not None:
                lines[index].append(
                    {"type": "operation", "t": time_s, "op": "power_off", "nodes": host["nodes"]}
                )
                for node in host["nodes"]:
                    failure_times[node].append(time_s)
        except (ValueError, KeyError, TypeError) as error:
            raise LabError(f"{directory} has a malformed line: {error!r}") from error
    if all(len(host_lines) > 1 for host_lines in lines):
        raise LabError("no record has an 'end' line: the run was interrupted")
    for (flow, is_stable, _), batch in batches.items():
        times = failure_times[scenario.flows[flow].target]
        is_unlogged = any(0 <= time_s - batch.first_send_s < _UNLOGGED_INTERVAL_S for time_s in times)
        if batch.sent_count > 0 and not is_unlogged:
            line_type = "internet_flow" if scenario.flows[flow].is_internet else "flow"
            lines[batch.directory_index].append(
                {
                    "type": "stable_flow" if is_stable else line_type,
                    "t": batch.first_send_s,
                    "flow": flow,
                    "sent_count": batch.sent_count,
                    "lost_count": max(0, batch.sent_count - batch.received_count),
                    "late_count": min(batch.late_count, batch.sent_count),
                }
            )
    for host_lines in lines:
        yield from host_lines


def describe_overload(report: Mapping[str, Any]) -> str | None:
    """Returns the evidence if late probe answers account for every violation."""
    verdicts = [*report["promises"].values(), report["end_conditions"]]
    violation_count = sum(verdict["violation_count"] for verdict in verdicts)
    unanswered_count = report["mover_probe_failure_count"] + report["sampled_probe_failure_count"]
    late_count = report.get("counters", {}).get("late_probe_answers", 0)
    if violation_count > min(unanswered_count, late_count):
        return None
    return f"all {violation_count} violations are probe timeouts, and {late_count} answers came late"


def mark_report_failed(report_path: Path, failure_class: str, message: str) -> None:
    report = json.loads(report_path.read_text())
    report.update(passed=False, failure={"class": failure_class, "message": message})
    report_path.write_text(json.dumps(report, indent=2) + "\n")


def check_records(
    directories: Sequence[Path],
    report_path: Path,
    html_path: Path | None = None,
    is_quiet: bool = False,
    prints_all_violations: bool = False,
) -> int:
    """Writes the report, prints its summary unless `is_quiet`, and returns the exit status."""
    scenario_path = directories[0].absolute() / SCENARIO_FILE
    scenario = load_scenario(scenario_path)
    if len({directory.resolve() for directory in directories}) < len(directories):
        raise LabError("a record directory is given twice")
    for directory in directories[1:]:
        if (directory / SCENARIO_FILE).read_text("utf-8-sig").strip() != scenario.text.strip():
            raise LabError(f"{directory} and {directories[0]} are records of different scenarios")
    derived_path = scenario_path.with_name(DERIVED_RECORD_FILE)
    with derived_path.open("w") as file:
        file.writelines(json.dumps(line) + "\n" for line in derive_lines(scenario, directories))
    records = [directory.absolute() / RECORD_FILE for directory in directories]
    options = [f"--report={report_path}", *([f"--html={html_path}"] if html_path else [])]
    options += ["--all-violations"] * prints_all_violations
    status = subprocess.call(
        [get_program_path("vento-check"), scenario_path, *records, derived_path, *options],
        stdout=subprocess.DEVNULL if is_quiet else None,
    )
    if status < 0:
        raise LabError(f"vento-check was terminated by signal {-status}")
    if status == 1 and report_path.is_file():
        if evidence := describe_overload(json.loads(report_path.read_text())):
            mark_report_failed(report_path, "host_overload", evidence)
            print_message(f"vento-lab: the host could not carry the run: {evidence}")
            return 2
    return status
