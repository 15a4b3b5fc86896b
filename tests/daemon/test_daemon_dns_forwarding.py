"""The LAN resolver leaves a name server that does not answer, and shares its capacity among clients."""

import select
import signal
import socket
import struct
import threading
import time

import pytest
from daemon_network import wait_for_tunnels, wait_until

NOERROR, SERVFAIL, NXDOMAIN, NOTIMP, REFUSED = 0, 2, 3, 4, 5
SILENT = None


def open_udp_socket(host, family, address):
    with host.namespace.enter():
        udp_socket = host.network.resources.enter_context(socket.socket(family, socket.SOCK_DGRAM))
    udp_socket.bind(address)
    return udp_socket


def receive_datagrams(udp_socket):
    """Yields each datagram and its source, until none has arrived for 0.5 s."""
    while select.select([udp_socket], [], [], 0.5)[0]:
        yield udp_socket.recvfrom(1500)


def encode_query(query_id):
    return struct.pack("!6H", query_id, 0x100, 1, 0, 0, 0) + b"\7example\4test\0\0\x1c\0\1"


class Lan:
    """A LAN host, and a router whose /etc/resolv.conf lists `server_count` mock servers."""

    def __init__(self, network, server_count=2):
        addresses = [f"127.0.0.{2 + index}" for index in range(server_count)]
        router, lan_host = network.add_host(), network.add_host()
        for host in (router, lan_host):
            host.run_command("sysctl net.ipv6.conf.default.accept_dad=0")
        network.add_link(router, lan_host, "lan")
        resolver_path = network.directory / "resolv.conf"
        resolver_path.write_text("".join(f"nameserver {address}\n" for address in addresses))
        router.run_command(["mount", "--bind", resolver_path, "/etc/resolv.conf"])
        router.start_daemon(f"--lan-interface=lan-{lan_host.name}")
        wait_for_tunnels([router])
        self.router = router
        self.resolver = (router.get_report("status")["stable_address"], 53)
        wait_until(lambda: lan_host.send_ping(self.resolver[0]))
        self.servers = [open_udp_socket(router, socket.AF_INET, (address, 53)) for address in addresses]
        self.lan_host = lan_host
        self.client = open_udp_socket(lan_host, socket.AF_INET6, ("::", 0))

    def run_queries(self, server_codes, query_count=1, interval_s=0):
        """Returns the response code for each query that has one 3 s after the last. No query is repeated."""
        codes = {}
        for query_id in range(query_count):
            self.client.sendto(encode_query(query_id), self.resolver)
            deadline = time.monotonic() + (interval_s if query_id + 1 < query_count else 3)
            while len(codes) < query_count and (timeout_s := deadline - time.monotonic()) > 0:
                for ready in select.select([*self.servers, self.client], [], [], timeout_s)[0]:
                    message, source = ready.recvfrom(1500)
                    if ready is self.client:
                        codes[int.from_bytes(message[:2], "big")] = message[3] & 15
                    elif (code := server_codes[self.servers.index(ready)]) is not SILENT:
                        ready.sendto(message[:2] + bytes([0x81, 0x80 | code]) + message[4:], source)
        return codes


@pytest.mark.parametrize(
    "server_codes, expected_code",
    [
        ([SILENT, NOERROR], NOERROR),
        ([REFUSED, NOERROR], NOERROR),
        ([SERVFAIL, NOERROR], NOERROR),
        ([NOTIMP, NOERROR], NOERROR),
        ([NXDOMAIN, NOERROR], NXDOMAIN),
        ([REFUSED, SERVFAIL], SERVFAIL),
    ],
)
def test_query_goes_to_the_next_server_only_after_a_failure(network, server_codes, expected_code):
    assert Lan(network).run_queries(server_codes) == {0: expected_code}


def test_silent_server_is_left_although_its_queries_fill_the_table(network):
    codes = Lan(network).run_queries([SILENT, NOERROR], 600, 0.002)
    assert sum(codes.get(query_id) == NOERROR for query_id in range(300, 600)) >= 270


def test_flooding_client_displaces_neither_its_own_queries_nor_another_client(network):
    lan = Lan(network, server_count=1)
    [server] = lan.servers
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    lan.client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    lan.lan_host.run_command(f"ip address add fe80::2/64 dev lan-{lan.router.name} nodad")
    with lan.lan_host.namespace.enter():
        scope_id = socket.if_nametoindex(f"lan-{lan.router.name}")
    other_client = open_udp_socket(lan.lan_host, socket.AF_INET6, ("fe80::2", 0, 0, scope_id))

    for query_id in range(400):
        lan.client.sendto(encode_query(query_id), lan.resolver)
        time.sleep(0.002)
    other_client.sendto(encode_query(400), lan.resolver)
    for message, source in receive_datagrams(server):
        server.sendto(message[:2] + b"\x81\x80" + message[4:], source)

    def get_answered_ids(client):
        return {int.from_bytes(message[:2], "big") for message, _ in receive_datagrams(client)}

    assert get_answered_ids(lan.client) >= set(range(128))
    assert get_answered_ids(other_client) == {400}
    wait_until(lambda: "too many pending queries" in (lan.router.get_report("status")["dns_error"] or ""))


def test_queued_queries_survive_the_check_for_another_server(network):
    lan = Lan(network)
    lan.router.daemon.send_signal(signal.SIGSTOP)
    threading.Timer(2.5, lan.router.daemon.send_signal, [signal.SIGCONT]).start()
    assert len(lan.run_queries([NOERROR, NOERROR], 120, 0.02)) == 120


@pytest.mark.parametrize("failure", [SERVFAIL, SILENT])
def test_failure_of_one_name_keeps_the_order_of_the_servers(network, failure):
    lan = Lan(network)
    assert set(lan.run_queries([failure, NXDOMAIN], 3).values()) == {NXDOMAIN}
    assert lan.run_queries([NOERROR, NXDOMAIN]) == {0: NOERROR}


def test_port_is_yielded_to_a_server_that_changes_its_address(network):
    lan = Lan(network)
    for address in ("::1", "::"):
        with lan.router.namespace.enter():
            server = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
        with server:
            server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            server.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
            server.bind((address, 53))
            time.sleep(8)
            lan.client.sendto(b"query", lan.resolver)
            assert bool(select.select([server], [], [], 1)[0]) == (address == "::")


def test_skipped_server_is_asked_before_a_name_is_denied(network):
    lan = Lan(network)
    for query_count in (12, 1):
        assert len(lan.run_queries([SILENT, NOERROR], query_count)) == query_count
    assert lan.run_queries([SILENT, NXDOMAIN]) == {0: NXDOMAIN}
    assert lan.run_queries([NOERROR, NXDOMAIN]) == {0: NOERROR}


@pytest.mark.parametrize("codes", [(SILENT, REFUSED), (SILENT, NOERROR), (REFUSED, REFUSED)])
def test_only_an_answer_of_a_skipped_server_replaces_nxdomain(network, codes):
    skipped_code, third_code = codes
    lan = Lan(network, server_count=3)
    for query_count in (12, 1):
        assert len(lan.run_queries([SILENT, NOERROR, NOERROR], query_count)) == query_count
    assert lan.run_queries([skipped_code, NXDOMAIN, third_code]) == {0: NXDOMAIN}
