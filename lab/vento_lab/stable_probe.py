"""UDP packets between stable addresses, and the time until they cross a link that joins two islands."""

import random
import socket
import struct
import time
from contextlib import ExitStack
from ipaddress import IPv6Address
from itertools import islice
from pathlib import Path

from .mesh import Mesh
from .nodes import NodeState
from .scenario import NodePair, Operation

_PORT = 7703
_SO_TIMESTAMPNS = 35
_TIMESPEC = struct.Struct("@ll")
# The source node and the send time.
_PAYLOAD = struct.Struct("!qd")
_MERGE_PAIR_COUNT = 4
# The daemon buffers a packet during its lookup, so this interval does not limit the resolution.
_MERGE_PROBE_INTERVAL_S = 1.0


def read_stable_address(mesh: Mesh, node: int, device: str = "vento-stable") -> str | None:
    """Returns the address of global scope that the kernel of `node` has on `device`."""
    with mesh.network.namespaces[node].enter():
        lines = Path("/proc/thread-self/net/if_inet6").read_text().splitlines()
    for digits, _, _, scope, _, name in map(str.split, lines):
        if name == device and scope == "00":
            return str(IPv6Address(int(digits, 16)))
    return None


class StableProber:
    """Has one socket on each of `nodes` that has a stable address."""

    def __init__(self, mesh: Mesh, nodes: set[int]) -> None:
        self.addresses = {node: address for node in nodes if (address := read_stable_address(mesh, node))}
        self._resources = ExitStack()
        self._sockets: dict[int, socket.socket] = {}
        for node in self.addresses:
            with mesh.network.namespaces[node].enter():
                endpoint = self._resources.enter_context(socket.socket(socket.AF_INET6, socket.SOCK_DGRAM))
            endpoint.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
            endpoint.setblocking(False)
            endpoint.bind(("::", _PORT))
            self._sockets[node] = endpoint

    def send_packet(self, source: int, target: int) -> None:
        """A packet that the kernel refuses counts as lost."""
        try:
            self._sockets[source].sendto(_PAYLOAD.pack(source, time.time()), (self.addresses[target], _PORT))
        except OSError:
            pass

    def receive_packets(self, target: int) -> list[tuple[int, float]]:
        """Returns the source and the one-way delay in seconds of each packet that has arrived at `target`."""
        packets: list[tuple[int, float]] = []
        while True:
            try:
                payload, control, _, _ = self._sockets[target].recvmsg(_PAYLOAD.size, 64)
            except BlockingIOError:
                return packets
            source, send_time_s = _PAYLOAD.unpack(payload)
            seconds, nanoseconds = _TIMESPEC.unpack(control[0][2])
            packets.append((source, seconds + nanoseconds / 1e9 - send_time_s))

    def close(self) -> None:
        self._resources.close()


def list_connected_nodes(mesh: Mesh, start: int) -> list[int]:
    """Returns `start` and the running nodes that it reaches over working links."""
    neighbors: dict[int, list[int]] = {node: [] for node in mesh.scenario.nodes}
    for link in mesh.scenario.links:
        if link.index not in mesh.network.broken_links:
            for first, second in (link.ends, link.ends[::-1]):
                neighbors[first].append(second)
    nodes, visited = [start], {start}
    for node in nodes:
        for neighbor in neighbors[node]:
            if neighbor not in visited and mesh.nodes[neighbor].state is NodeState.RUNNING:
                visited.add(neighbor)
                nodes.append(neighbor)
    return nodes


def _sample_nodes(mesh: Mesh, nodes: list[int]) -> list[int]:
    """Returns a few of `nodes` whose stable address is installed."""
    shuffled = random.Random(0).sample(nodes, len(nodes))
    return list(islice((node for node in shuffled if read_stable_address(mesh, node)), _MERGE_PAIR_COUNT))


class MergeProbe:
    """Records `stable_reachable_s` if `operation`, which is about to be applied, joins two islands."""

    def __init__(self, mesh: Mesh, operation: Operation) -> None:
        pairs: set[NodePair] = set()
        if operation.name == "link_up":
            first, second = (list_connected_nodes(mesh, node) for node in operation.links[0])
            if second[0] not in first:
                for index, (left, right) in enumerate(
                    zip(_sample_nodes(mesh, first), _sample_nodes(mesh, second))
                ):
                    pairs.add((left, right) if index % 2 == 0 else (right, left))
        self._record = mesh.record
        self._prober = StableProber(mesh, {node for pair in pairs for node in pair})
        self._pending = pairs
        self._start_s = self._next_send_s = mesh.record.get_time()

    def exchange_packets(self) -> None:
        if not self._pending:
            return
        for target in {target for _, target in self._pending}:
            self._pending -= {(source, target) for source, _ in self._prober.receive_packets(target)}
        now_s = self._record.get_time()
        if not self._pending:
            self._record.write_line(
                "metric", name="stable_reachable_s", value=round(now_s - self._start_s, 3)
            )
        elif now_s >= self._next_send_s:
            self._next_send_s = now_s + _MERGE_PROBE_INTERVAL_S
            for pair in self._pending:
                self._prober.send_packet(*pair)

    def close(self) -> None:
        self._prober.close()
