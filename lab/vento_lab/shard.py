"""The part of a scenario that one host plays. Every host computes the same assignment of nodes."""

import hashlib
import socket
from collections.abc import Sequence
from dataclasses import dataclass

from .errors import LabError
from .scenario import Scenario


@dataclass(frozen=True)
class Shard:
    # IPv4 addresses, in the same order on every host.
    host_addresses: Sequence[str]
    host_index: int
    # The Unix time at which all hosts start their daemons.
    start_time: float
    # VXLAN uses this UDP port, and the locator exchange the next one.
    port: int
    clock_uncertainty_s: float

    def derive_mesh_key(self) -> bytes:
        """Returns the same key on every host. It separates runs from each other, and is no secret."""
        return hashlib.sha256(repr(self.start_time).encode()).digest()


def resolve_hosts(names: Sequence[str]) -> list[str]:
    addresses: list[str] = []
    for name in names:
        try:
            address = socket.gethostbyname(name.strip())
        except (OSError, UnicodeError) as error:
            raise LabError(f"--hosts: cannot resolve {name!r}: {error}") from error
        if not name.strip() or address in addresses:
            raise LabError(f"--hosts: {name!r} is empty or repeats an earlier host")
        addresses.append(address)
    return addresses


def assign_hosts(scenario: Scenario, host_count: int) -> dict[int, int]:
    """Returns each node's host index. Equal slices of a depth-first order keep many links on one host."""
    neighbors: dict[int, list[int]] = {node: [] for node in scenario.nodes}
    for link in scenario.links:
        source, target = link.ends
        neighbors[source].append(target)
        neighbors[target].append(source)
    host_indexes: dict[int, int] = {}
    stack = scenario.nodes[::-1]
    while stack:
        node = stack.pop()
        if node not in host_indexes:
            host_indexes[node] = len(host_indexes) * host_count // len(scenario.nodes)
            # Leaves are visited first, so that they follow their hub.
            stack.extend(sorted(neighbors[node], key=lambda neighbor: -len(neighbors[neighbor])))
    return host_indexes


def get_remote_hosts(scenario: Scenario, shard: Shard | None) -> dict[int, str]:
    """Returns the host address of each node that runs on another host."""
    if shard is None:
        return {}
    host_indexes = assign_hosts(scenario, len(shard.host_addresses))
    return {
        node: shard.host_addresses[index] for node, index in host_indexes.items() if index != shard.host_index
    }
