"""Faults whose targets a scenario cannot name, because they depend on the groups that the daemons formed."""

from collections import Counter
from collections.abc import Callable, Iterator
from random import Random

from acceptance.runners import LEVEL_COUNT, Run
from acceptance.split_cases import list_parts
from acceptance.topology import Document, build_graph, find_shortest_path, list_bridges, list_components
from vento_lab import LabError, Operation
from vento_lab.scenario import NodePair

FAULT_COUNT = 4
DOWNTIME_S = 30
RECOVERY_S = 15
_MOVE_TIMEOUT_S = 30


def _list_flow_paths(scenario: Document) -> list[list[int]]:
    graph = build_graph(scenario)
    return [find_shortest_path(graph, flow["source"], flow["target"]) for flow in scenario["flows"]]


def _play_faults(run: Run, draw_fault: Callable[[], tuple[Operation, Operation] | None]) -> None:
    """`draw_fault` returns a fault and its repair, or None if the current groups allow none."""
    random = Random(0)
    for index in range(FAULT_COUNT):
        # A fault has no fixed phase to the daemons' timers.
        run.advance_time(RECOVERY_S + random.random())
        operations = draw_fault()
        if operations is None and index == 0:
            raise LabError("the groups of this mesh allow no such fault; use another seed or more nodes")
        if operations is None:
            return
        fault, repair = operations
        run.apply_operation(fault)
        run.advance_time(DOWNTIME_S)
        run.apply_operation(repair)


def reboot_coordinators(run: Run, scenario: Document) -> None:
    """Each fault hits the coordinator that is a transit node of the most flows that have another path."""
    graph = build_graph(scenario)
    paths = _list_flow_paths(scenario)
    fault_counts: Counter[int] = Counter()

    def count_rerouted_flows(node: int) -> int:
        components = list_components(graph, graph.keys() - {node})
        return sum(node in path and {path[0], path[-1]} <= components[0] for path in paths)

    def draw_fault() -> tuple[Operation, Operation]:
        groups = {group for level in range(1, LEVEL_COUNT + 1) for group in run.view.list_groups(level)}
        nodes = sorted({node for group, node in run.view.coordinators.items() if group in groups})
        if not nodes:
            raise LabError("the record names no coordinator")
        node = max(nodes, key=lambda node: count_rerouted_flows(node) / (1 + 9 * fault_counts[node]))
        fault_counts[node] += 1
        return Operation("power_off", [node]), Operation("start", [node])

    _play_faults(run, draw_fault)


def split_groups(run: Run, scenario: Document) -> None:
    """Each fault takes the carrier from the busiest link whose loss splits a group, but not the mesh."""
    paths = _list_flow_paths(scenario)
    flow_counts = Counter((min(hop), max(hop)) for path in paths for hop in zip(path, path[1:]))

    def list_splitting_links() -> Iterator[NodePair]:
        groups = [item for level in range(1, LEVEL_COUNT) for item in run.view.list_groups(level).items()]
        for link, _ in flow_counts.most_common():
            graph = build_graph(scenario, [link])
            if len(list_components(graph, graph)) == 1 and any(
                len(list_parts(run.view, graph, group, holders)) > 1 for group, holders in groups
            ):
                yield link

    def draw_fault() -> tuple[Operation, Operation] | None:
        link = next(list_splitting_links(), None)
        if link is None:
            return None
        flow_counts[link] = 0
        return Operation("link_down", links=[link]), Operation("link_up", links=[link])

    _play_faults(run, draw_fault)


def kill_moving_coordinator(run: Run, scenario: Document) -> None:
    """Merges the islands, and kills the top coordinator of the smallest one as it starts to move."""
    bridges = list_bridges(scenario)
    graph = build_graph(scenario, bridges)
    member = min(list_components(graph, graph)[-1])
    run.advance_time(scenario["events"][0]["at_s"])
    view = run.view
    groups = (view.get_group(member, level) or "" for level in range(LEVEL_COUNT, 0, -1))
    coordinators = [view.coordinators[group] for group in groups if group in view.coordinators]
    if not coordinators:
        raise LabError("the smallest island has no coordinator")
    node = coordinators[0]
    locator = view.get_locator(node)
    view.move_steps.clear()
    run.apply_operation(Operation("link_up", links=bridges))

    def is_moving() -> bool:
        return view.get_locator(node) != locator or any(step.node == node for step in view.move_steps)

    if run.wait_until(is_moving, _MOVE_TIMEOUT_S, step_s=0.01) > _MOVE_TIMEOUT_S:
        raise LabError(f"node {node} began no move within {_MOVE_TIMEOUT_S} s")
    run.apply_operation(Operation("kill", [node]))
