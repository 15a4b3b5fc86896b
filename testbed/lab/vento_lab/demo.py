"""The demonstration: two islands merge under traffic."""

import textwrap
from collections.abc import Iterator, Mapping
from ipaddress import IPv6Address
from itertools import groupby

from .daemons import Daemon
from .mesh import Mesh
from .runner import RunOptions, run_scenario
from .scenario import Scenario, parse_scenario

# Small groups, so that a few dozen nodes form a tree of several levels.
DEMO_GROUP_SIZES = "8,8,8,8,8,8"

_ISLANDS = (range(0, 24), range(24, 36))
_NODES_PER_HUB = 4


def create_demo_scenario() -> Scenario:
    """Each island is a ring of hubs with three leaves each. A slow, lossy bridge comes up between them."""
    links: list[dict[str, float]] = []
    flows = []
    for island in _ISLANDS:
        hubs = island[::_NODES_PER_HUB]
        links += [{"source": hubs[index - 1], "target": hub} for index, hub in enumerate(hubs)]
        links += [
            {"source": node - node % _NODES_PER_HUB, "target": node} for node in island if node not in hubs
        ]
        flows += [
            {"source": hub + 1, "target": hubs[index - 2] + 2, "rate_pps": 200}
            for index, hub in enumerate(hubs)
        ]
    source, target = (island[0] for island in _ISLANDS)
    links.append(
        {"source": source, "target": target, "up": False, "rate_kbit": 256, "delay_ms": 25, "loss_percent": 5}
    )
    return parse_scenario(
        {
            "nodes": [{"id": node} for island in _ISLANDS for node in island],
            "links": links,
            "events": [{"at_s": 1, "op": "link_up", "links": [[source, target]]}],
            "flows": flows,
            # route_convergence is checked once the topology has been stable for 30 s.
            "duration_s": 34,
        }
    )


def format_address_tree(paths: Mapping[int, tuple[str, ...]], indent: str = "") -> Iterator[str]:
    """Yields the lines of a tree. `paths` gives each node's network ID and positions, top level first."""
    nodes = sorted(paths, key=paths.__getitem__)
    first_path, last_path = paths[nodes[0]], paths[nodes[-1]]
    depth = 0
    while depth < len(first_path) - 1 and first_path[depth] == last_path[depth]:
        depth += 1
    label = indent + ".".join(first_path[:depth])
    if depth == len(first_path) - 1:
        members = " ".join(f"{paths[node][-1]}=n{node}" for node in nodes)
        yield from textwrap.wrap(f"{label}: {members}", 100, subsequent_indent=indent + "    ")
        return
    if depth > 0:
        yield f"{label}: {len(nodes)} nodes"
        indent += "  "
    for _, children in groupby(nodes, key=lambda node: paths[node][depth]):
        yield from format_address_tree({node: paths[node][depth:] for node in children}, indent)


def read_address_tree(mesh: Mesh) -> str:
    paths = {}
    for node in mesh.scenario.nodes:
        if locators := mesh.run_ventoctl(node, "status")["locators"]:
            address = IPv6Address(locators[0]).packed
            paths[node] = (f"network {address[2:10].hex()}", *address[10:].hex(" ").split())
    return "\n".join(format_address_tree(paths, "  ")) if paths else "  no node has an address"


def run_demo(daemon: Daemon, options: RunOptions) -> int:
    trees: list[str] = []

    def collect_tree(mesh: Mesh) -> None:
        trees.append(read_address_tree(mesh))
        if len(trees) == 2:
            print(f"\nAddress tree before the merge (groups, then position=node):\n{trees[0]}")
            print(f"\nAddress tree after the merge:\n{trees[1]}\n", flush=True)

    return run_scenario(create_demo_scenario(), daemon, options, collect_tree)
