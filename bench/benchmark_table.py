"""Summarizes the runs of a benchmark as a Markdown table."""

import math
import statistics
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from benchmark_cases import Case


@dataclass(frozen=True)
class RunResult:
    case_name: str
    daemon: str
    exit_status: int
    # Has only `wall_time_s` if the run failed.
    report: Mapping[str, Any]


def _format_number(value: float) -> str:
    if math.isinf(value):
        return "none"
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def _summarize_field(results: Sequence[RunResult], field: str) -> str:
    """A run without a value, such as one that never settled, ranks as the worst."""
    values = [math.inf if result.report.get(field) is None else result.report[field] for result in results]
    return f"{_format_number(statistics.median(values))} / {_format_number(max(values))}" if values else ""


def _format_share(outcomes: Sequence[bool]) -> str:
    return f"{sum(outcomes)} of {len(outcomes)}" if outcomes else ""


def format_table(cases: Sequence[Case], daemons: Sequence[str], results: Sequence[RunResult]) -> str:
    rows = [["Case", "Measure (median / worst)", *daemons], ["---", "---", *["--:"] * len(daemons)]]
    for case in cases:
        columns = [
            [run for run in results if (run.case_name, run.daemon) == (case.name, name)] for name in daemons
        ]
        for field in (*case.report_fields, "wall_time_s"):
            rows.append([case.name, f"`{field}`", *(_summarize_field(runs, field) for runs in columns)])
        passed = (_format_share([run.exit_status == 0 for run in runs]) for runs in columns)
        saturated = (
            _format_share([run.report.get("host_saturated", False) for run in runs]) for runs in columns
        )
        rows += [
            [case.name, "runs that passed", *passed],
            [case.name, "runs on a saturated host", *saturated],
        ]
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)
