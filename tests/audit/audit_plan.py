"""Derives a topology, flows and a fault schedule from a profile name and a seed."""

import math
import random
from typing import NamedTuple

MERGE_TIME_S = 34
FIRST_FAULT_TIME_S = 48
STATE_KINDS = ["intact", "empty", "stale", "corrupt", "cloned"]
NODE_FAULTS = ["kill", "power_off", "pause", "stop"]
LINK_FAULTS = ["link_down", "link_cut", "link_cut_one_way"]
# The operation, its duration, and the seconds until the next one.
INTERRUPTIONS = [(name, duration_s, 10) for name in ("kill", "stop", "pause") for duration_s in (0.1, 1, 3)]
LAST_INTERRUPTION = "kill", 25, 60
TRANSIT_FAULT_S, TRANSIT_FAULT_INTERVAL_S = 15, 24  # A fault outlasts the longest permitted outage.


class Profile(NamedTuple):
    node_count: int
    group_sizes: str | None  # None selects the daemon's default, as for lease_s.
    lease_s: int | None
    phases: list[tuple[int, int]]  # Seconds with faults, then seconds without.
    interruption_count: int = 0  # Restarts and pauses of one daemon at a time, after the phases.
    has_radio_links: bool = False
    transit_fault_count: int = 0  # Faults of one busy transit node or link at a time, after the phases.


# 64 stable seconds cover the 30 s and 60 s limits, and 123 s the end conditions.
THREE_BURSTS = [(6, 64)] * 3
CONTINUOUS_FAULTS = [(85, 123)]
PROFILES = {
    "default-bursts": Profile(150, None, None, THREE_BURSTS),
    "default-churn": Profile(90, None, None, CONTINUOUS_FAULTS),
    "small-bursts": Profile(48, "4,4,4,4,4,4", 10, THREE_BURSTS),
    "small-churn": Profile(30, "4,4,4,4,4,4", 10, CONTINUOUS_FAULTS),
    "default-expiry": Profile(80, None, None, [(6, 345), (6, 123)]),
    "short": Profile(16, "4,4,4,4,4,4", 10, [(14, 34)]),
    "default-restarts": Profile(72, None, None, [], 16),
    "small-restarts": Profile(24, "4,4,4,4,4,4", None, [], 16),
    "radio-default-bursts": Profile(60, None, None, THREE_BURSTS, has_radio_links=True),
    "radio-default-churn": Profile(48, None, 30, CONTINUOUS_FAULTS, has_radio_links=True),
    "radio-default-failover": Profile(60, None, None, [], has_radio_links=True, transit_fault_count=7),
    "radio-small-bursts": Profile(48, "4,4,4,4,4,4", 10, THREE_BURSTS, has_radio_links=True),
    "radio-small-churn": Profile(30, "4,4,4,4,4,4", 10, CONTINUOUS_FAULTS, has_radio_links=True),
    "radio-small-failover": Profile(40, "4,4,4,4,4,4", 30, [], has_radio_links=True, transit_fault_count=7),
    "radio-small-restarts": Profile(30, "4,4,4,4,4,4", None, [], 16, has_radio_links=True),
}


def draw_link_conditions(generator):
    return {
        "rate_kbit": round(min(max(generator.lognormvariate(math.log(12_000), 1), 1_000), 100_000)),
        "delay_ms": round(generator.uniform(1, 6), 1),
        "loss_percent": generator.choice([0, 0, 0, 1, 3]),
    }


def list_transit_hops(links, flows):
    """Returns each (node, next hop) on the flows' shortest paths, once for every flow that node forwards."""
    hops = []
    for source, target in flows:
        next_hops, queue = {target: None}, [target]
        for node in queue:
            peers = sorted({end for link in links if node in link for end in link} - next_hops.keys())
            next_hops.update(dict.fromkeys(peers, node))
            queue += peers
        node = next_hops[source]
        while node != target:
            hops.append((node, next_hops[node]))
            node = next_hops[node]
    return hops


def build_links(generator, positions, nodes, earlier_nodes=()):
    """Links each of nodes to its one to three nearest predecessors, which keeps the graph connected."""
    links, predecessors = [], list(earlier_nodes)
    for node in nodes:
        predecessors.sort(key=lambda peer: math.dist(positions[node], positions[peer]))
        links += [(peer, node) for peer in predecessors[: generator.choice([1, 2, 2, 3])]]
        predecessors.append(node)
    return links


def build_plan(profile_name, seed):
    """Two islands start, merge and gain nodes. Each phase then adds a partition and random faults."""
    profile = PROFILES[profile_name]
    generator = random.Random(f"{profile_name}-{seed}")
    nodes = list(range(profile.node_count))
    positions = [(generator.random(), generator.random()) for _ in nodes]
    initial_count = len(nodes) * 3 // 4
    initial_nodes, late_nodes = nodes[:initial_count], nodes[initial_count:]
    island_size = initial_count // 3
    islands = initial_nodes[:island_size], initial_nodes[island_size:]
    bridges = list(zip(generator.sample(islands[0], 2), generator.sample(islands[1], 2)))
    links = bridges + [link for island in islands for link in build_links(generator, positions, island)]
    for node in late_nodes:
        links += build_links(generator, positions, [node], initial_nodes)
    operations = []

    def add_operation(time, name, **operands):
        operations.append({"at_s": round(time, 3), "op": name, **operands})

    join_count = len(late_nodes) // (len(profile.phases) + 1)
    add_operation(0, "link_down", links=bridges)
    add_operation(0, "start", nodes=initial_nodes)
    add_operation(MERGE_TIME_S, "link_up", links=bridges)
    add_operation(MERGE_TIME_S + 5, "start", nodes=[late_nodes.pop() for _ in range(join_count)])

    start, fault_count, restart_count, faulted_nodes = FIRST_FAULT_TIME_S, seed, seed, []
    for phase_index, (fault_s, stable_s) in enumerate(profile.phases):
        is_last = phase_index == len(profile.phases) - 1

        def draw_interval(is_long):
            """Returns a fault's start and end. A long fault lasts into the next phase, if there is one."""
            begin = start + generator.uniform(0, fault_s * (0.2 if is_long else 0.9))
            if not is_long:
                return begin, min(start + fault_s, begin + generator.choice([0.1, 1, 4, 12, 25]))
            if is_last:
                return begin, start + fault_s * generator.uniform(0.8, 1)
            return begin, start + fault_s + stable_s + generator.uniform(0, fault_s)

        begin, end = draw_interval(is_long=True)
        center = generator.choice(positions)
        distances = [math.dist(center, position) for position in positions]
        late_nodes.sort(key=distances.__getitem__)
        joining_nodes = [late_nodes.pop(-(index % 2)) for index in range(join_count)]
        radius = (distances[joining_nodes[0]] + distances[joining_nodes[1]]) / 2
        cut = [link for link in links if (distances[link[0]] < radius) != (distances[link[1]] < radius)]
        add_operation(begin, generator.choice(LINK_FAULTS[:2]), links=cut)
        add_operation(end, "link_up", links=cut)
        for node in joining_nodes:
            add_operation(generator.uniform(begin, min(end, start + fault_s)), "start", nodes=[node])

        candidates = [node for node in initial_nodes if node not in faulted_nodes]
        faulted_nodes = generator.sample(candidates, max(7, fault_s // 6))
        for node in faulted_nodes:
            fault_count += 1
            name = NODE_FAULTS[fault_count % len(NODE_FAULTS)]
            begin, end = draw_interval(is_long=generator.random() < (0.7 if name == "pause" else 0.3))
            add_operation(begin, name, nodes=[node])
            if name == "pause":
                add_operation(end, "resume", nodes=[node])
                continue
            restart_count += 1
            state = STATE_KINDS[restart_count % len(STATE_KINDS)]
            origin = generator.choice([other for other in initial_nodes if other != node])
            add_operation(end, "restart", nodes=[node], state=state, clone_origin=origin)
        for link in generator.sample([link for link in links if link not in cut], max(3, fault_s // 10)):
            begin, end = draw_interval(is_long=generator.random() < 0.3)
            add_operation(begin, generator.choice(LINK_FAULTS), links=[link])
            add_operation(end, "link_up", links=[link])
        start += fault_s + stable_s

    for index in range(profile.interruption_count):
        is_last, node = index == profile.interruption_count - 1, generator.choice(initial_nodes)
        name, duration_s, interval_s = LAST_INTERRUPTION if is_last else generator.choice(INTERRUPTIONS)
        add_operation(start, name, nodes=[node])
        if name == "pause":
            add_operation(start + duration_s, "resume", nodes=[node])
        else:
            add_operation(start + duration_s, "restart", nodes=[node], state="intact", clone_origin=None)
        start += interval_s

    flows = [generator.sample(group, 2) for group in [*islands, initial_nodes] * 3]
    hops = list_transit_hops([link for link in links if max(link) < initial_count], flows)
    for name in generator.sample(NODE_FAULTS + LINK_FAULTS, profile.transit_fault_count):
        hop, end = generator.choice(hops), start + TRANSIT_FAULT_S
        if name in LINK_FAULTS:
            add_operation(start, name, links=[hop])
            add_operation(end, "link_up", links=[hop])
        else:
            add_operation(start, name, nodes=hop[:1])
            return_name = "resume" if name == "pause" else "restart"
            add_operation(end, return_name, nodes=hop[:1], state="intact", clone_origin=None)
        start += TRANSIT_FAULT_INTERVAL_S
    start += 55 if profile.transit_fault_count else 0

    return {
        **profile._asdict(),
        "name": f"{profile_name}-{seed}",
        "links": links,
        "link_conditions": [
            draw_link_conditions(generator) if profile.has_radio_links else {} for _ in links
        ],
        "flows": flows,
        "operations": sorted(operations, key=lambda operation: operation["at_s"]),
        "duration_s": start,
    }
