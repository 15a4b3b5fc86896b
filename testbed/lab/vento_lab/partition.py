"""Divides the nodes of a scenario among hosts, so that few links and few paths cross between them.

Every crossing costs a packet on the hosts' own network. journal/shards.md compares the alternatives.
"""

from collections import deque
from collections.abc import Mapping, Sequence
from functools import lru_cache

from .scenario import Scenario

_Graph = Mapping[int, Sequence[int]]

_AXIS_COUNT = 6


def _measure_distances(graph: _Graph, start: int) -> dict[int, int]:
    """Returns the hop counts from `start` to the nodes of its component, in ascending order."""
    distances, queue = {start: 0}, deque([start])
    while queue:
        node = queue.popleft()
        for neighbor in graph[node]:
            if neighbor not in distances:
                distances[neighbor] = distances[node] + 1
                queue.append(neighbor)
    return distances


def _sort_along_axis(graph: _Graph, axis_index: int) -> list[int]:
    """Orders each component from one of its nodes to the node that is farthest from it."""
    order: dict[int, None] = {}
    for start in graph:
        if start in order:
            continue
        component = list(_measure_distances(graph, start))
        near = _measure_distances(graph, component[-1 - axis_index * len(component) // _AXIS_COUNT])
        far = _measure_distances(graph, next(reversed(near)))
        # A leaf has the key of its hub, and follows it.
        hubs = {node: graph[node][0] if len(graph[node]) == 1 else node for node in near}
        keys = {node: (near[hub] - far[hub], near[hub], hub) for node, hub in hubs.items()}
        order.update(dict.fromkeys(sorted(near, key=keys.__getitem__)))
    return list(order)


def _divide_graph(graph: _Graph, part_count: int) -> list[list[int]]:
    """Bisects `graph` recursively, each time across the axis that cuts the fewest links."""
    if part_count == 1:
        return [list(graph)]
    first_part_count = part_count // 2
    size = len(graph) * first_part_count // part_count
    orders = [_sort_along_axis(graph, index) for index in range(_AXIS_COUNT)]
    first_side = min(
        (set(order[::step][:size]) for order in orders for step in (1, -1)),
        key=lambda side: sum(neighbor not in side for node in side for neighbor in graph[node]),
    )
    first, second = (
        {node: [neighbor for neighbor in graph[node] if neighbor in side] for node in sorted(side)}
        for side in (first_side, graph.keys() - first_side)
    )
    return _divide_graph(first, first_part_count) + _divide_graph(second, part_count - first_part_count)


@lru_cache(maxsize=1)
def assign_hosts(scenario: Scenario, host_count: int) -> Mapping[int, int]:
    """Returns each node's host index. The result depends only on the arguments."""
    graph: dict[int, list[int]] = {node: [] for node in scenario.nodes}
    for link in scenario.links:
        source, target = link.ends
        graph[source].append(target)
        graph[target].append(source)
    return {node: index for index, part in enumerate(_divide_graph(graph, host_count)) for node in part}
