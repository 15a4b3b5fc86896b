"""Sends packets between stable addresses across a link that joins two islands, for `stable_reachable_s`."""

import contextlib
import random
import socket
import struct
import threading
from ipaddress import IPv6Address
from itertools import islice

from .mesh import Mesh
from .scenario import NodePair, Operation
from .stable_probe import StableProber, list_connected_nodes, read_stable_address

# The daemon buffers a packet during its lookup, so this interval matters only after a failed one.
_SEND_INTERVAL_S = 0.1
_ANNOUNCEMENT_INTERVAL_S = 0.25
# From the target's host to the source's: the pair, the target's address, and whether a packet has arrived.
_ANNOUNCEMENT = struct.Struct("!qq16s?")


def _sample_nodes(mesh: Mesh, nodes: list[int]) -> list[int]:
    """All shards must draw the same nodes. A single host can skip those without a stable address."""
    shuffled = random.Random(0).sample(nodes, len(nodes))
    return list(
        islice(
            (node for node in shuffled if mesh.shard or read_stable_address(mesh, node)),
            mesh.scenario.stable_pair_count,
        )
    )


def _sample_pairs(mesh: Mesh, operation: Operation) -> list[NodePair]:
    if operation.name != "link_up":
        return []
    first, second = (list_connected_nodes(mesh, node) for node in operation.links[0])
    if second[0] in first:
        return []
    pairs = zip(_sample_nodes(mesh, first), _sample_nodes(mesh, second))
    return [(right, left) if index % 2 else (left, right) for index, (left, right) in enumerate(pairs)]


class MergeProbe:
    """Records `stable_probe` lines. exchange_packets runs in a thread of its own."""

    def __init__(self, mesh: Mesh) -> None:
        self._mesh, self._record, self._remote_hosts = mesh, mesh.record, mesh.network.remote_hosts
        self._prober = StableProber(mesh, set())
        self._lock = threading.Lock()
        # Those that have an end on this host.
        self._pairs: list[NodePair] = []
        self._started_pair_count = 0
        # The time of the next packet, for each started pair that has no arrival yet.
        self._send_times: dict[NodePair, float] = {}
        self._arrived_pairs: set[NodePair] = set()
        self._next_announcement_s = 0.0
        self._socket = None
        if mesh.shard:
            self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
            self._socket.bind((mesh.shard.host_addresses[mesh.shard.host_index], mesh.shard.port + 2))

    def add_pairs(self, operation: Operation) -> None:
        """Draws pairs across `operation`, which is the next one, if it joins two islands."""
        pairs = _sample_pairs(self._mesh, operation)
        with self._lock:
            self._pairs += filter(self._mesh.network.get_local_ends, pairs)
            self._open_sockets()
            self._next_announcement_s = 0

    def start_sending(self) -> None:
        with self._lock:
            for source, target in self._pairs[self._started_pair_count :]:
                self._record.write_line("stable_probe", source=source, target=target, arrived=False)
                self._send_times[source, target] = 0
            self._started_pair_count = len(self._pairs)

    def exchange_packets(self) -> None:
        with self._lock:
            if self._socket:
                self._receive_announcements(self._socket)
                self._send_announcements(self._socket)
            for target in filter(self._has_socket, {target for _, target in self._send_times}):
                for source, _ in self._prober.receive_packets(target):
                    if self._send_times.pop((source, target), None) is not None:
                        self._record.write_line("stable_probe", source=source, target=target, arrived=True)
                        self._arrived_pairs.add((source, target))
            for (source, target), send_time_s in self._send_times.items():
                now_s = self._record.get_time()
                if now_s >= send_time_s and self._has_socket(source) and target in self._prober.addresses:
                    self._send_times[source, target] = now_s + _SEND_INTERVAL_S
                    self._prober.send_packet(source, target)

    def close(self) -> None:
        self._prober.close()
        if self._socket:
            self._socket.close()

    def _has_socket(self, node: int) -> bool:
        return node in self._prober.addresses and node not in self._remote_hosts

    def _open_sockets(self) -> None:
        self._prober.add_nodes(
            {node for pair in self._pairs for node in pair if node not in self._remote_hosts}
        )

    def _receive_announcements(self, endpoint: socket.socket) -> None:
        with contextlib.suppress(BlockingIOError, struct.error):
            while True:
                source, target, address, has_arrived = _ANNOUNCEMENT.unpack(endpoint.recv(_ANNOUNCEMENT.size))
                if target in self._remote_hosts:
                    self._prober.addresses[target] = str(IPv6Address(address))
                    if has_arrived:
                        self._send_times.pop((source, target), None)

    def _send_announcements(self, endpoint: socket.socket) -> None:
        if self._record.get_time() < self._next_announcement_s:
            return
        self._next_announcement_s = self._record.get_time() + _ANNOUNCEMENT_INTERVAL_S
        # A daemon on a busy host installs its stable address late.
        self._open_sockets()
        for source, target in self._pairs:
            if source in self._remote_hosts and self._has_socket(target):
                address = IPv6Address(self._prober.addresses[target]).packed
                announcement = _ANNOUNCEMENT.pack(
                    source, target, address, (source, target) in self._arrived_pairs
                )
                with contextlib.suppress(OSError):
                    endpoint.sendto(announcement, (self._remote_hosts[source], endpoint.getsockname()[1]))
