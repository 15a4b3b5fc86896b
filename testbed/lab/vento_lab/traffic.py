"""Decides which flows and probes this host sends, and which hosts need which locators."""

import random
from collections.abc import Mapping
from dataclasses import asdict

from .daemons import Daemon
from .scenario import NodePair, Scenario
from .shard import Shard

_MIN_PROBE_TIMEOUT_S = 2.0
_MAX_STABLE_RATE_PPS = 100
# The assumed upper bound on the links of a path.
_MAX_PATH_LENGTH = 64
# The relay's queue for one direction of a rate-limited link.
_QUEUE_KBIT = 16384 * 8 / 1000
_MAX_QUEUE_DELAY_S = 10.0


def get_path_delay_bound(scenario: Scenario) -> float:
    """Returns the configured delay of the slowest possible path, in seconds."""
    delays_ms = sorted(link.attributes.get("delay_ms", 0) for link in scenario.links)
    return sum(delays_ms[-_MAX_PATH_LENGTH:]) / 1000


def get_queue_delay_bound(scenario: Scenario) -> float:
    """Returns how long a flow packet can wait in full queues, in seconds, up to _MAX_QUEUE_DELAY_S."""
    rates_kbit = (link.attributes.get("rate_kbit", 0) for link in scenario.links)
    return min(sum(_QUEUE_KBIT / rate_kbit for rate_kbit in rates_kbit if rate_kbit), _MAX_QUEUE_DELAY_S)


def sample_probe_pairs(scenario: Scenario, pair_count: int) -> list[NodePair]:
    """Returns distinct ordered pairs. The scenario is the seed, so every shard draws the same ones."""
    nodes = scenario.nodes
    population = range(len(nodes), len(nodes) ** 2)
    sample = random.Random(scenario.text).sample(population, min(pair_count, len(population)))
    offsets_and_indexes = (divmod(number, len(nodes)) for number in sample)
    return [(nodes[index], nodes[(index + offset) % len(nodes)]) for offset, index in offsets_and_indexes]


def plan_traffic(
    scenario: Scenario, daemon: Daemon, shard: Shard | None, remote_hosts: Mapping[int, str]
) -> dict[str, object]:
    """Returns the scenario-dependent part of the traffic worker's configuration."""
    probe_pairs = sample_probe_pairs(scenario, daemon.probe_pair_count)
    exchange = None
    if shard is not None:
        subscribers, remote_targets = set(), set()
        for source, target in [*probe_pairs, *((flow.source, flow.target) for flow in scenario.flows)]:
            if source in remote_hosts and target not in remote_hosts:
                subscribers.add((target, remote_hosts[source]))
            elif target in remote_hosts and source not in remote_hosts:
                remote_targets.add(target)
        exchange = {
            "address": shard.host_addresses[shard.host_index],
            "port": shard.port + 1,
            "subscribers": [{"node": node, "address": address} for node, address in subscribers],
            "remote_targets": list(remote_targets),
        }
    flows = [
        asdict(flow) | {"is_stable": False} for flow in scenario.flows if flow.source not in remote_hosts
    ]
    if daemon.has_stable_addresses:
        flows += [
            flow | {"is_stable": True, "rate_pps": min(flow["rate_pps"], _MAX_STABLE_RATE_PPS)}
            for flow in flows
            if not flow["is_internet"]
        ]
    return {
        "flows": flows,
        "has_flows": bool(scenario.flows),
        "probe_pairs": [pair for pair in probe_pairs if pair[0] not in remote_hosts],
        "probe_interval_ms": 1000 // daemon.probe_rate_pps * (len(shard.host_addresses) if shard else 1),
        "mover_probe_rate": daemon.mover_probe_rate,
        "probe_timeout_s": _MIN_PROBE_TIMEOUT_S + 2 * get_path_delay_bound(scenario),
        "exchange": exchange,
    }
