"""Markdown tables and the percentiles in them."""

import math
from collections.abc import Iterable, Sequence


def get_percentile(values: Iterable[float], percent: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(len(ordered) * percent / 100) - 1)]


def _format_cell(value: object) -> str:
    """A float is a time in seconds."""
    if not isinstance(value, float):
        return str(value)
    return "never" if math.isinf(value) else f"{value:.3f}"


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    """Returns no text for a table without rows."""
    lines = [list(map(_format_cell, row)) for row in rows]
    table = [header, ["---"] * len(header), *lines] if lines else []
    return "".join(f"| {' | '.join(cells)} |\n" for cells in table)
