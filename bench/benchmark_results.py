"""The result of one run of the benchmark. Its file is complete in itself, so hosts can share the runs."""

import json
from collections.abc import Iterable, Mapping
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

_SUFFIX = ".result.json"


@dataclass(frozen=True)
class RunResult:
    case_name: str
    seed: int
    daemon: str
    runner: str
    exit_status: int
    # Has only `wall_time_s` if the runner wrote no report.
    report: Mapping[str, Any]

    def write_file(self, directory: Path) -> None:
        path = directory / f"{self.case_name}-{self.seed}-{self.daemon}{_SUFFIX}"
        path.write_text(json.dumps(asdict(self)) + "\n")


def read_results(paths: Iterable[Path]) -> list[RunResult]:
    """Searches each directory recursively. Raises ValueError for a file that is not a result."""
    results = []
    for path in paths:
        for file_path in sorted(path.rglob(f"*{_SUFFIX}")) if path.is_dir() else [path]:
            try:
                results.append(RunResult(**json.loads(file_path.read_text())))
            except (TypeError, ValueError) as error:
                raise ValueError(f"{file_path} is not a result of bench/run: {error}") from error
    return results
