"""Splits aimed at the groups that the daemons formed, and the cost of random single failures."""

import itertools
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial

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


def _list_parts(view: MeshView, graph: Graph, group: str, holders: set[int]) -> list[set[int]]:
    """Returns the `holders` in each connected part of `group`, largest first."""
    components = list_components(graph, holders | view.list_supporters(group))
    return sorted(filter(None, (component & holders for component in components)), key=len, reverse=True)


def _draw_split(
    trial: Trial, view: MeshView, scenario: Document, kind: _SplitKind
) -> tuple[str, list[NodePair]] | None:
    """Returns a group and the links to cut, or None if the mesh has no such split."""
    graph = build_graph(scenario)
    groups = list(view.list_groups(kind.level).items())
    for _ in range(_SEARCH_ATTEMPT_COUNT):
        group, holders = trial.random.choice(groups)
        members, coordinator = holders | view.list_supporters(group), view.coordinators.get(group)
        if coordinator is None:
            continue
        start = coordinator if kind.has_coordinator else trial.random.choice(sorted(holders))
        size = max(1, round(len(members) * trial.random.uniform(0.15, 0.45)))
        region = set(search_breadth_first(graph, start, members)[:size])
        outside = (members if kind.has_outside_path else set(graph)) - region
        # The region takes the fragments that it would strand, so that the cut leaves two sides.
        remainder = list_components(graph, outside)[0] if outside else outside
        region |= outside - remainder
        links = [(node, peer) for node in sorted(region) for peer in graph[node] if peer in remainder]
        if not links or not region & holders or (coordinator in region) != kind.has_coordinator:
            continue
        cut_graph = build_graph(scenario, links)
        largest_part = _list_parts(view, cut_graph, group, holders)[0]
        has_outside_path = len(list_components(cut_graph, cut_graph)) == 1
        is_minority = 2 * len(largest_part) > len(holders) and not largest_part & region
        if is_minority and has_outside_path == kind.has_outside_path:
            return group, links
    return None


def _is_repaired(run: Run, graph: Graph, groups: Iterable[str]) -> bool:
    """Returns whether the mesh is settled, with the locators of each group in at most one part."""
    view = run.view
    return run.get_progress().settled and all(
        len(_list_parts(view, graph, group, {node for node in graph if view.has_locator_in(node, group)}))
        <= 1
        for group in groups
    )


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
    repair_times: defaultdict[bool, list[float]] = defaultdict(list)
    missing_count = 0
    for level, has_outside_path in itertools.product(range(top_level, 0, -1), outside_paths):
        # No path lies outside the whole network.
        if has_outside_path and level == top_level:
            continue
        for has_coordinator in (True,) if trial.is_quick else (True, False):
            run.advance_time(3)
            split = _draw_split(
                trial, run.view, scenario, _SplitKind(level, has_outside_path, has_coordinator)
            )
            if split is None:
                missing_count += 1
                continue
            group, links = split
            run.apply_operation(Operation(cut, links=links))
            is_repaired = partial(_is_repaired, run, build_graph(scenario, links), [group])
            repair_s = run.wait_until(is_repaired, _REPAIR_TIMEOUT_S)
            repair_times[has_outside_path].append(repair_s)
            name = f"level_{level}_{'outside_path' if has_outside_path else 'isolated'}"
            trial.add_measurement(f"{name}{'_with_coordinator' if has_coordinator else ''}_s", repair_s)
            run.apply_operation(Operation("link_up", links=links))
            run.wait_until_settled()
    trial.add_measurement("impossible_split_count", missing_count, "= 0", needs_full_size=True)
    trial.add_measurement("repair_max_s", max(itertools.chain(*repair_times.values()), default=None), "<= 60")
    if times := repair_times[True]:
        trial.add_measurement("outside_path_repair_max_s", max(times), "<= 10", needs_full_size=True)
    trial.finish_run(run)


def run_single_failures(trial: Trial) -> None:
    """Fails one node or link at a time. Leaves and their links are exempt, since they split off nothing."""
    scenario = trial.generate_scenario("cold-start", nodes=trial.node_count)
    graph = build_graph(scenario)
    routers = [node for node in graph if len(graph[node]) > 1]
    transit_links = [link for link in list_links(scenario) if all(node in routers for node in link)]
    run = trial.start_run(scenario, Settings(trial.select_group_sizes(), changes_any_link=True))
    failure_count = 2 if trial.is_quick else max(2, trial.node_count // 10)
    split_count = renumbered_count = majority_count = 0
    for index in range(failure_count):
        run.advance_time(5)
        if index % 2 == 0:
            nodes = [trial.random.choice(routers)]
            links = [(nodes[0], peer) for peer in graph[nodes[0]]]
            failure, repair = Operation("power_off", nodes), Operation("start", nodes)
        else:
            links = [trial.random.choice(transit_links)]
            failure, repair = Operation("link_cut", links=links), Operation("link_up", links=links)
        cut_graph = build_graph(scenario, links)
        splits = {
            group: parts
            for level in range(1, _count_levels(run.view) + 1)
            for group, holders in run.view.list_groups(level).items()
            if len(parts := _list_parts(run.view, cut_graph, group, holders - set(failure.nodes))) > 1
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
    percent = 100 * renumbered_count / failure_count
    trial.add_measurement("larger_part_renumbered_percent", percent, "< 2", needs_full_size=True)
    trial.add_measurement("majority_renumbered_percent", 100 * majority_count / failure_count)
    trial.add_measurement("split_repair_max_s", report["split_repair_max_s"])
