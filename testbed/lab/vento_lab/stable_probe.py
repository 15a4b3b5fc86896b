"""UDP packets between stable addresses."""

import socket
import struct
import time
from contextlib import ExitStack
from ipaddress import IPv6Address
from pathlib import Path

from .mesh import Mesh

_PORT = 7703
_SO_TIMESTAMPNS = 35
_TIMESPEC = struct.Struct("@ll")
# The source node and the send time.
_PAYLOAD = struct.Struct("!qd")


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
        self.addresses: dict[int, str] = {}
        self._mesh = mesh
        self._resources = ExitStack()
        self._sockets: dict[int, socket.socket] = {}
        self.add_nodes(nodes)

    def add_nodes(self, nodes: set[int]) -> None:
        for node in nodes - self.addresses.keys():
            if address := read_stable_address(self._mesh, node):
                with self._mesh.network.namespaces[node].enter():
                    endpoint = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
                self._sockets[node] = self._resources.enter_context(endpoint)
                endpoint.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
                endpoint.bind(("::", _PORT))
                self.addresses[node] = address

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
    nodes, visited = [start], {start}
    for node in nodes:
        links = (
            link for link in mesh.scenario.node_links[node] if link.index not in mesh.topology.broken_links
        )
        for neighbor in (link.get_peer(node) for link in links):
            if neighbor not in visited and neighbor in mesh.topology.running_nodes:
                visited.add(neighbor)
                nodes.append(neighbor)
    return nodes
