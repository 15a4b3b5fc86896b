"""Uplinks with distinct public addresses, and traffic from the test process's own sockets."""

import socket
import struct
import threading
import time
from contextlib import contextmanager, suppress
from ipaddress import IPv6Network
from pathlib import Path

from daemon_network import wait_until
from edge_network import IPV4_SERVER, SERVER, run_script, start_server
from transport_peer import PORT

SERVERS = [SERVER, IPV4_SERVER]
CHECKED_GATEWAY = f'announce = "default"\nhealth-check = {SERVERS}\n'


def open_socket(host, address, kind=socket.SOCK_DGRAM, protocol=0):
    """Returns a socket of `host` with the IP version of `address`. It closes with the network."""
    with host.namespace.enter():
        result = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, kind, protocol)
    return host.network.resources.enter_context(result)


class UdpFlow:
    """One socket, and so one tracked connection in each router."""

    def __init__(self, host, address, source=None):
        self.socket = open_socket(host, address)
        self.address = address
        if source:
            self.socket.bind((source, 0))

    def query_source(self, timeout_s=0.2):
        """Returns the source address that the server saw, or None without a reply."""
        self.socket.settimeout(0)
        with suppress(OSError):
            while self.socket.recv(100):
                pass
        self.socket.settimeout(timeout_s)
        with suppress(OSError):
            self.socket.sendto(b"x", (self.address, PORT))
            return self.socket.recv(100).decode()


@contextmanager
def repeat_in_background(function, interval_s=0.02):
    """Yields the growing list of the results of `function`."""
    results = []
    stop_event = threading.Event()

    def run_loop():
        while not stop_event.is_set():
            results.append(function())
            time.sleep(interval_s)

    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield results
    finally:
        stop_event.set()
        thread.join()
        # join returns before the kernel's task exits, and setns(CLONE_NEWNS) fails until then.
        wait_until(lambda: not Path(f"/proc/self/task/{thread.native_id}").exists())


class Uplink:
    """The interface `wan<index>` of `router`, and an upstream with a server and no route to the mesh."""

    def __init__(self, router, index, prefixes=("::/0", "0.0.0.0/0"), servers=SERVERS):
        self.router, self.upstream = router, router.network.add_host()
        self.device, self.prefixes, self.metric = f"wan{index}", prefixes, index
        self.addresses = {SERVER: f"2001:db8:10{index}::2", IPV4_SERVER: f"203.0.113.{16 * index + 2}"}
        self.ipv4_router = f"203.0.113.{16 * index + 1}"
        path = self.upstream.namespace.path
        router.run_command(f"ip link add {self.device} up type veth peer {self.device} netns {path}")
        for host, suffix in ((self.upstream, 1), (router, 2)):
            run_script(
                host,
                "ip link set lo up",
                f"ip link set {self.device} up",
                f"ip address add fe80::{suffix}/64 dev {self.device} nodad",
                f"ip address add 2001:db8:10{index}::{suffix}/64 dev {self.device} nodad",
                f"ip address add 203.0.113.{16 * index + suffix}/28 dev {self.device}",
            )
        run_script(self.upstream, *(f"ip address add {address} dev lo" for address in servers))
        start_server(self.upstream)
        self.change_routes("add")

    def change_routes(self, verb):
        for prefix in self.prefixes:
            next_hop = "fe80::1" if ":" in prefix else self.ipv4_router
            self.router.run_command(
                f"ip route {verb} {prefix} via {next_hop} dev {self.device} metric {self.metric}"
            )

    def wait_for_flows(self, flows, timeout_s=30):
        wait_until(
            lambda: all([flow.query_source() == self.addresses[flow.address] for flow in flows]), timeout_s
        )


def get_states(router):
    status = router.get_report("status")
    states = {announcement["prefix"]: announcement["state"] for announcement in status["announcements"]}
    return states | ({"0.0.0.0/0": status["ipv4_announcement"]} if status["ipv4_announcement"] else {})


def start_announcing(router, config_text=CHECKED_GATEWAY):
    assert router.reload_daemon(config_text) is None
    wait_until(lambda: set(get_states(router).values()) == {"announced"})


def send_advertisement(host, device, route_prefix=None, lifetime_s=1800, router_lifetime_s=1800):
    """Sends a router advertisement with an optional Route Information option."""
    message = struct.pack("!2BH2BH2I", 134, 0, 0, 64, 0, router_lifetime_s, 0, 0)
    if route_prefix:
        prefix = IPv6Network(route_prefix)
        message += (
            struct.pack("!4BI", 24, 2, prefix.prefixlen, 0, lifetime_s) + prefix.network_address.packed[:8]
        )
    with host.namespace.enter(), socket.socket(
        socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6
    ) as sender:
        sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255)
        with suppress(OSError):  # The link may not be running yet.
            sender.sendto(message, ("ff02::1", 0, 0, socket.if_nametoindex(device)))
