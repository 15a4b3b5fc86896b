"""Combines the record directories of a run, one per host, and has vento-check judge them."""

import json
import subprocess
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from .errors import LabError
from .programs import get_program_path
from .record import DERIVED_RECORD_FILE, FLOW_COUNTS_FILE, RECORD_FILE, SCENARIO_FILE
from .scenario import Scenario, load_scenario

# A host that dies has not yet logged the packets that it received in this last interval.
_UNLOGGED_INTERVAL_S = 0.5


@dataclass
class _Batch:
    first_send_s: float = float("inf")
    sent_count: int = 0
    received_count: int = 0


@dataclass(frozen=True)
class _HostFailure:
    time_s: float
    nodes: list[int]


def _read_complete_lines(path: Path) -> Iterator[str]:
    """Skips blank lines, and a last line that a dying host left incomplete."""
    with path.open(encoding="utf-8-sig") as file:
        yield from (line for line in file if line.endswith("\n") and line.strip())


def _find_host_failure(path: Path) -> _HostFailure | None:
    """A record without an `end` line is that of a host that lost power after its last line."""
    if any('"end"' in line and json.loads(line)["type"] == "end" for line in _read_complete_lines(path)):
        return None
    nodes, time_s = [], 0.0
    for line in map(json.loads, _read_complete_lines(path)):
        time_s = max(time_s, line["t"])
        if line["type"] == "host":
            nodes = line["nodes"]
    return _HostFailure(time_s, nodes)


def _add_flow_counts(path: Path, batches: defaultdict[tuple[int, int], _Batch]) -> None:
    for line in _read_complete_lines(path):
        flow, batch_number, first_send_s, sent_count, received_count = line.split(",")
        batch = batches[int(flow), int(batch_number)]
        batch.sent_count += int(sent_count)
        batch.received_count += int(received_count)
        if int(sent_count) > 0:
            batch.first_send_s = min(batch.first_send_s, float(first_send_s))


def derive_lines(scenario: Scenario, directories: Sequence[Path]) -> Iterator[dict[str, object]]:
    """Yields the lines that no single host can write: flow losses, and the power loss of hosts."""
    batches: defaultdict[tuple[int, int], _Batch] = defaultdict(_Batch)
    failures = []
    for directory in directories:
        try:
            _add_flow_counts(directory / FLOW_COUNTS_FILE, batches)
            if failure := _find_host_failure(directory / RECORD_FILE):
                failures.append(failure)
        except (ValueError, KeyError, TypeError) as error:
            raise LabError(f"{directory} has a malformed line: {error!r}") from error
    if len(failures) == len(directories):
        raise LabError("no record has an 'end' line: the run was interrupted")
    failure_times: defaultdict[int, list[float]] = defaultdict(list)
    for failure in failures:
        yield {"type": "operation", "t": failure.time_s, "op": "power_off", "nodes": failure.nodes}
        for node in failure.nodes:
            failure_times[node].append(failure.time_s)
    for (flow, _), batch in batches.items():
        times = failure_times[scenario.flows[flow].target]
        is_unlogged = any(0 <= time_s - batch.first_send_s < _UNLOGGED_INTERVAL_S for time_s in times)
        if batch.sent_count > 0 and not is_unlogged:
            yield {
                "type": "flow",
                "t": batch.first_send_s,
                "flow": flow,
                "sent_count": batch.sent_count,
                "lost_count": max(0, batch.sent_count - batch.received_count),
            }


def check_records(
    directories: Sequence[Path], report_path: Path, html_path: Path | None = None, is_quiet: bool = False
) -> int:
    """Writes the report, prints its summary unless `is_quiet`, and returns the exit status of vento-check."""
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
    status = subprocess.call(
        [get_program_path("vento-check"), scenario_path, *records, derived_path, *options],
        stdout=subprocess.DEVNULL if is_quiet else None,
    )
    if status < 0:
        raise LabError(f"vento-check was terminated by signal {-status}")
    return status
