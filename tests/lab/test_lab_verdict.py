"""Telling an overloaded host from a violation."""

import pytest
from vento_lab.verdict import describe_overload


@pytest.mark.parametrize(
    "late_count, other_count, is_overload", [(3, 0, True), (2, 0, False), (100, 1, False)]
)
def test_late_answers_must_explain_every_violation(late_count, other_count, is_overload):
    counts = {"traffic_continuity": 2, "route_convergence": 1, "group_connectivity": other_count}
    report = {
        "promises": {name: {"violation_count": count} for name, count in counts.items()},
        "end_conditions": {"violation_count": 0},
        "mover_probe_failure_count": 2,
        "sampled_probe_failure_count": 1,
        "counters": {"late_probe_answers": late_count},
    }
    assert bool(describe_overload(report)) == is_overload
