"""Experiments with the directory: first packets, a server with many correspondents, and lost replicas."""

import random
import statistics
import time
from collections.abc import Iterable, Sequence
from contextlib import closing

from acceptance.topology import Document
from stable_mesh import add_joiners, generate_topology, get_locators, make_chain, start_mesh
from vento_lab import Mesh, Operation
from vento_lab.scenario import NodePair
from vento_lab.stable_probe import StableProber


def _measure_delays(mesh: Mesh, prober: StableProber, pairs: Sequence[NodePair]) -> dict[NodePair, float]:
    """Sends one packet per pair, 100 per second. Returns the delays of those that arrived."""
    delays: dict[NodePair, float] = {}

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


def _draw_new_pairs(nodes: list[int], count: int, seed: int) -> list[NodePair]:
    """Draws uniform sources and Zipf-distributed targets. No pair repeats, in either direction."""
    generator = random.Random(seed)
    targets, weights = generator.sample(nodes, len(nodes)), [1 / (rank + 1) for rank in range(len(nodes))]
    pairs: dict[frozenset[int], NodePair] = {}
    while len(pairs) < min(count, len(nodes) * (len(nodes) - 1) // 2):
        pair = generator.choice(nodes), generator.choices(targets, weights)[0]
        if pair[0] != pair[1]:
            pairs[frozenset(pair)] = pair
    return list(pairs.values())


def run_first_packet(seed: int, node_count: int = 1000) -> Document:
    """Compares the delay of the first packet of a pair with the round trip of later packets."""
    document = generate_topology("cold-start", seed, nodes=node_count)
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
    """Joiners join at a server until it moves, while every correspondent exchanges packets with it."""
    document = generate_topology("cold-start", seed, nodes=correspondent_count)
    server = add_joiners(document, 1, [correspondent_count - 1], seed)[0]
    document["nodes"][server]["up"] = True
    joiners = list(add_joiners(document, 5 * group_size, [server, correspondent_count - 1], seed))
    with start_mesh(document, f"--group-sizes={group_size},32,32") as mesh:
        with closing(StableProber(mesh, set(range(server + 1)))) as prober:
            _measure_delays(mesh, prober, [(client, server) for client in range(server)])
            previous = get_locators(mesh, server)[0]
            sent_count = received_count = final_round_count = 0
            while final_round_count < 6:
                if previous == get_locators(mesh, server)[0] and joiners:
                    batch_size = max(group_size // 8, 1)
                    mesh.apply_operation(Operation("start", joiners[:batch_size]))
                    del joiners[:batch_size]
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
            previous_wait_s = mesh.get_total_rtnl_wait_s()
            delays = _measure_delays(mesh, prober, [pair[::-1] for pair in pairs])
    return {
        "destroyed_record_count": sum(statuses[node]["stored_record_count"] for node in failed_nodes),
        "lookup_count": len(pairs),
        "failed_count": len(pairs) - len(delays),
        "max_delay_s": round(max(delays.values(), default=0), 3),
        "rtnl_wait_s": round(mesh.get_total_rtnl_wait_s() - previous_wait_s, 3),
    }
