"""Summarizes the runs of a benchmark as a Markdown table."""

import math
import statistics
from collections.abc import Sequence

from benchmark_cases import CASES, Case
from benchmark_daemons import COLUMNS
from benchmark_results import RunResult

_SATURATED_CPU_PERCENT = 95
# The peers neither assign addresses nor renumber.
_VENTO_PREFIXES = ("settled", "stable", "join", "renumbered", "split", "larger_part")
# For all other fields, less is better.
_MAXIMIZED_FIELDS = ("delivered_percent", "tcp_mbit_per_s", "best_path_mbit_per_s")
_HOST_FIELDS = (
    "host_cpu_peak_percent",
    "host_cpu_scenario_percent",
    "host_stolen_percent",
    "rtnl_wait_max_s",
)
_NOTES = """
`none`: the run never reached the state, could not measure the field, or wrote no report.
Yggdrasil is judged by sampled probes, and its control figures include the probes and flows.
Its flows are encrypted, so they are not exempt from the links' configured loss.
"""


def _is_saturated(case: Case, result: RunResult) -> bool:
    """The cold start counts only in a case that measures it."""
    field = "host_cpu_peak_percent" if case.measures_cold_start else "host_cpu_scenario_percent"
    return bool(
        result.report.get(field, 0) + result.report.get("host_stolen_percent", 0) >= _SATURATED_CPU_PERCENT
    )


def _format_number(value: float) -> str:
    if math.isinf(value):
        return "none"
    return f"{value:,.0f}" if value >= 100 else f"{value:.{5 if value > 90 else 3}g}"


def _summarize_field(results: Sequence[RunResult], field: str) -> str:
    """A run without a value, such as one that never settled, ranks as the worst."""
    is_peer = any(result.daemon in COLUMNS and not COLUMNS[result.daemon].is_vento for result in results)
    if not results or (is_peer and field.startswith(_VENTO_PREFIXES)):
        return ""
    select_worst, missing = (min, -math.inf) if field in _MAXIMIZED_FIELDS else (max, math.inf)
    values = [missing if result.report.get(field) is None else result.report[field] for result in results]
    return f"{_format_number(statistics.median(values))} / {_format_number(select_worst(values))}"


def _format_share(outcomes: Sequence[bool]) -> str:
    return f"{sum(outcomes)} of {len(outcomes)}" if outcomes else ""


def _list_case_rows(
    case: Case, columns: Sequence[Sequence[RunResult]], includes_saturated: bool
) -> list[list[str]]:
    valid_columns = [
        [run for run in runs if includes_saturated or not _is_saturated(case, run)] for runs in columns
    ]
    rows = [
        [f"`{field}`", *(_summarize_field(runs, field) for runs in valid_columns)]
        for field in case.report_fields
    ]
    for field in ("node_count", *_HOST_FIELDS, "wall_time_s"):
        if any(field in run.report for runs in columns for run in runs):
            rows.append([f"`{field}`", *(_summarize_field(runs, field) for runs in columns)])
    outcomes = {
        "runs that passed": lambda run: run.exit_status == 0
        and (includes_saturated or not _is_saturated(case, run)),
        "runs within the strict limits": lambda run: run.report.get("strict_checks", {}).get("held", False),
        "runs with an inconclusive promise": lambda run: any(
            promise["status"] == "inconclusive" for promise in run.report.get("promises", {}).values()
        ),
        "runs on a saturated host": lambda run: _is_saturated(case, run),
    }
    for name, get_outcome in outcomes.items() if not case.run_experiment else ():
        rows.append([name, *(_format_share(list(map(get_outcome, runs))) for runs in columns)])
    return [[case.name, *row] for row in rows]


def format_table(results: Sequence[RunResult], includes_saturated: bool = False) -> str:
    """Unless `includes_saturated` is set, a run on a saturated host gives no figure and is no pass."""
    order = {name: index for index, name in enumerate(COLUMNS)}
    keys = sorted({(result.runner, order.get(result.daemon, 0.5), result.daemon) for result in results})
    names = [f"{daemon} (simulated)" if runner == "sim" else daemon for runner, _, daemon in keys]
    rows = [["Case", "Measure (median / worst)", *names], ["---", "---", *["--:"] * len(keys)]]
    for case in CASES:
        runs = [result for result in results if result.case_name == case.name]
        columns = [[run for run in runs if (run.runner, run.daemon) == (key[0], key[2])] for key in keys]
        if runs:
            rows += _list_case_rows(case, columns, includes_saturated)
    return "".join(f"| {' | '.join(row)} |\n" for row in rows) + _NOTES
