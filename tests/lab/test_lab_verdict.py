"""Telling an overloaded host from a violation."""

import pytest
from vento_lab.verdict import describe_overload


@pytest.mark.parametrize(
    "is_unique, fields, expected",
    [
        (True, {"uncertainty_s": 0.5, "relay_backlog_max_s": 0.5, "counters": {"no_route_drops": 9}}, None),
        (True, {"counters": {"late_probe_answers": 3}}, "late_probe_answers is 3"),
        (True, {"relay_backlog_max_s": 1.5}, "relay_backlog_max_s is 1.5"),
        (False, {"relay_backlog_max_s": 1.5, "counters": {"late_probe_answers": 3}}, None),
        (False, {"uncertainty_s": 8}, "uncertainty_s is 8"),
    ],
)
def test_overload_evidence(is_unique, fields, expected):
    assert describe_overload({"promises": {"unique_addresses": {"held": is_unique}}, **fields}) == expected
