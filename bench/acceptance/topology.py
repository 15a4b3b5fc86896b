"""Scenario documents, and the graph algorithms that the cases need."""

import json
import subprocess
import tempfile
from collections.abc import Collection, Iterable, Mapping
from typing import Any

from vento_lab import get_program_path
from vento_lab.scenario import NodePair

Document = dict[str, Any]
Graph = Mapping[int, Collection[int]]


def generate_scenario(kind: str, seed: int, **options: object) -> Document:
    """`options` are those of `vento-sim generate`, with underscores for hyphens."""
    arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    command = [str(get_program_path("vento-sim")), "generate", kind, f"--seed={seed}", *arguments]
    scenario: Document = json.loads(subprocess.check_output(command))
    return scenario


def apply_radio_profile(scenario: Document, seed: int) -> None:
    """Gives radio attributes to the links that have no rate and no delay."""
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump(scenario, file)
        file.flush()
        radio_links = generate_scenario("cold-start", seed, topology=file.name)["links"]
    for link, radio_link in zip(scenario["links"], radio_links):
        link.update({name: radio_link[name] for name in ("rate_kbit", "delay_ms", "loss_percent")})


def add_node(scenario: Document, is_up: bool = True) -> int:
    node = len(scenario["nodes"])
    scenario["nodes"].append({"id": node, "up": is_up})
    return node


def add_link(scenario: Document, source: int, target: int, **attributes: object) -> NodePair:
    scenario["links"].append(dict(attributes, source=source, target=target))
    return source, target


def add_chain(scenario: Document, node_count: int) -> list[int]:
    nodes = [add_node(scenario) for _ in range(node_count)]
    for source, target in zip(nodes, nodes[1:]):
        add_link(scenario, source, target)
    return nodes


def add_joiner(scenario: Document, neighbor: int) -> int:
    """Adds a leaf that has no power until it is started."""
    return add_link(scenario, neighbor, add_node(scenario, is_up=False))[1]


def list_links(scenario: Document) -> list[NodePair]:
    return [(link["source"], link["target"]) for link in scenario["links"]]


def list_bridges(scenario: Document) -> list[NodePair]:
    """Returns the links that start down."""
    return [(link["source"], link["target"]) for link in scenario["links"] if not link.get("up", True)]


def build_graph(scenario: Document, excluded_links: Iterable[NodePair] = ()) -> Graph:
    graph: dict[int, set[int]] = {node["id"]: set() for node in scenario["nodes"]}
    excluded = {frozenset(link) for link in excluded_links}
    for source, target in list_links(scenario):
        if frozenset((source, target)) not in excluded:
            graph[source].add(target)
            graph[target].add(source)
    return graph


def search_breadth_first(graph: Graph, start: int, allowed_nodes: Collection[int]) -> list[int]:
    order, visited = [start], {start}
    for node in order:
        found = [peer for peer in graph[node] if peer in allowed_nodes and peer not in visited]
        visited.update(found)
        order += found
    return order


def find_shortest_path(graph: Graph, source: int, target: int) -> list[int]:
    """`source` and `target` must be connected."""
    next_hops, order = {target: target}, [target]
    for node in order:
        found = [peer for peer in sorted(graph[node]) if peer not in next_hops]
        next_hops.update(dict.fromkeys(found, node))
        order += found
    path = [source]
    while path[-1] != target:
        path.append(next_hops[path[-1]])
    return path


def bypass_cut_vertices(scenario: Document) -> None:
    """Adds links until no single node connects two parts of an island."""
    graph = {node: set(peers) for node, peers in build_graph(scenario, list_bridges(scenario)).items()}
    for node, peers in graph.items():
        if len(peers) < 2:
            continue
        ends = [min(part & peers) for part in list_components(graph, graph.keys() - {node}) if part & peers]
        for source, target in zip(ends, ends[1:]):
            add_link(scenario, source, target)
            graph[source].add(target)
            graph[target].add(source)


def list_components(graph: Graph, nodes: Iterable[int]) -> list[set[int]]:
    """Returns the components of the subgraph that `nodes` induce, largest first."""
    remaining, components = set(nodes), []
    while remaining:
        components.append(set(search_breadth_first(graph, min(remaining), remaining)))
        remaining -= components[-1]
    return sorted(components, key=len, reverse=True)
