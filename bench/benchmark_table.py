"""Summarizes the runs of a benchmark as a Markdown table."""

import math
import statistics
from collections.abc import Sequence

from benchmark_cases import VENTO_COLUMNS, Case
from benchmark_runner import RunResult

# The peers neither assign addresses nor renumber.
_VENTO_FIELDS = ("settled_s", "stable_reachable_s", "join_latency_p99_s", "join_latency_max_s")
_NOTES = """
`none`: the run never reached the state, could not measure the field, or wrote no report.
Yggdrasil is judged by sampled probes, and its bridge figures include the probes and flows.
"""


def select_results(results: Sequence[RunResult], case: Case, daemon: str) -> list[RunResult]:
    return [result for result in results if (result.case_name, result.daemon) == (case.name, daemon)]


def _format_number(value: float) -> str:
    if math.isinf(value):
        return "none"
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def _summarize_field(results: Sequence[RunResult], field: str) -> str:
    """A run without a value, such as one that never settled, ranks as the worst."""
    results = [result for result in results if result.daemon in VENTO_COLUMNS or field not in _VENTO_FIELDS]
    values = [math.inf if result.report.get(field) is None else result.report[field] for result in results]
    return f"{_format_number(statistics.median(values))} / {_format_number(max(values))}" if values else ""


def _format_share(outcomes: Sequence[bool]) -> str:
    return f"{sum(outcomes)} of {len(outcomes)}" if outcomes else ""


def format_table(cases: Sequence[Case], daemons: Sequence[str], results: Sequence[RunResult]) -> str:
    rows = [["Case", "Measure (median / worst)", *daemons], ["---", "---", *["--:"] * len(daemons)]]
    for case in cases:
        columns = [select_results(results, case, name) for name in daemons]
        for field in (*case.report_fields, "rtnl_wait_max_s", "wall_time_s"):
            rows.append([case.name, f"`{field}`", *(_summarize_field(runs, field) for runs in columns)])
        passed = (_format_share([run.exit_status == 0 for run in runs]) for runs in columns)
        saturated = (
            _format_share([run.report.get("host_saturated", False) for run in runs]) for runs in columns
        )
        rows += [
            [case.name, "runs that passed", *passed],
            [case.name, "runs on a saturated host", *saturated],
        ]
    return "".join(f"| {' | '.join(row)} |\n" for row in rows) + _NOTES
