"""Sends packets between stable addresses across a link that joins two islands, for `stable_reachable_s`."""

import contextlib
import random
import socket
import struct
from ipaddress import IPv6Address
from itertools import islice

from .mesh import Mesh
from .scenario import NodePair, Operation
from .stable_probe import StableProber, list_connected_nodes, read_stable_address

# The daemon buffers a packet during its lookup, so this interval matters only after a failed one.
_SEND_INTERVAL_S = 0.1
_ANNOUNCEMENT_INTERVAL_S = 0.25
# A target node, its stable address and whether a packet has arrived. Its host sends that to the source's.
_ANNOUNCEMENT = struct.Struct("!q16s?")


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
    """Records `stable_probe` lines if `operation`, which is the next one, joins two islands."""

    def __init__(self, mesh: Mesh, operation: Operation) -> None:
        self._record, self._remote_hosts = mesh.record, mesh.network.remote_hosts
        pairs = _sample_pairs(mesh, operation)
        self._local_nodes = {node for pair in pairs for node in mesh.network.get_local_ends(pair)}
        self._prober = StableProber(mesh, self._local_nodes)
        # By target, for the pairs that have an end on this host.
        self._sources = {pair[1]: pair[0] for pair in pairs if mesh.network.get_local_ends(pair)}
        # The time of the next packet, for each of those pairs that has no arrival yet.
        self._send_times = {(source, target): 0.0 for target, source in self._sources.items()}
        self._is_started = False
        self._next_announcement_s = 0.0
        self._socket = None
        if mesh.shard:
            self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
            self._socket.bind((mesh.shard.host_addresses[mesh.shard.host_index], mesh.shard.port + 2))

    def start_sending(self) -> None:
        for source, target in self._send_times:
            self._record.write_line("stable_probe", source=source, target=target, arrived=False)
        self._is_started = True

    def exchange_packets(self) -> None:
        if self._socket:
            self._exchange_addresses(self._socket)
        if not self._is_started:
            return
        for (source, target), send_time_s in list(self._send_times.items()):
            if self._has_socket(target) and self._prober.receive_packets(target):
                self._record.write_line("stable_probe", source=source, target=target, arrived=True)
                del self._send_times[source, target]
            elif self._has_socket(source) and target in self._prober.addresses:
                if (now_s := self._record.get_time()) >= send_time_s:
                    self._send_times[source, target] = now_s + _SEND_INTERVAL_S
                    self._prober.send_packet(source, target)

    def close(self) -> None:
        self._prober.close()
        if self._socket:
            self._socket.close()

    def _has_socket(self, node: int) -> bool:
        return node in self._prober.addresses and node not in self._remote_hosts

    def _exchange_addresses(self, endpoint: socket.socket) -> None:
        with contextlib.suppress(BlockingIOError, struct.error):
            while True:
                node, address, has_arrived = _ANNOUNCEMENT.unpack(endpoint.recv(_ANNOUNCEMENT.size))
                if node in self._remote_hosts and node in self._sources:
                    self._prober.addresses[node] = str(IPv6Address(address))
                    if has_arrived:
                        self._send_times.pop((self._sources[node], node), None)
        if self._record.get_time() < self._next_announcement_s:
            return
        self._next_announcement_s = self._record.get_time() + _ANNOUNCEMENT_INTERVAL_S
        # A daemon on a busy host installs its stable address late.
        self._prober.add_nodes(self._local_nodes)
        for target, source in self._sources.items():
            if source in self._remote_hosts and self._has_socket(target):
                address = IPv6Address(self._prober.addresses[target]).packed
                announcement = _ANNOUNCEMENT.pack(target, address, (source, target) not in self._send_times)
                with contextlib.suppress(OSError):
                    endpoint.sendto(announcement, (self._remote_hosts[source], endpoint.getsockname()[1]))
