"""The cases by name."""

from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

from . import aimed_fault_cases, outage_cases, placement_cases, restart_cases, retirement_cases, split_cases
from .trial import Trial

Case = Callable[[Trial], None]


def create_hierarchy_cases(graphs: Iterable[str | Path]) -> dict[str, Case]:
    return {
        f"{prefix}-{Path(graph).stem}": partial(placement_cases.run_hierarchy, kind=kind, graph=graph)
        for graph in graphs
        for prefix, kind in (("cold", "cold-start"), ("grown", "growth"))
    }


CASES: dict[str, Case] = {
    "crowd-at-hubs": partial(placement_cases.run_crowd, hub_count=3),
    "crowd-scattered": partial(placement_cases.run_crowd, hub_count=0),
    "nearly-full-at-hubs": partial(placement_cases.run_nearly_full_crowd, hub_count=3),
    "nearly-full-scattered": partial(placement_cases.run_nearly_full_crowd, hub_count=0),
    "nearly-full-rooftops": partial(placement_cases.run_nearly_full_crowd, hub_count=0, shape="rooftops"),
    "nearly-full-surge": partial(
        placement_cases.run_nearly_full_crowd, hub_count=0, shape="rooftops", crowd_ratio=1
    ),
    "half-full-at-hubs": placement_cases.run_half_full_crowd,
    "exhaustion": placement_cases.run_exhaustion,
    "bypass": partial(retirement_cases.run_bypass, mover_count=1),
    "mutual-bypass": partial(retirement_cases.run_bypass, mover_count=2),
    "cut-bypass": retirement_cases.run_cut_bypass,
    **create_hierarchy_cases(("hubs", "leaves", "dense", "rooftops", "star")),
    "aimed-faults": aimed_fault_cases.run_aimed_faults,
    "splits": partial(split_cases.run_splits, cut="link_down"),
    "silent-splits": partial(split_cases.run_splits, cut="link_cut"),
    "single-failures": split_cases.run_single_failures,
    "partition": outage_cases.run_partition,
    "three-islands": outage_cases.run_three_islands,
    "flapping-bridge": outage_cases.run_flapping_bridge,
    "power-loss": outage_cases.run_power_loss,
    "restarts": restart_cases.run_restarts,
}
