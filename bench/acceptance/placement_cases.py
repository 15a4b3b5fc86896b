"""Crowds, a nearly full and an exhausted address space, and the quality of the resulting hierarchy."""

import math
from pathlib import Path

from vento_lab import Operation

from .runners import Run, Settings
from .topology import Document, add_joiner, build_graph
from .trial import Trial

_SMALL_GROUP_SIZE = 4
_NEARLY_FULL_SHARE = 0.9
_HALF_FULL_SHARE = 0.5
_SHORT_LEASE_S = 20
# Joiners per node of the initial mesh.
_CROWD_RATIO = 0.3


def _fit_group_sizes(capacity: float) -> list[int]:
    """Returns small group sizes that give at least `capacity` locators. The top level takes the remainder."""
    sizes = [_SMALL_GROUP_SIZE] * 2
    while capacity / math.prod(sizes) > 2 * _SMALL_GROUP_SIZE:
        sizes.append(_SMALL_GROUP_SIZE)
    return [*sizes, math.ceil(capacity / math.prod(sizes))]


def measure_joins(trial: Trial, run: Run, scenario: Document, max_latency_target: str = "") -> None:
    """Covers the nodes that `scenario` starts late. The report also counts the lab's start batches."""
    nodes = [node["id"] for node in scenario["nodes"] if not node["up"]]
    view = run.view
    latencies = sorted(
        view.join_times[node] - view.start_times[node] for node in nodes if node in view.join_times
    )
    trial.add_measurement("join_count", len(latencies), f"= {len(nodes)}")
    for name, share, target in (("p50", 0.5, ""), ("p99", 0.99, ""), ("max", 1, max_latency_target)):
        latency_s = latencies[math.ceil(share * len(latencies)) - 1] if latencies else None
        trial.add_measurement(f"join_latency_{name}_s", latency_s, target, needs_full_size=True)


def _play_crowd(
    trial: Trial,
    node_count: int,
    hub_count: int,
    settings: Settings,
    shape: str = "hubs",
    crowd_ratio: float = _CROWD_RATIO,
) -> tuple[Run, Document]:
    crowd_size = round(crowd_ratio * node_count)
    flow_count = 8
    scenario = trial.generate_scenario(
        "crowd",
        shape=shape,
        nodes=node_count,
        crowd_size=crowd_size,
        hub_count=hub_count,
        flow_count=flow_count,
    )
    # The generator draws uneven rates, but every flow needs 1,000 packets while the crowd joins.
    # The flows of the load profile follow these, and keep their rates.
    for flow in scenario["flows"][:flow_count]:
        flow["rate_pps"] = 400
    run = trial.start_run(scenario, settings)
    run.play_events(scenario)
    report = trial.finish_run(run)
    measure_joins(trial, run, scenario)
    trial.add_measurement("mover_probe_count", report["mover_probe_count"])
    trial.add_measurement("mover_probe_failure_count", report["mover_probe_failure_count"], "= 0")
    trial.add_measurement("worst_flow_loss_percent", report["worst_flow_loss_percent"], "< 0.1")
    packet_count = min(flow["migration_sent_count"] for flow in report["flows"][:flow_count])
    trial.add_measurement("packets_per_flow_during_moves", packet_count, ">= 1000", needs_full_size=True)
    first_start_s = run.view.start_times[scenario["events"][0]["nodes"][0]]
    report["start_interval_s"] = report["last_event_s"] - first_start_s
    trial.add_measurement("start_interval_s", report["start_interval_s"])
    return run, report


def _count_group_move_levels(run: Run) -> int:
    """A new sibling group also makes a move, a join, but has no nodes yet."""
    moves = [step for step in run.view.move_steps if step.step == "switch" and step.reason != "join"]
    return len({move.level for move in moves} - {0})


def run_crowd(trial: Trial, hub_count: int) -> None:
    _, report = _play_crowd(trial, trial.node_count, hub_count, Settings(trial.select_group_sizes()))
    routed_s = None if report["settled_s"] is None else report["start_interval_s"] + report["settled_s"]
    trial.add_measurement("first_start_to_all_routed_s", routed_s, "<= 10", needs_full_size=True)


def run_nearly_full_crowd(
    trial: Trial, hub_count: int, shape: str = "hubs", crowd_ratio: float = _CROWD_RATIO
) -> None:
    sizes = _fit_group_sizes(1.3 * trial.node_count / _NEARLY_FULL_SHARE)
    node_count = int(_NEARLY_FULL_SHARE * math.prod(sizes) / (1 + crowd_ratio))
    run, report = _play_crowd(trial, node_count, hub_count, Settings(sizes), shape, crowd_ratio)
    trial.add_measurement("occupancy_percent", 100 * report["node_count"] / math.prod(sizes))
    trial.add_measurement("settled_s", report["settled_s"], "<= 10", needs_full_size=True)
    # Before a smaller crowd arrives, the initial mesh has taken every slot above level 2.
    target = ">= 2" if crowd_ratio > _CROWD_RATIO else ""
    trial.add_measurement(
        "group_move_level_count", _count_group_move_levels(run), target, needs_full_size=True
    )
    path_lengths = [event["value"] for event in run.view.list_events("migration_path")]
    # Free slots and divisions can serve a small crowd alone, and the layout of real daemons has no seed.
    # `retirement_cases.run_bypass` forces a path at every size.
    trial.add_measurement(
        "migration_path_count", len(path_lengths), ">= 1", needs_full_size=trial.runner == "lab"
    )
    # Hubs make most groups adjacent, so only a graph of large diameter forces long paths.
    target = ">= 3" if shape == "rooftops" else ""
    trial.add_measurement(
        "max_migration_path_length", max(path_lengths, default=0), target, needs_full_size=True
    )
    conflict_count = len(run.view.list_events("migration_conflict"))
    trial.add_measurement("migration_conflict_count", conflict_count, ">= 1", needs_full_size=True)


def run_half_full_crowd(trial: Trial) -> None:
    """Upper levels fill first. In a nearly full space they have no free slot, so their groups stay."""
    sizes = _fit_group_sizes(1.3 * trial.node_count / _HALF_FULL_SHARE)
    run, report = _play_crowd(trial, trial.node_count, 3, Settings(sizes))
    trial.add_measurement("settled_s", report["settled_s"], "<= 10", needs_full_size=True)
    trial.add_measurement(
        "group_move_level_count", _count_group_move_levels(run), ">= 2", needs_full_size=True
    )


def run_exhaustion(trial: Trial) -> None:
    """Leaves join until no locator is left. More leaves are refused, and then as many others stop."""
    sizes = _fit_group_sizes(trial.node_count)
    capacity = math.prod(sizes)
    excess_count = max(2, capacity // 50)
    scenario = trial.generate_scenario("cold-start", nodes=capacity // 2) | {"may_exhaust": True}
    routers = list(build_graph(scenario))
    leaves = [add_joiner(scenario, trial.random.choice(routers)) for _ in range(capacity - len(routers))]
    excess_nodes = [add_joiner(scenario, trial.random.choice(routers)) for _ in range(excess_count)]
    run = trial.start_run(scenario, Settings(sizes, _SHORT_LEASE_S))

    def count_refused_nodes() -> int:
        refused_nodes = {event["node"] for event in run.view.list_events("join_refused")}
        return sum(not run.view.get_locator(node) for node in refused_nodes)

    run.apply_operation(Operation("start", leaves))
    trial.add_measurement("fill_s", run.wait_until(lambda: all(map(run.view.get_locator, leaves)), 300))
    run.apply_operation(Operation("start", excess_nodes))
    trial.add_measurement("refusal_s", run.wait_until(lambda: count_refused_nodes() >= excess_count, 60, 0.5))
    trial.add_measurement("refused_count", count_refused_nodes(), f"= {excess_count}")
    run.apply_operation(Operation("stop", trial.random.sample(leaves, excess_count)))
    admission_s = run.wait_until(lambda: all(map(run.view.get_locator, excess_nodes)), 300)
    trial.add_measurement("departure_to_admission_s", admission_s)
    trial.add_measurement("unaddressed_count", trial.finish_run(run)["unaddressed_count"], "= 0")


def run_hierarchy(trial: Trial, kind: str, graph: str | Path) -> None:
    """`kind` is "cold-start" or "growth", and `graph` is a shape of the generator or a topology file."""
    if isinstance(graph, Path):
        scenario = trial.generate_scenario(kind, topology=graph)
    else:
        node_count = round(0.6 * trial.node_count) + 1 if graph == "star" else trial.node_count
        scenario = trial.generate_scenario(kind, shape=graph, nodes=node_count)
    run = trial.start_run(scenario, Settings(trial.select_group_sizes(), is_cold_start=True))
    run.play_events(scenario)
    report = trial.finish_run(run)
    trial.add_measurement("node_count", report["node_count"])
    for name in ("unaddressed_count", "redundant_identity_count"):
        trial.add_measurement(name, report[name], "= 0")
    for name, target in (("route_count_mean", "<= 100"), ("stretch_mean", "<= 1.25")):
        trial.add_measurement(name, report[name], target, needs_full_size=True)
    identity_percent = 100 * report["connectivity_identity_count"] / report["node_count"]
    trial.add_measurement("identity_percent", identity_percent, "<= 5", needs_full_size=True)
