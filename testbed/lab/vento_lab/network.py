"""The namespaces and links of the nodes on this host.

A link that has no attributes and never changes is one veth pair. Every other link passes through a relay:

    node A              relay namespace                node B
    mesh7 ---veth--- port  (vento-lab-relay)  port ---veth--- mesh7

Setting a port down takes the carrier from the node's interface. If node B is on another host, its port is a
VXLAN device, and each host applies the attributes to the frames that its own node sends. If a link within
one host changes but has no attributes, tc filters join its ports in place of the relay.

On a shared segment, the interface and the port of a node's first link also serve its other links.
"""

import math
import os
import time
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import asdict
from pathlib import Path
from typing import NamedTuple

from .background import run_concurrently
from .errors import LabError
from .namespaces import Namespace
from .programs import find_system_program
from .record import Record
from .sandbox import Sandbox
from .scenario import Link, NodePair, Operation, Scenario
from .shard import Shard, get_remote_hosts
from .uplinks import UPLINK_INTERFACE, UPSTREAM_COMMANDS, list_gateway_commands, list_upstream_commands
from .workers import Worker

INTERFACE_PREFIX = "mesh"

_SMALL_MESH_NODE_COUNT = 128
_LINKS_PER_RELAY = 100
_CORES_PER_RELAY = 2
_LINK_LOCAL_TIMEOUT_S = 60
_IFA_F_TENTATIVE = 0x40
# For a full frame behind the relay's own header.
_TUNNEL_MTU = 1600
_NODE_SETTINGS = {
    "all/forwarding": 1,
    "all/accept_dad": 0,
    "default/accept_dad": 0,
    "default/hop_limit": 255,
}


class SentCounts(NamedTuple):
    # Ethernet headers included.
    byte_count: int
    frame_count: int


def get_interface_index(link: Link, node: int) -> int:
    """Indexes are unique in the mesh: the kernel delays the carrier event of a veth with its peer's index."""
    return 100 + 4 * link.index + link.ends.index(node)


def get_interface_name(link: Link) -> str:
    return f"{INTERFACE_PREFIX}{link.index}"


def _get_port_index(link: Link, node: int) -> int:
    return get_interface_index(link, node) + 2


def _get_segment_addresses(index: int) -> tuple[str, str]:
    """Returns the MAC address of the segment interface `index`, and the link-local address that follows."""
    high, middle, low = index.to_bytes(3, "big")
    return f"02:00:00:{high:02x}:{middle:02x}:{low:02x}", f"fe80::ff:fe{high:02x}:{middle:02x}{low:02x}"


def _describe_device(name: str, index: int, namespace: Namespace) -> str:
    return f"name {name} index {index} netns {namespace.path} numtxqueues 1 numrxqueues 1"


def _read_device_counts() -> dict[str, SentCounts]:
    """Returns what was sent by each device of this thread's namespace, without taking the RTNL lock."""
    rows = (line.split(":") for line in Path("/proc/thread-self/net/dev").read_text().splitlines()[2:])
    return {name.strip(): SentCounts(*map(int, counters.split()[8:10])) for name, counters in rows}


def _count_active_link_local_addresses() -> int:
    """Counts those of the mesh interfaces in this thread's namespace."""
    rows = (line.split() for line in Path("/proc/thread-self/net/if_inet6").read_text().splitlines())
    return sum(
        name.startswith(INTERFACE_PREFIX) and not int(flags, 16) & _IFA_F_TENTATIVE
        for *_, flags, name in rows
    )


class Network:
    def __init__(self, scenario: Scenario, sandbox: Sandbox, record: Record, shard: Shard | None) -> None:
        self.remote_hosts = get_remote_hosts(scenario, shard)
        self.nodes = [node for node in scenario.nodes if node not in self.remote_hosts]
        self.namespaces: dict[int, Namespace] = {}
        self.relays: list[Worker] = []
        # Set if this host has a gateway.
        self.upstream: Namespace | None = None
        self._gateways = [node for node in scenario.gateways if node not in self.remote_hosts]
        self._scenario, self._sandbox, self._record, self._shard = scenario, sandbox, record, shard
        self.ip_program = find_system_program("ip", "iproute2")
        self._resources = ExitStack()
        # The links after which the interfaces of each node are named.
        self._node_links: dict[int, list[Link]] = {node: [] for node in self.nodes}
        # By segment and node.
        self._first_segment_links: dict[tuple[int, int], Link] = {}
        self._deletion_executor = ThreadPoolExecutor(1)
        self._device_deletions: dict[int, Future[None]] = {}
        # By link index.
        self._link_relays: dict[int, tuple[Namespace, Worker | None]] = {}
        # The indexes of the ports whose frames the kernel redirects.
        self._redirected_ports: set[int] = set()

    def create_topology(
        self, relayed_links: Iterable[NodePair], relay_attributes: Mapping[str, float]
    ) -> None:
        """`relay_attributes` are added to those of each link that passes through a relay."""
        for node in self.nodes:
            self.namespaces[node] = self.create_namespace(_NODE_SETTINGS)
        pairs = [*relayed_links, *(pair for event in self._scenario.events for pair in event.operation.links)]
        changing_links = {self._scenario.get_link(pair).index for pair in pairs}
        commands: list[str] = []
        relayed: list[Link] = []
        redirected: list[Link] = []
        for link in self._scenario.links:
            local_ends = self.get_local_ends(link.ends)
            for node in local_ends:
                if link.segment:
                    self._first_segment_links.setdefault((link.segment, node), link)
                if self._get_interface_link(link, node) is link:
                    self._node_links[node].append(link)
                index = get_interface_index(link, node)
                self._record.write_line("interface", t=0, node=node, index=index, link=link.index)
            is_plain = len(local_ends) == 2 and not link.attributes and not link.segment
            if is_plain and link.is_up and link.index not in changing_links:
                first, second = (self._describe_interface(link, node) for node in link.ends)
                commands.append(f"link add {first} type veth peer {second}")
            elif is_plain:
                redirected.append(link)
            elif local_ends:
                relayed.append(link)
        self._run_ip(commands)
        if redirected:
            self._create_redirects(redirected)
        relay_limit = math.ceil(len(os.sched_getaffinity(0)) / _CORES_PER_RELAY)
        relay_count = min(math.ceil(len(relayed) / _LINKS_PER_RELAY), relay_limit)
        for offset in range(relay_count):
            links = [
                link for index, link in enumerate(relayed) if (link.segment or index) % relay_count == offset
            ]
            self._create_relay(links, relay_attributes)
        if self._gateways:
            self._create_upstream()
        run_concurrently(self._set_interfaces_up, self.nodes)
        deadline = time.monotonic() + _LINK_LOCAL_TIMEOUT_S
        for node in self.nodes:
            self._wait_for_link_local_addresses(node, deadline)

    def create_daemon_devices(self, commands: Sequence[str]) -> None:
        """Runs the `ip` commands in every node of a large mesh.

        A new device holds the host-wide RTNL lock for a time that grows with the number of namespaces. If
        all daemons create theirs at once, no kernel activates an address meanwhile.
        """

        def create_devices(node: int) -> None:
            with self.namespaces[node].enter():
                self._run_ip(commands)

        if commands and len(self.nodes) > _SMALL_MESH_NODE_COUNT:
            run_concurrently(create_devices, self.nodes)

    def get_local_ends(self, pair: NodePair) -> list[int]:
        return [node for node in pair if node not in self.remote_hosts]

    def list_segment_neighbors(self) -> list[dict[str, object]]:
        """Describes each direction of each link on a segment. See recorder/segment_table.hpp."""
        neighbors: list[dict[str, object]] = []
        for link in self._scenario.links:
            if link.segment and self.get_local_ends(link.ends):
                indexes = [get_interface_index(self._get_interface_link(link, end), end) for end in link.ends]
                neighbors += (
                    {
                        "interface_index": index,
                        "peer_index": peer_index,
                        "peer_address": _get_segment_addresses(peer_index)[1],
                        "index": get_interface_index(link, node),
                    }
                    for node, index, peer_index in zip(link.ends, indexes, indexes[::-1])
                )
        return neighbors

    def get_interface_names(self, node: int) -> list[str]:
        return [get_interface_name(link) for link in self._node_links[node]]

    def apply_link_operation(self, operation: Operation) -> None:
        for pair in operation.links:
            if self._scenario.get_link(pair).index not in self._link_relays:
                raise LabError(f"{operation.name}: link {pair} is in no event and not in relayed_links")
        # A link drops no frames while it has a carrier, although `ip` may have to wait for the RTNL lock.
        if operation.name == "link_down":
            self._set_carriers(operation.links, "down")
        self._update_blocking(operation)
        if operation.name == "link_up":
            self._set_carriers(operation.links, "up")

    def set_link_attributes(self, pair: NodePair, attributes: Mapping[str, float]) -> None:
        """Replaces the attributes of a link that has some. The record does not show the change."""
        link = self._scenario.get_link(pair)
        _, relay = self._link_relays.get(link.index, (None, None))
        if relay is None:
            raise LabError(f"link {pair} has no attributes, so it passes through no relay")
        for sender in self.get_local_ends(pair):
            relay.send_command(
                {"index": self._get_port(link, sender), "link": link.index, "attributes": attributes}
            )

    def disable_nodes(self, nodes: Iterable[int]) -> None:
        """Neighbors keep their carrier, as they do behind a radio or a switch."""
        for node in nodes:
            # This removes all addresses, routes and neighbor entries, and discards every packet.
            self.namespaces[node].write_ipv6_settings({"all/disable_ipv6": 1})

    def start_device_deletion(self, nodes: set[int]) -> None:
        """Deleting a daemon's devices takes tens of milliseconds, which must not delay the next event."""
        deletion = self._deletion_executor.submit(run_concurrently, self._delete_daemon_devices, nodes)
        self._device_deletions.update(dict.fromkeys(nodes, deletion))

    def power_on_node(self, node: int) -> None:
        self._device_deletions.pop(node).result()
        self.namespaces[node].write_ipv6_settings({"all/disable_ipv6": 0})
        if node in self._gateways:
            self._configure_uplink(node)

    def read_sent_counts(self) -> dict[tuple[int, int], SentCounts]:
        """Returns what each interface has sent so far, by node and link index."""
        sent_counts = {}
        for node, namespace in self.namespaces.items():
            with namespace.enter():
                device_counts = _read_device_counts()
            for name, counts in device_counts.items():
                if name.startswith(INTERFACE_PREFIX):
                    sent_counts[node, int(name.removeprefix(INTERFACE_PREFIX))] = counts
        return sent_counts

    def close(self) -> None:
        self._deletion_executor.shutdown(cancel_futures=True)
        self._resources.close()

    def create_namespace(self, settings: dict[str, int]) -> Namespace:
        namespace = self._resources.enter_context(closing(Namespace()))
        namespace.write_ipv6_settings(settings)
        return namespace

    def _run_ip(self, commands: Iterable[str]) -> None:
        self._run_batch(self.ip_program, commands)

    def _run_tc(self, namespace: Namespace, commands: list[str]) -> None:
        if commands:
            with namespace.enter():
                self._run_batch(find_system_program("tc", "iproute2"), commands)

    def _run_batch(self, program: Path, commands: Iterable[str]) -> None:
        result = self._sandbox.run_process([program, "-batch", "-"], "\n".join(commands))
        if result.returncode != 0:
            raise LabError(f"{program.name} exited with status {result.returncode}: {result.stderr.strip()}")

    def _get_interface_link(self, link: Link, node: int) -> Link:
        return self._first_segment_links.get((link.segment, node), link)

    def _get_port(self, link: Link, node: int) -> int:
        return _get_port_index(self._get_interface_link(link, node), node)

    def _describe_interface(self, link: Link, node: int) -> str:
        index = get_interface_index(link, node)
        device = _describe_device(get_interface_name(link), index, self.namespaces[node])
        return f"{device} address {_get_segment_addresses(index)[0]}" if link.segment else device

    def _get_port_command(self, link: Link, node: int, namespace: Namespace) -> str:
        index = _get_port_index(link, node)
        port = _describe_device(f"port{index}", index, namespace)
        if self._shard and node in self.remote_hosts:
            tunnel = f"id {link.index + 1} remote {self.remote_hosts[node]} dstport {self._shard.port}"
            source_ports = f"srcport {self._shard.port} {self._shard.port + 1}"
            return f"link add {port} up mtu {_TUNNEL_MTU} type vxlan {tunnel} {source_ports} nolearning"
        state = "up" if link.is_up or link.segment else "down"
        # Without segmentation offload, the relay sees the frames that a wire would carry.
        return f"link add {port} {state} type veth peer {self._describe_interface(link, node)} gso_max_segs 1"

    def _create_ports(self, links: list[Link]) -> Namespace:
        namespace = self.create_namespace({"default/disable_ipv6": 1})
        self._run_ip(
            self._get_port_command(link, node, namespace)
            for link in links
            for node in link.ends
            if self._get_interface_link(link, node) is link
        )
        return namespace

    def _set_carriers(self, pairs: Iterable[NodePair], state: str) -> None:
        commands_by_namespace: dict[Namespace, list[str]] = {}
        for link in map(self._scenario.get_link, pairs):
            if not link.segment:
                commands_by_namespace.setdefault(self._link_relays[link.index][0], []).extend(
                    f"link set port{_get_port_index(link, node)} {state}"
                    for node in self.get_local_ends(link.ends)
                )
        for namespace, commands in commands_by_namespace.items():
            with namespace.enter():
                self._run_ip(commands)

    def _update_blocking(self, operation: Operation) -> None:
        is_blocked = operation.name != "link_up"
        filter_commands: dict[Namespace, list[str]] = {}
        for pair in operation.links:
            link = self._scenario.get_link(pair)
            namespace, relay = self._link_relays[link.index]
            for sender in pair[:1] if operation.one_way and operation.name == "link_cut" else pair:
                if relay:
                    index = self._get_port(link, sender)
                    relay.send_command({"index": index, "link": link.index, "blocked": is_blocked})
                else:
                    filter_commands.setdefault(namespace, []).extend(
                        self._update_redirect(link, sender, is_enabled=not is_blocked)
                    )
        for namespace, commands in filter_commands.items():
            self._run_tc(namespace, commands)

    def _update_redirect(self, link: Link, sender: int, is_enabled: bool) -> list[str]:
        """Returns the tc commands that pass or drop the frames of `sender`."""
        index = _get_port_index(link, sender)
        if (index in self._redirected_ports) == is_enabled:
            return []
        self._redirected_ports ^= {index}
        if not is_enabled:
            return [f"filter delete dev port{index} ingress"]
        peer_index = _get_port_index(link, link.get_peer(sender))
        action = f"mirred egress redirect dev port{peer_index}"
        return [f"filter add dev port{index} ingress u32 match u32 0 0 action {action}"]

    def _create_redirects(self, links: list[Link]) -> None:
        namespace = self._create_ports(links)
        commands = []
        for link in links:
            self._link_relays[link.index] = (namespace, None)
            for sender in link.ends:
                commands.append(f"qdisc add dev port{_get_port_index(link, sender)} ingress")
                commands += self._update_redirect(link, sender, is_enabled=True)
        self._run_tc(namespace, commands)

    def _create_relay(self, links: list[Link], attributes: Mapping[str, float]) -> None:
        namespace = self._create_ports(links)
        addresses = self._shard.host_addresses if self._shard else []
        host_indexes = {address: index for index, address in enumerate(addresses)}
        media = {segment: asdict(medium) for segment, medium in self._scenario.media.items()}
        ports = [
            {
                "index": self._get_port(link, sender),
                "peer_index": self._get_port(link, receiver),
                "segment": link.segment,
                "medium": media.get(link.segment),
                "is_blocked": link.segment != 0 and not link.is_up,
                "node": sender,
                "link": link.index,
                "attributes": {} if sender in self.remote_hosts else {**link.attributes, **attributes},
                "remote_host": host_indexes.get(self.remote_hosts.get(sender, "")),
            }
            for link in links
            for sender, receiver in (link.ends, link.ends[::-1])
        ]
        with namespace.enter():
            relay = Worker(self._sandbox, "relay", {"record": str(self._record.path), "ports": ports})
        self.relays.append(self._resources.enter_context(closing(relay)))
        self._link_relays.update((link.index, (namespace, relay)) for link in links)

    def _create_upstream(self) -> None:
        self.upstream = self.create_namespace(_NODE_SETTINGS)
        with self.upstream.enter():
            self._run_ip(UPSTREAM_COMMANDS)
            for index, node in enumerate(self._gateways):
                self._run_ip(list_upstream_commands(index, self.namespaces[node].path))
                self._configure_uplink(node)

    def _configure_uplink(self, node: int) -> None:
        with self.namespaces[node].enter():
            self._run_ip(list_gateway_commands(self._gateways.index(node)))

    def _set_interfaces_up(self, node: int) -> None:
        with self.namespaces[node].enter():
            self._run_ip(f"link set {name} up" for name in ["lo", *self.get_interface_names(node)])

    def _wait_for_link_local_addresses(self, node: int, deadline: float) -> None:
        expected_count = sum(link.is_up or link.segment != 0 for link in self._node_links[node])
        with self.namespaces[node].enter():
            while _count_active_link_local_addresses() < expected_count:
                if time.monotonic() > deadline:
                    raise LabError(f"node {node} lacks link-local addresses after {_LINK_LOCAL_TIMEOUT_S} s")
                time.sleep(0.01)

    def _delete_daemon_devices(self, node: int) -> None:
        with self.namespaces[node].enter():
            devices = _read_device_counts().keys() - {"lo", UPLINK_INTERFACE, *self.get_interface_names(node)}
            if devices:
                self._run_ip(f"link delete {name}" for name in devices)
