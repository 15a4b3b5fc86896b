"""The files of a run, and the lab's own lines in its record. See docs/record-format.md."""

import json
import re
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .errors import LabError
from .scenario import Scenario

SCENARIO_FILE = "scenario.json"
RECORD_FILE = "record.jsonl"
FLOW_COUNTS_FILE = "flow-counts.csv"
DERIVED_RECORD_FILE = "derived.jsonl"
LOG_FILE = "daemons.log"


def get_boottime() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def read_complete_lines(path: Path) -> Iterator[str]:
    """Skips blank lines, and a last line that a dying host left incomplete."""
    with path.open(encoding="utf-8-sig") as file:
        yield from (line for line in file if line.endswith("\n") and line.strip())


def read_typed_lines(path: Path, *line_types: str) -> Iterator[Any]:
    """Parses only the lines of `line_types`."""
    pattern = re.compile('"type": *"(?:' + "|".join(line_types) + ')"')
    return map(json.loads, filter(pattern.search, read_complete_lines(path)))


class Record:
    def __init__(self, directory: Path, scenario: Scenario) -> None:
        self.directory = directory.absolute()
        self.path = self.directory / RECORD_FILE
        # The CLOCK_BOOTTIME value at which `t` is 0.
        self.origin_s = get_boottime()
        directory.mkdir(parents=True, exist_ok=True)
        if any(directory.iterdir()):
            raise LabError(f"the record directory {directory} is not empty")
        (directory / SCENARIO_FILE).write_text(scenario.text)
        # Threads and workers append to the file concurrently, each line with a single write.
        self._file = self.path.open("ab", buffering=0)

    def get_time(self) -> float:
        return get_boottime() - self.origin_s

    def write_line(self, line_type: str, **fields: object) -> None:
        """`t` is the current time unless `fields` has it."""
        line = {"type": line_type, "t": round(self.get_time(), 6), **fields}
        self._file.write(json.dumps(line, separators=(",", ":")).encode() + b"\n")

    def close(self) -> None:
        self._file.close()
