"""Experiments with TCP connections between stable addresses: moves, restarts and throughput."""

import json
import random
import re
import time
from collections import Counter
from collections.abc import Sequence

from acceptance.topology import Document
from stable_connections import get_address, run_connections, run_shell, start_iperf_server
from stable_mesh import (
    add_joiners,
    generate_topology,
    get_locators,
    make_chain,
    read_log,
    start_mesh,
    wait_for_moves,
)
from vento_lab import Mesh, Operation, Yggdrasil, parse_scenario
from vento_lab.stable_probe import list_connected_nodes, read_stable_address

_LAN_FLAGS = ("--lan-interface=lan", "--expose=::/64")
_SMALL_GROUPS = "--group-sizes=4,4,4,4,4,4"


def _count_moves(mesh: Mesh, nodes: Sequence[int]) -> Counter[str]:
    """Counts the completed moves of `nodes` and of groups that they have been in, by mover and reason."""
    holders = {mesh.run_ventoctl(node, "status")["incarnation"] for node in nodes}
    group_ids: dict[int, list[str]] = {}
    moves: Counter[str] = Counter()
    for node, record in sorted(read_log(mesh), key=lambda entry: float(entry[1]["boottime_s"])):
        if node in nodes and record["type"] == "groups":
            group_ids[node] = record["group_ids"]
        match = re.fullmatch(r"switch: level (\d) holder (\w+) .*\((.*)\)", record.get("detail", ""))
        if match and match[2] in holders.union(*group_ids.values()):
            moves[f"{'node' if match[1] == '0' else 'group'} {match[3]}"] += 1
    return moves


def _run_joins(document: Document, joiners: range, group_sizes_flag: str) -> Document:
    """Starts `joiners` one by one. Every earlier node is an end of connections."""
    endpoints = range(joiners.start)
    with start_mesh(document, group_sizes_flag, *_LAN_FLAGS) as mesh:
        with run_connections(mesh, list(zip(endpoints, endpoints[len(endpoints) // 2 :]))) as stalls:
            earlier_moves = _count_moves(mesh, endpoints)
            for node in joiners:
                mesh.apply_operation(Operation("start", [node]))
                time.sleep(0.4)
            wait_for_moves(mesh, endpoints)
            moves = _count_moves(mesh, endpoints) - earlier_moves
        return {**stalls, "endpoint_moves": moves}


def run_growth(seed: int, endpoint_count: int = 16, joiner_count: int = 70) -> Document:
    """Joiners force node migrations and divisions."""
    document = make_chain(endpoint_count, is_ring=True)
    joiners = add_joiners(document, joiner_count, list(range(endpoint_count)), seed)
    return _run_joins(document, joiners, _SMALL_GROUPS)


def run_group_migration(seed: int, endpoint_count: int = 20, joiner_count: int = 24) -> Document:
    """Once the top level is full, a level 2 group cannot divide, and moves a level 1 group to a sibling."""
    document = make_chain(endpoint_count, is_ring=True)
    joiners = add_joiners(document, joiner_count, [0], seed)
    return _run_joins(document, joiners, "--group-sizes=4,3,5")


def run_merge(seed: int, sizes: tuple[int, int] = (680, 320)) -> Document:
    """Both ends of each connection are in the smaller island, so they move at once."""
    document = generate_topology("merge", seed, island_sizes=f"{sizes[0]},{sizes[1]}")
    with start_mesh(document, *_LAN_FLAGS) as mesh:
        operation = mesh.scenario.events[0].operation
        islands = sorted((list_connected_nodes(mesh, node) for node in operation.links[0]), key=len)
        nodes = random.Random(seed).sample(islands[0], 4)
        previous = {node: get_locators(mesh, node) for node in nodes}
        with run_connections(mesh, list(zip(nodes[:2], nodes[2:]))) as stalls:
            mesh.apply_operation(operation)
            wait_for_moves(mesh, nodes)
        return {
            **stalls,
            "moved_endpoint_count": sum(get_locators(mesh, node) != previous[node] for node in nodes),
        }


def run_split(seed: int) -> Document:
    """Cuts a link of a ring inside a level 1 group. The connections run between the two ends of that link."""
    with start_mesh(make_chain(10, is_ring=True), _SMALL_GROUPS, *_LAN_FLAGS, is_relayed=True) as mesh:
        groups = [mesh.run_ventoctl(node, "status")["group_ids"][0] for node in mesh.scenario.nodes]
        inner_links = [
            link.ends for link in mesh.scenario.links if len({groups[end] for end in link.ends}) == 1
        ]
        ends = random.Random(seed).choice(inner_links)
        previous = [get_locators(mesh, node) for node in ends]
        with run_connections(mesh, [ends]) as stalls:
            mesh.apply_operation(Operation("link_down", links=[ends]))
            has_moved = mesh.wait_until(lambda: [get_locators(mesh, node) for node in ends] != previous, 60)
            wait_for_moves(mesh, ends)
        return {**stalls, "has_moved": has_moved}


def run_restart(seed: int) -> Document:
    """Restarts the daemon of each end, after SIGTERM and after SIGKILL."""
    with start_mesh(make_chain(5), *_LAN_FLAGS) as mesh:
        with run_connections(mesh, [(0, 4)]) as stalls:
            for node, name in zip(random.Random(seed).sample([0, 4], 2), ("stop", "kill")):
                mesh.apply_operation(Operation(name, [node]))
                time.sleep(1)
                mesh.apply_operation(Operation("start", [node]))
                wait_for_moves(mesh, [node])
        return {
            **stalls,
            "correspondent_counts": [
                mesh.run_ventoctl(node, "status")["correspondent_count"] for node in (0, 4)
            ],
        }


def run_throughput(seed: int) -> Document:
    """Measures TCP over three hops in Gbit/s, three times each in random order."""
    chain = make_chain(4)
    with start_mesh(chain) as mesh, start_mesh(chain, daemon=Yggdrasil(parse_scenario(chain))) as overlay:
        paths = {
            "locator": (mesh, get_locators(mesh, 3)[0]),
            "stable": (mesh, get_address(mesh, 3)),
            "yggdrasil": (overlay, str(read_stable_address(overlay, 3, "tun0"))),
        }
        for network in (mesh, overlay):
            start_iperf_server(network, 3)
        rates: dict[str, list[float]] = {name: [] for name in paths}
        for name in random.Random(seed).sample(list(paths), len(paths)) * 3:
            network, address = paths[name]
            report = json.loads(run_shell(network, 0, f"iperf3 --client {address} --json -t 3"))
            rates[name].append(round(report["end"]["sum_received"]["bits_per_second"] / 1e9, 2))
        return rates
