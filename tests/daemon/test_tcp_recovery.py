"""TCP connections between stable addresses resume soon after an outage."""

import errno
import select
import socket
import struct
import time
from contextlib import ExitStack

import pytest
from daemon_network import wait_for_tunnels, wait_until
from edge_network import SERVER, get_stable_address, send_datagram
from edge_traffic import SERVERS, Uplink, open_socket, start_announcing
from known_issues import expect_known_issue, mark_known_issue
from test_daemon_mtu import set_link_mtu
from test_daemon_sessions import add_gateway, add_home, get_gateways

PORT = 7000
# With exponential backoff, Linux retransmits after about 13, 26 and 53 s.
OUTAGE_S = 15
RETRANSMISSION_MARGIN_S = 10


@pytest.fixture
def connection(chain):
    """The client socket on the first host, and the server socket on the last."""
    with ExitStack() as sockets:
        with chain[-1].namespace.enter():
            listener = sockets.enter_context(socket.create_server(("::", PORT), family=socket.AF_INET6))
        with chain[0].namespace.enter():
            client = sockets.enter_context(socket.socket(socket.AF_INET6))
        address = chain[-1].get_report("status")["stable_address"]
        wait_until(lambda: chain[0].send_ping(address))
        client.connect((address, PORT))
        yield client, sockets.enter_context(listener.accept()[0])


def get_retransmission_timeout_s(client):
    return struct.unpack("8xI", client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 12))[0] / 1e6


@pytest.mark.parametrize("fault", ["no_local_route", "error_from_a_router"])
def test_connection_resumes_after_an_outage_and_one_lost_segment(chain, connection, fault):
    client, server = connection
    if fault == "no_local_route":
        chain[1].run_command("ip link set mesh-2 down")
    else:
        chain[1].add_firewall_rule("forward", "limit rate 30/minute reject with icmpv6 no-route; drop")
    start_time = time.monotonic()
    client.send(b"x")
    chain[2].add_firewall_rule("input", f"tcp dport {PORT} limit rate 1/hour burst 1 packets drop")
    time.sleep(OUTAGE_S)
    chain[1].run_command(
        "ip link set mesh-2 up" if fault == "no_local_route" else "nft delete table inet test"
    )
    wait_until(lambda: chain[0].send_ping(client.getpeername()[0]))
    timeout_s = time.monotonic() - start_time + RETRANSMISSION_MARGIN_S
    is_readable = bool(select.select([server], [], [], timeout_s)[0])
    assert is_readable, f"the retransmission timeout is {get_retransmission_timeout_s(client)} s"


def test_connection_does_not_back_off_while_a_silent_link_keeps_its_adjacency(chain, connection):
    client, _ = connection
    for host, peer in ((chain[1], chain[2]), (chain[2], chain[1])):
        host.add_firewall_rule("prerouting", f'iifname "mesh-{peer.name}" drop')
    client.send(b"x")
    time.sleep(OUTAGE_S)
    assert get_retransmission_timeout_s(client) < 10


def test_connection_does_not_back_off_while_lookups_fail(chain, connection):
    """The restart empties the sender's cache, as an outage of two minutes does."""
    client, _ = connection
    chain[1].run_command("ip link set mesh-2 down")
    chain[0].stop_daemon()
    chain[0].run_command("ip -6 route flush proto 119 dev vento-stable")
    chain[0].start_daemon()
    wait_for_tunnels(chain[:1])
    client.send(b"x")
    time.sleep(OUTAGE_S)
    assert get_retransmission_timeout_s(client) < 10


def test_connection_does_not_back_off_on_a_path_with_the_minimum_mtu(chain, connection):
    client, _ = connection
    set_link_mtu(chain[1], chain[2], 1280)
    wait_until(lambda: chain[0].send_ping(f"-M do -s 1232 {client.getpeername()[0]}"))
    chain[1].run_command("ip link set mesh-2 down")
    client.send(bytes(1200))
    time.sleep(OUTAGE_S)
    assert get_retransmission_timeout_s(client) < 10


def test_connection_through_a_gateway_does_not_back_off(chain):
    router, relay, gateway = chain
    uplink = Uplink(gateway, 1)
    start_announcing(gateway)
    wait_until(lambda: send_datagram(router, SERVER) and router.get_report("status")["ipv6_gateway"])
    listener, client = (open_socket(host, SERVER, socket.SOCK_STREAM) for host in (uplink.upstream, router))
    listener.bind((SERVER, PORT + 1))
    listener.listen()
    client.connect(listener.getsockname())
    relay.run_command("ip link set mesh-2 down")
    client.send(b"x")
    time.sleep(OUTAGE_S)
    assert get_retransmission_timeout_s(client) < 10


def connect_to_server(host, upstream, server):
    listener, client = (open_socket(end, server, socket.SOCK_STREAM) for end in (upstream, host))
    listener.bind((server, 0))
    listener.listen()
    client.connect(listener.getsockname())
    return client


@pytest.mark.parametrize("fault", ["no_local_route", "error_from_a_router"])
@pytest.mark.parametrize("has_second_gateway", [False, True], ids=["only_gateway", "former_gateway"])
def test_connections_of_a_home_do_not_back_off(network, has_second_gateway, fault):
    gateway, relay, router, *_, far_gateway = network.start_chain(6)
    upstream = add_gateway(network, gateway)
    host = add_home(network, router)
    wait_until(lambda: send_datagram(host, SERVER) and get_gateways(router) == {get_stable_address(gateway)})
    if has_second_gateway:
        add_gateway(network, far_gateway, 1)
    clients = [connect_to_server(end, upstream, server) for end in (host, router) for server in SERVERS]
    if fault == "no_local_route":
        relay.run_command("ip link set mesh-0 down")
    else:
        relay.add_firewall_rule(
            "forward", "oifname mesh-0 limit rate 2/second reject with icmpv6 no-route; oifname mesh-0 drop"
        )
    for client in clients:
        client.send(b"x")
    time.sleep(OUTAGE_S)
    timeouts_s = [get_retransmission_timeout_s(client) for client in clients]
    assert max(timeouts_s) < 10, timeouts_s
    assert not any(
        client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == errno.ECONNRESET for client in clients
    )


def test_connection_attempt_survives_an_outage(chain, connection):
    chain[1].run_command("ip link set mesh-2 down")
    with chain[0].namespace.enter():
        client = socket.socket(socket.AF_INET6, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with client:
        client.connect_ex(connection[0].getpeername())
        time.sleep(5)
        chain[1].run_command("ip link set mesh-2 up")
        assert select.select([], [client], [], 40)[1]
        assert client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0


@mark_known_issue("TCP backs off while its packets are lost without an error")
def test_connection_does_not_back_off_while_only_its_return_path_fails(chain, connection):
    client, _ = connection
    chain[1].add_firewall_rule("forward", "iifname mesh-2 drop")
    client.send(b"x")
    time.sleep(OUTAGE_S)
    with expect_known_issue():
        assert get_retransmission_timeout_s(client) < 5
