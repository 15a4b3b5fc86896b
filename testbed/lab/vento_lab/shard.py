"""The part of a scenario that one host plays. Every host computes the same assignment of nodes."""

import hashlib
import socket
from collections.abc import Sequence
from dataclasses import dataclass

from .errors import LabError
from .partition import assign_hosts
from .scenario import Scenario


@dataclass(frozen=True)
class Shard:
    # IPv4 addresses, in the same order on every host.
    host_addresses: Sequence[str]
    host_index: int
    # The Unix time at which all hosts start their daemons.
    start_time: float
    # VXLAN uses this UDP port, the locator exchange the next one, and stable addresses the third.
    port: int
    clock_uncertainty_s: float

    def derive_mesh_key(self) -> bytes:
        """Returns the same key on every host. It separates runs from each other, and is no secret."""
        return hashlib.sha256(str(round(self.start_time)).encode()).digest()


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


def get_remote_hosts(scenario: Scenario, shard: Shard | None) -> dict[int, str]:
    """Returns the host address of each node that runs on another host."""
    if shard is None:
        return {}
    host_indexes = assign_hosts(scenario, len(shard.host_addresses))
    return {
        node: shard.host_addresses[index] for node, index in host_indexes.items() if index != shard.host_index
    }
