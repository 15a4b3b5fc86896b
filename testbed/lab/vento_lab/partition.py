"""Divides the nodes of a scenario among hosts, so that few links and few paths cross between them.

Every crossing costs a packet on the hosts' own network. journal/shards.md compares the alternatives.
"""

from collections import Counter, deque
from collections.abc import Mapping, Sequence
from functools import lru_cache
from itertools import accumulate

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


def _take_nodes(order: Sequence[int], weights: Mapping[int, int], total_weight: int) -> set[int]:
    """Returns the first nodes of `order`, whose weights add up to about `total_weight`."""
    totals = accumulate(weights[node] for node in order)
    return {node for node, total in zip(order, totals) if total - weights[node] // 2 <= total_weight}


def _divide_graph(graph: _Graph, weights: Mapping[int, int], part_count: int) -> list[list[int]]:
    """Bisects `graph` recursively, each time across the axis that cuts the fewest links."""
    if part_count == 1:
        return [list(graph)]
    if part_count >= len(graph):
        return [[node] for node in graph]
    first_part_count = part_count // 2
    weight = sum(weights[node] for node in graph) * first_part_count // part_count
    orders = [_sort_along_axis(graph, index) for index in range(_AXIS_COUNT)]
    first_side = min(
        filter(None, (_take_nodes(order[::step], weights, weight) for order in orders for step in (1, -1))),
        key=lambda side: sum(neighbor not in side for node in side for neighbor in graph[node]),
    )
    # Neither side gets more parts than it has nodes.
    second_size = len(graph) - len(first_side)
    first_part_count = max(min(first_part_count, len(first_side)), part_count - second_size)
    first, second = (
        {node: [neighbor for neighbor in graph[node] if neighbor in side] for node in sorted(side)}
        for side in (first_side, graph.keys() - first_side)
    )
    return _divide_graph(first, weights, first_part_count) + _divide_graph(
        second, weights, part_count - first_part_count
    )


def _find_representatives(scenario: Scenario) -> dict[int, int]:
    """Maps each node to the first of the nodes that must share its host, because segments connect them."""
    graph: dict[int, list[int]] = {node: [] for node in scenario.nodes}
    first_members: dict[int, int] = {}
    for link in scenario.links:
        for node in link.ends if link.segment else ():
            first_member = first_members.setdefault(link.segment, node)
            graph[node].append(first_member)
            graph[first_member].append(node)
    representatives: dict[int, int] = {}
    for node in scenario.nodes:
        if node not in representatives:
            representatives.update(dict.fromkeys(_measure_distances(graph, node), node))
    return representatives


def _cap_weights(weights: Mapping[int, int], part_count: int) -> dict[int, int]:
    """Lowers the weights above a part's share to that share, since such a node fills only one part."""
    remaining_weight = sum(weights.values())
    for weight in sorted(weights.values(), reverse=True)[: part_count - 1]:
        if weight * part_count <= remaining_weight:
            break
        remaining_weight -= weight
        part_count -= 1
    share = -(-remaining_weight // part_count)
    return {node: min(weight, share) for node, weight in weights.items()}


@lru_cache(maxsize=1)
def assign_hosts(scenario: Scenario, host_count: int) -> Mapping[int, int]:
    """Returns each node's host index. The result depends only on the arguments."""
    representatives = _find_representatives(scenario)
    weights = Counter(representatives.values())
    graph: dict[int, list[int]] = {node: [] for node in weights}
    for link in scenario.links:
        source, target = (representatives[node] for node in link.ends)
        if source != target:
            graph[source].append(target)
            graph[target].append(source)
    parts = _divide_graph(graph, _cap_weights(weights, host_count), host_count)
    # The hosts that segments force to take over twice their share come first, largest first.
    max_weight = 2 * len(scenario.nodes) / host_count
    parts.sort(key=lambda part: -max(max_weight, sum(weights[node] for node in part)))
    host_indexes = {node: index for index, part in enumerate(parts) for node in part}
    return {node: host_indexes[representative] for node, representative in representatives.items()}
