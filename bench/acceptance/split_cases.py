"""Splits aimed at the groups that the daemons formed, and the cost of random single failures."""

import itertools
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial
from random import Random

from vento_lab import Operation
from vento_lab.scenario import NodePair

from .mesh_view import MeshView
from .runners import LEVEL_COUNT, Run, Settings
from .topology import (
    Document,
    Graph,
    add_link,
    build_graph,
    list_components,
    list_links,
    search_breadth_first,
)
from .trial import Trial

_SEARCH_ATTEMPT_COUNT = 1000
_REPAIR_TIMEOUT_S = 90


@dataclass(frozen=True)
class _SplitKind:
    level: int
    has_outside_path: bool
    # Whether the smaller part has the group's coordinator.
    has_coordinator: bool


def _count_levels(view: MeshView) -> int:
    return 1 + sum(len(view.list_groups(level)) > 1 for level in range(1, LEVEL_COUNT))


def list_parts(view: MeshView, graph: Graph, group: str, holders: set[int]) -> list[set[int]]:
    """Returns the `holders` in each connected part of `group`, largest first."""
    components = list_components(graph, holders | view.list_supporters(group))
    return sorted(filter(None, (component & holders for component in components)), key=len, reverse=True)


def _draw_region(random: Random, graph: Graph, start: int, members: set[int]) -> set[int]:
    """Returns a connected set of `members` around `start`, of a random shape and up to 45% of them."""
    size = max(1, round(len(members) * random.uniform(0.15, 0.45)))
    region, frontier = {start}, sorted(graph[start])
    # Half of the regions are elongated, so that they can pass a hub without isolating its branches.
    is_elongated = random.random() < 0.5
    while frontier and len(region) < size:
        node = frontier.pop(-1 if is_elongated and len(region) > 1 else random.randrange(len(frontier)))
        if node in members and node not in region:
            region.add(node)
            frontier += sorted(graph[node])
    return region


def _draw_split(
    random: Random, view: MeshView, scenario: Document, kind: _SplitKind
) -> tuple[str, list[NodePair]] | None:
    """Returns a group and the links to cut, or None if the search finds no such split."""
    graph = build_graph(scenario)
    groups = [
        (group, holders, holders | view.list_supporters(group))
        for group, holders in view.list_groups(kind.level).items()
    ]
    for _ in range(_SEARCH_ATTEMPT_COUNT):
        group, holders, members = random.choice(groups)
        coordinator = view.coordinators.get(group)
        if coordinator is None:
            continue
        start = coordinator if kind.has_coordinator else random.choice(sorted(holders))
        region = _draw_region(random, graph, start, members)
        candidates = sorted(holders - region)
        if not candidates:
            continue
        # The larger part has most holders, so a random holder is usually in it.
        start = random.choice(candidates)
        larger_part = set(search_breadth_first(graph, start, members - region))
        if not len(holders) / 2 < len(larger_part & holders) < len(holders):
            continue
        # The region takes the fragments that it would isolate, so that the cut leaves two sides.
        nodes = members if kind.has_outside_path else set(graph)
        remainder = set(search_breadth_first(graph, start, nodes - (members - larger_part)))
        region = nodes - remainder
        if (coordinator in region) != kind.has_coordinator:
            continue
        links = [(node, peer) for node in sorted(region) for peer in graph[node] if peer in remainder]
        cut_graph = build_graph(scenario, links)
        if (len(search_breadth_first(cut_graph, start, graph)) == len(graph)) == kind.has_outside_path:
            return group, links
    return None


def _is_repaired(run: Run, graph: Graph, groups: Iterable[str]) -> bool:
    """Returns whether the mesh is settled, with the locators of each group in at most one part.

    Parts that only a detour connects have yet to be renumbered.
    """
    if not run.get_progress().settled:
        return False
    view = run.view
    detours = view.list_events("detour")
    for group in groups:
        holders = {node for node in graph if view.has_locator_in(node, group)}
        detour_nodes = {event["node"] for event in detours if group in event["detail"]}
        components = list_components(graph, holders | (view.list_supporters(group) - detour_nodes))
        if sum(bool(component & holders) for component in components) > 1:
            return False
    return True


def _measure_split(trial: Trial, run: Run, scenario: Document, cut: str, kind: _SplitKind) -> float | None:
    """Splits and heals a group. Returns the time until the renumbering."""
    run.advance_time(3)
    split = _draw_split(trial.random, run.view, scenario, kind)
    if split is None:
        return None
    group, links = split
    graph = build_graph(scenario, links)
    is_repaired = partial(_is_repaired, run, graph, [group])
    parts = list_parts(run.view, graph, group, run.view.list_groups(kind.level)[group])
    old_locators = {node: run.view.get_locator(node) for part in parts[1:] for node in part}

    def is_renumbered() -> bool:
        has_larger_part = any(run.view.has_locator_in(node, group) for node in parts[0])
        has_old_locator = any(run.view.get_locator(node) == old for node, old in old_locators.items())
        return (has_larger_part or not has_old_locator) and is_repaired()

    run.view.events.clear()
    run.apply_operation(Operation(cut, links=links))
    repair_s = run.wait_until(is_renumbered, _REPAIR_TIMEOUT_S)
    run.apply_operation(Operation("link_up", links=links))
    run.wait_until_settled()
    return repair_s


def run_splits(trial: Trial, cut: str, outside_paths: tuple[bool, ...] = (True, False)) -> None:
    """Splits one group after another with the operation `cut`, and heals each split after its repair."""
    scenario = trial.generate_scenario("cold-start", nodes=trial.node_count)
    # Half of the generated nodes are leaves. These links give more groups a path around them.
    for _ in range(max(20, trial.node_count // 10)):
        source, target = trial.random.sample(range(trial.node_count), 2)
        if target not in build_graph(scenario)[source]:
            add_link(scenario, source, target)
    sizes = (16, 8, 8, 8, 8, 8) if trial.node_count >= 200 else trial.select_group_sizes()
    run = trial.start_run(scenario, Settings(sizes, changes_any_link=True))
    top_level = _count_levels(run.view)
    kinds = [
        _SplitKind(level, has_outside_path, has_coordinator)
        for level, has_outside_path in itertools.product(range(top_level, 0, -1), outside_paths)
        for has_coordinator in ((True,) if trial.is_quick else (True, False))
        # No path lies outside the whole network.
        if not (has_outside_path and level == top_level) and trial.is_in_shard(level + has_coordinator)
    ]
    times: dict[_SplitKind, float] = {}
    # Every repair changes the groups, so a split that was impossible at first is searched again at the end.
    for kind in kinds * 2:
        if kind not in times and (result := _measure_split(trial, run, scenario, cut, kind)) is not None:
            times[kind] = result
            name = f"level_{kind.level}_{'outside_path' if kind.has_outside_path else 'isolated'}"
            trial.add_measurement(f"{name}{'_with_coordinator' if kind.has_coordinator else ''}_s", result)
    trial.add_measurement("impossible_split_count", len(kinds) - len(times), "= 0", needs_full_size=True)
    trial.add_measurement("repair_max_s", max(times.values(), default=None), "<= 60")
    if outside_times := [result for kind, result in times.items() if kind.has_outside_path]:
        trial.add_measurement("outside_path_repair_max_s", max(outside_times))
    trial.finish_run(run)


def run_single_failures(trial: Trial) -> None:
    """Fails one node or link at a time. Leaves and their links are exempt, since they split off nothing."""
    scenario = trial.generate_scenario("cold-start", nodes=trial.node_count)
    graph = build_graph(scenario)
    routers = [node for node in graph if len(graph[node]) > 1]
    transit_links = [link for link in list_links(scenario) if all(node in routers for node in link)]
    run = trial.start_run(scenario, Settings(trial.select_group_sizes(), changes_any_link=True))
    total_count = max(2, trial.shard_count, 0 if trial.is_quick else trial.node_count // 10)
    failure_count = sum(map(trial.is_in_shard, range(total_count)))
    split_count = renumbered_count = majority_count = 0
    for index in range(total_count):
        if index % 2 == 0:
            nodes = [trial.random.choice(routers)]
            links = [(nodes[0], peer) for peer in graph[nodes[0]]]
            failure, repair = Operation("power_off", nodes), Operation("start", nodes)
        else:
            links = [trial.random.choice(transit_links)]
            failure, repair = Operation("link_cut", links=links), Operation("link_up", links=links)
        if not trial.is_in_shard(index):
            continue
        run.advance_time(5)
        run.view.events.clear()
        cut_graph = build_graph(scenario, links)
        splits = {
            group: parts
            for level in range(1, _count_levels(run.view) + 1)
            for group, holders in run.view.list_groups(level).items()
            if len(parts := list_parts(run.view, cut_graph, group, holders - set(failure.nodes))) > 1
        }
        run.apply_operation(failure)
        run.advance_time(10)
        run.wait_until(partial(_is_repaired, run, cut_graph, splits), _REPAIR_TIMEOUT_S, step_s=0.25)
        # A part without the quorum may renumber a few seconds after the other parts.
        run.advance_time(10 if splits else 0)
        split_count += bool(splits)
        renumbered_sizes = [
            [len(part) for part in parts]
            for group, parts in splits.items()
            if not any(run.view.has_locator_in(node, group) for node in parts[0])
        ]
        renumbered_count += any(sizes[0] > sizes[1] for sizes in renumbered_sizes)
        majority_count += any(2 * sizes[0] > sum(sizes) + len(failure.nodes) for sizes in renumbered_sizes)
        run.apply_operation(repair)
        run.wait_until_settled()
    report = trial.finish_run(run)
    trial.add_measurement("failure_count", failure_count)
    trial.add_measurement("failures_that_split_a_group", split_count)
    trial.add_measurement("larger_part_renumbered_count", renumbered_count)
    percent = 100 * renumbered_count / failure_count
    trial.add_measurement("larger_part_renumbered_percent", percent)
    trial.add_measurement("majority_renumbered_percent", 100 * majority_count / failure_count)
    trial.add_measurement("split_repair_max_s", report["split_repair_max_s"])
