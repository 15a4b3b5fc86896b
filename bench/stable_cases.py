"""Experiments with stable addresses and real daemons. The tests run small versions of the same functions."""

import json
import random
import re
import statistics
import subprocess
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, contextmanager
from typing import Any

from stable_connections import (
    attach_lan_host,
    get_address,
    require,
    run_connections,
    run_shell,
    start_iperf_server,
)
from vento_lab import Daemon, Mesh, Operation, Ventod, Yggdrasil, get_program_path, parse_scenario
from vento_lab.stable_probe import StableProber, list_connected_nodes, read_stable_address

Document = dict[str, Any]
Pair = tuple[int, int]
SMALL_GROUPS = "--group-sizes=4,4,4,4,4,4"


def make_chain(node_count: int, steps: Sequence[int] = (1,), is_ring: bool = False) -> Document:
    """Links each node to those `steps` further on."""
    return {
        "nodes": [{"id": node} for node in range(node_count)],
        "links": [
            {"source": node, "target": (node + step) % node_count}
            for node in range(node_count)
            for step in steps
            if is_ring or node + step < node_count
        ],
    }


def generate_document(arguments: str, seed: int) -> Document:
    command = [str(get_program_path("vento-sim")), "generate", *arguments.split(), f"--seed={seed}"]
    return {**json.loads(subprocess.check_output(command)), "flows": []}


@contextmanager
def start_mesh(
    document: Document, *flags: str, is_relayed: bool = False, daemon: Daemon | None = None
) -> Iterator[Mesh]:
    scenario = parse_scenario(document)
    relayed_links = [link.ends for link in scenario.links if is_relayed]
    with Mesh(scenario, daemon or Ventod(flags), relayed_links=relayed_links) as mesh:
        wait_for_moves(mesh)
        for node in [] if daemon else scenario.initial_nodes:
            require(
                mesh.wait_until(lambda: read_stable_address(mesh, node), 70), f"node {node} has no tunnel"
            )
        yield mesh


def wait_for_moves(mesh: Mesh, nodes: Iterable[int] = ()) -> None:
    """Waits until the mesh has settled and `nodes` have released their old locators."""
    require(mesh.wait_until_settled(120), "the mesh did not settle within 120 s")
    for node in nodes:
        require(
            mesh.wait_until(lambda: len(get_locators(mesh, node)) == 1, 60), f"node {node} has two locators"
        )


def get_locators(mesh: Mesh, node: int) -> list[str]:
    return list(mesh.run_ventoctl(node, "status")["locators"])


def read_log(mesh: Mesh) -> Iterator[tuple[int, Document]]:
    for line in (mesh.record.directory / "daemons.log").read_text().split("\n")[:-1]:
        if match := re.fullmatch(r"\S+ node (\d+): (\{.*\})", line):
            yield int(match[1]), json.loads(match[2])


def _add_newcomers(document: Document, count: int, parents: list[int], seed: int) -> range:
    """Adds stopped nodes, each linked to one of `parents` or to an earlier newcomer."""
    generator = random.Random(seed)
    newcomers = range(len(document["nodes"]), len(document["nodes"]) + count)
    for node in newcomers:
        document["nodes"].append({"id": node, "up": False})
        document["links"].append(
            {"source": node, "target": generator.choice([*parents, *range(newcomers.start, node)])}
        )
    return newcomers


def _count_moves(mesh: Mesh, nodes: Sequence[int]) -> Counter[str]:
    """Counts the completed moves of `nodes` and of groups that they have been in, by mover and reason."""
    holders = {mesh.run_ventoctl(node, "status")["incarnation"] for node in nodes}
    group_ids: dict[int, list[str]] = {}
    moves: Counter[str] = Counter()
    for node, record in sorted(read_log(mesh), key=lambda entry: float(entry[1]["boottime_s"])):
        if node in nodes and record["type"] == "groups":
            group_ids[node] = record["group_ids"]
        match = re.fullmatch(r"drain: level (\d) holder (\w+) .*\((.*)\)", record.get("detail", ""))
        if match and match[2] in holders.union(*group_ids.values()):
            moves[f"{'node' if match[1] == '0' else 'group'} {match[3]}"] += 1
    return moves


def _add_lan_pairs(mesh: Mesh, pairs: list[Pair]) -> list[Pair]:
    return pairs + [
        (attach_lan_host(mesh, client), attach_lan_host(mesh, server)) for client, server in pairs
    ]


def run_growth(seed: int, endpoint_count: int = 16, newcomer_count: int = 70) -> Document:
    """Newcomers force migrations and divisions on routers whose own and LAN connections are running."""
    document, endpoints = make_chain(endpoint_count, is_ring=True), range(endpoint_count)
    newcomers = _add_newcomers(document, newcomer_count, list(endpoints), seed)
    with start_mesh(document, SMALL_GROUPS, "--lan-interface=lan") as mesh:
        pairs = _add_lan_pairs(mesh, list(zip(endpoints, endpoints[endpoint_count // 2 :])))
        earlier_moves = _count_moves(mesh, endpoints)
        with run_connections(mesh, pairs) as stalls:
            for node in newcomers:
                mesh.apply_operation(Operation("start", [node]))
                time.sleep(0.4)
            wait_for_moves(mesh, endpoints)
        return {**stalls, "endpoint_moves": _count_moves(mesh, endpoints) - earlier_moves}


def run_merge(seed: int, sizes: Pair = (680, 320)) -> Document:
    """Both ends of each connection are in the smaller island, so they move at once."""
    document = generate_document(f"merge --island-sizes={sizes[0]},{sizes[1]}", seed)
    with start_mesh(document, "--lan-interface=lan") as mesh:
        operation = mesh.scenario.events[0].operation
        islands = sorted((list_connected_nodes(mesh, node) for node in operation.links[0]), key=len)
        nodes = random.Random(seed).sample(islands[0], 4)
        previous = {node: get_locators(mesh, node) for node in nodes}
        with run_connections(mesh, _add_lan_pairs(mesh, list(zip(nodes[:2], nodes[2:])))) as stalls:
            mesh.apply_operation(operation)
            wait_for_moves(mesh, nodes)
        return {
            **stalls,
            "moved_endpoint_count": sum(get_locators(mesh, node) != previous[node] for node in nodes),
        }


def run_split(seed: int) -> Document:
    """Cuts a link of a ring inside a level 1 group. The connections run between the two ends of that link."""
    with start_mesh(
        make_chain(10, is_ring=True), SMALL_GROUPS, "--lan-interface=lan", is_relayed=True
    ) as mesh:
        groups = [mesh.run_ventoctl(node, "status")["group_ids"][0] for node in mesh.scenario.nodes]
        inner_links = [
            link.ends for link in mesh.scenario.links if len({groups[end] for end in link.ends}) == 1
        ]
        ends = random.Random(seed).choice(inner_links)
        previous = [get_locators(mesh, node) for node in ends]
        with run_connections(mesh, _add_lan_pairs(mesh, [ends])) as stalls:
            mesh.apply_operation(Operation("link_down", links=[ends]))
            has_moved = mesh.wait_until(lambda: [get_locators(mesh, node) for node in ends] != previous, 60)
            wait_for_moves(mesh, ends)
        return {**stalls, "has_moved": has_moved}


def run_restart(seed: int) -> Document:
    """Restarts the daemon of each end, after SIGTERM and after SIGKILL."""
    with start_mesh(make_chain(5), "--lan-interface=lan") as mesh:
        with run_connections(mesh, _add_lan_pairs(mesh, [(0, 4)])) as stalls:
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


def _measure_delays(mesh: Mesh, prober: StableProber, pairs: Sequence[Pair]) -> dict[Pair, float]:
    """Sends one packet per pair, 100 per second. Returns the delays of those that arrived."""
    delays: dict[Pair, float] = {}

    def collect_delays(targets: Iterable[int]) -> bool:
        for target in targets:
            delays.update(((source, target), delay_s) for source, delay_s in prober.receive_packets(target))
        return len(delays) >= len(pairs)

    for source, target in pairs:
        prober.send_packet(source, target)
        time.sleep(0.01)
        collect_delays([target])
    mesh.wait_until(lambda: collect_delays({target for _, target in pairs}), 5)
    return delays


def _draw_new_pairs(nodes: list[int], count: int, seed: int) -> list[Pair]:
    """Draws uniform sources and Zipf-distributed targets. No pair repeats, in either direction."""
    generator = random.Random(seed)
    targets, weights = generator.sample(nodes, len(nodes)), [1 / (rank + 1) for rank in range(len(nodes))]
    pairs: dict[frozenset[int], Pair] = {}
    while len(pairs) < min(count, len(nodes) * (len(nodes) - 1) // 2):
        pair = generator.choice(nodes), generator.choices(targets, weights)[0]
        if pair[0] != pair[1]:
            pairs[frozenset(pair)] = pair
    return list(pairs.values())


def run_first_packet(seed: int, node_count: int = 1000) -> Document:
    """Compares the delay of the first packet of a pair with the round trip of later packets."""
    document = generate_document(f"cold-start --nodes={node_count}", seed)
    for link in document["links"]:
        link["delay_ms"] = 5
    with start_mesh(document) as mesh, closing(StableProber(mesh, set(mesh.scenario.nodes))) as prober:
        time.sleep(node_count / 200)
        pairs = _draw_new_pairs(mesh.scenario.nodes, node_count, seed)
        first = _measure_delays(mesh, prober, pairs)
        forward = _measure_delays(mesh, prober, pairs)
        backward = _measure_delays(mesh, prober, [pair[::-1] for pair in pairs])
    complete = [pair for pair in first if pair in forward and pair[::-1] in backward]
    ratios = [first[pair] / (forward[pair] + backward[pair[::-1]]) for pair in complete]
    percentiles = statistics.quantiles(ratios, n=100, method="inclusive")
    return {
        "lost_count": len(pairs) - len(complete),
        "round_trips_p50": round(percentiles[49], 2),
        "round_trips_p99": round(percentiles[98], 2),
        "round_trips_max": round(max(ratios), 2),
    }


def run_server_move(seed: int, correspondent_count: int = 1000, group_size: int = 64) -> Document:
    """Newcomers join at a server until it moves, while every correspondent exchanges packets with it."""
    document = generate_document(f"cold-start --nodes={correspondent_count}", seed)
    server = _add_newcomers(document, 1, [correspondent_count - 1], seed)[0]
    document["nodes"][server]["up"] = True
    newcomers = list(_add_newcomers(document, 5 * group_size, [server, correspondent_count - 1], seed))
    with start_mesh(document, f"--group-sizes={group_size},32,32") as mesh:
        with closing(StableProber(mesh, set(range(server + 1)))) as prober:
            _measure_delays(mesh, prober, [(client, server) for client in range(server)])
            previous = get_locators(mesh, server)[0]
            sent_count = received_count = final_round_count = 0
            while final_round_count < 6:
                if previous == get_locators(mesh, server)[0] and newcomers:
                    batch_size = max(group_size // 8, 1)
                    mesh.apply_operation(Operation("start", newcomers[:batch_size]))
                    del newcomers[:batch_size]
                else:
                    final_round_count += 1
                for client in range(server):
                    prober.send_packet(client, server)
                    prober.send_packet(server, client)
                    time.sleep(0.4 / correspondent_count)
                    received_count += len(prober.receive_packets(server) + prober.receive_packets(client))
                sent_count += 2 * correspondent_count
            time.sleep(1)
            received_count += sum(len(prober.receive_packets(node)) for node in prober.addresses)
        return {
            "has_moved": previous not in get_locators(mesh, server),
            "correspondent_count": mesh.run_ventoctl(server, "status")["correspondent_count"],
            "sent_count": sent_count,
            "lost_count": sent_count - received_count,
        }


def run_replica_failure(seed: int, kills_group: bool, node_count: int = 100) -> Document:
    """Powers off the node with the most records, or its level 1 group, and sends as soon as routes work."""
    document = make_chain(node_count, (1, 3, node_count // 3), is_ring=True)
    with start_mesh(document, f"--group-sizes={max(node_count // 6, 4)},32,32", is_relayed=True) as mesh:
        time.sleep(3)
        statuses = {node: mesh.run_ventoctl(node, "status") for node in mesh.scenario.nodes}
        failed_nodes = [max(statuses, key=lambda node: int(statuses[node]["stored_record_count"]))]
        if kills_group:
            failed_nodes = [
                node
                for node in statuses
                if statuses[node]["group_ids"] == statuses[failed_nodes[0]]["group_ids"]
            ]
        survivors = [node for node in statuses if node not in failed_nodes]
        mesh.apply_operation(Operation("power_off", failed_nodes))
        links = [link.ends for link in mesh.scenario.links if set(link.ends) & set(failed_nodes)]
        mesh.apply_operation(Operation("link_down", links=links))
        failure_s = mesh.record.get_time()
        mesh.wait_until(lambda: mesh.get_progress().t > failure_s and mesh.get_progress().settled, 60)
        pairs = _draw_new_pairs(survivors, 1000, seed)
        with closing(StableProber(mesh, set(survivors))) as prober:
            delays = _measure_delays(mesh, prober, [pair[::-1] for pair in pairs])
    return {
        "destroyed_record_count": sum(statuses[node]["stored_record_count"] for node in failed_nodes),
        "lookup_count": len(pairs),
        "failed_count": len(pairs) - len(delays),
        "max_delay_s": round(max(delays.values()), 3),
    }


def run_throughput(seed: int) -> Document:
    """Measures TCP over three hops in Gbit/s, three times each in random order."""
    with start_mesh(make_chain(4)) as mesh, start_mesh(make_chain(4), daemon=Yggdrasil()) as overlay:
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
