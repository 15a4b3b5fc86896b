"""A home judges its gateway by the replies that return, and by the rate that it can expect."""

import socket
import time

import pytest
from daemon_network import wait_until
from edge_network import get_stable_address, list_sources, transfer_bytes
from edge_traffic import CHECKED_GATEWAY, SERVERS, UdpFlow, Uplink, open_socket, start_announcing
from test_daemon_sessions import drop_tunnel_packets, finish_downloads, get_gateways, start_downloads
from test_gateway_delivery import add_home
from transport_peer import PORT

UNCHECKED_GATEWAY = 'announce = "default"'


def get_internet_result(router):
    return {row["result"] for row in router.get_report("doctor") if row["check"] == "internet"}


def start_town(network, far_settings, flags=()):
    """Returns a home with a session at the nearer of two gateways, which has no health check."""
    near, router, _, far = network.start_chain(4, *flags)
    near_uplink, far_uplink = Uplink(near, 1), Uplink(far, 2)
    start_announcing(near, UNCHECKED_GATEWAY)
    host = add_home(network, router)
    near_uplink.wait_for_flows([UdpFlow(host, server) for server in SERVERS])
    wait_until(lambda: get_gateways(router) == {get_stable_address(near)})
    start_announcing(far, far_settings)
    return router, host, near_uplink, far_uplink


@pytest.fixture
def town(network):
    return start_town(network, UNCHECKED_GATEWAY)


def cut_line(uplink, verdict="drop"):
    uplink.upstream.add_firewall_rule("input", f"ip daddr {SERVERS[1]} {verdict}")
    uplink.upstream.add_firewall_rule("input", f"ip6 daddr {SERVERS[0]} {verdict}")


@pytest.mark.parametrize(
    "traffic, verdict", [("tcp", "drop"), ("ping", "reject with icmpx type no-route"), ("udp", "drop")]
)
def test_home_leaves_a_gateway_on_a_dead_line(town, traffic, verdict):
    router, host, near_uplink, far_uplink = town
    flows = {server: UdpFlow(host, server) for server in SERVERS}
    exchange = {
        "tcp": lambda server: transfer_bytes(host, server, timeout_s=0.2),
        "ping": host.send_ping,
        "udp": lambda server: flows[server].query_source(),
    }[traffic]
    cut_line(near_uplink, verdict)
    wait_until(lambda: all([exchange(server) for server in SERVERS]))
    assert get_gateways(router) == {get_stable_address(far_uplink.router)}
    wait_until(lambda: get_internet_result(router) == {"ok"}, 5)


def test_one_way_and_unanswered_traffic_keeps_a_working_gateway(town):
    router, host, near_uplink, far_uplink = town
    for uplink in (near_uplink, far_uplink):
        uplink.upstream.add_firewall_rule("output", "udp sport 7000 drop")
    flows = [UdpFlow(host, server) for server in SERVERS]

    def send_packets():
        for flow, absent_host in zip(flows, ("2001:db8:9::2", "198.51.100.2")):
            flow.query_source(0.01)
            with open_socket(host, absent_host, socket.SOCK_STREAM) as connection:
                connection.setblocking(False)
                connection.connect_ex((absent_host, 80))

    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        send_packets()
        assert get_gateways(router) == {get_stable_address(near_uplink.router)}
        time.sleep(0.1)
    assert list_sources(far_uplink.upstream) == []


def test_doctor_fails_on_a_home_without_internet(network, pair):
    router, gateway = pair
    host = add_home(network, router)
    assert get_internet_result(router) == {"failed"}
    uplink = Uplink(gateway, 1)
    start_announcing(gateway, UNCHECKED_GATEWAY)
    uplink.wait_for_flows([UdpFlow(host, server) for server in SERVERS])
    wait_until(lambda: router.run_ventoctl("doctor").returncode == 0, 10)

    cut_line(uplink)
    wait_until(lambda: not host.send_ping(SERVERS[1]) and get_internet_result(router) == {"failed"})
    assert "returns no reply" in router.run_ventoctl("doctor").stdout
    uplink.upstream.run_command("nft flush ruleset")
    wait_until(lambda: host.send_ping(SERVERS[1]) and get_internet_result(router) == {"ok"})

    assert gateway.reload_daemon() is None
    wait_until(lambda: get_internet_result(router) == {"failed"})


def list_choices(router):
    return {
        (row["address"], row["reason"]) for row in router.get_report("gateways") if row["state"] == "selected"
    }


def test_new_connections_move_to_a_faster_gateway_and_established_ones_stay(network):
    far_settings = f'{CHECKED_GATEWAY}interface-rate = "wan2=1000000"'
    router, host, near_uplink, far_uplink = start_town(network, far_settings, ("--interface-cost", "mesh*=1"))
    start_announcing(near_uplink.router, f'{UNCHECKED_GATEWAY}\ninterface-rate = "wan1=10000"')
    assert list_choices(router) == {(get_stable_address(near_uplink.router), "nearest")}
    downloads = start_downloads(host)
    wait_until(lambda: list_choices(router) == {(get_stable_address(far_uplink.router), "better_rate")}, 90)
    far_uplink.wait_for_flows([UdpFlow(host, server) for server in SERVERS], 5)
    finish_downloads(downloads)


def test_drain_ends_when_the_last_connection_has_left(town):
    router, host, near_uplink, far_uplink = town
    near = near_uplink.router
    lease = router.get_report("status")["ipv4_address"]
    client = {"address": get_stable_address(router), "ipv4_address": lease, "state": "active"}
    assert near.get_report("clients") == [client]
    assert near.get_events("ipv4_lease") == [f"{lease} to {client['address']}"]
    assert "does not announce" in router.run_ventoctl("drain").stderr

    downloads = start_downloads(host)
    drain = near.start_process([*near.files.get_ventoctl_command(), "drain"])
    wait_until(lambda: list_choices(router) == {(get_stable_address(far_uplink.router), "drained")})
    far_uplink.wait_for_flows([UdpFlow(host, server) for server in SERVERS], 5)
    wait_until(lambda: near.get_report("clients") == [client | {"state": "leaving"}])
    finish_downloads(downloads)
    assert drain.poll() is None
    assert drain.wait(70) == 0

    assert near.get_report("drain", "--cancel")["state"] == "serving"
    wait_until(lambda: all(row["cost"] for row in router.get_report("gateways")))


@pytest.mark.parametrize("fault", ["line", "tunnel"])
def test_udp_flows_stay_with_a_draining_gateway_until_it_returns_nothing(town, fault):
    router, host, near_uplink, far_uplink = town
    near = near_uplink.router
    flows = [UdpFlow(client, server) for client in (host, router) for server in SERVERS]
    # An unconnected socket of the router would take the next lease as its source, and so start another flow.
    flows[-1].socket.connect((SERVERS[1], PORT))
    near_uplink.wait_for_flows(flows)
    near.start_process([*near.files.get_ventoctl_command(), "drain"])
    wait_until(lambda: list_choices(router) == {(get_stable_address(far_uplink.router), "drained")})
    far_uplink.wait_for_flows([UdpFlow(host, server) for server in SERVERS], 5)
    for is_restart in (False, True):
        if is_restart:
            router.stop_daemon()
            router.start_daemon()
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline:
            assert [flow.query_source(5) for flow in flows] == 2 * list(near_uplink.addresses.values())
            time.sleep(0.05)

    if fault == "line":
        cut_line(near_uplink, "reject with icmpx type no-route")
    else:
        drop_tunnel_packets(near)
    far_uplink.wait_for_flows(flows, 10)


def test_udp_flow_that_starts_the_session_stays_with_a_draining_gateway(network):
    near, router, _, far = network.start_chain(4)
    near_uplink, far_uplink = Uplink(near, 1), Uplink(far, 2)
    start_announcing(near, UNCHECKED_GATEWAY)
    host = add_home(network, router)
    wait_until(lambda: get_gateways(router) == {get_stable_address(near), None})
    flow = UdpFlow(host, SERVERS[0])
    near_uplink.wait_for_flows([flow])
    wait_until(lambda: get_gateways(router) == {get_stable_address(near)})
    start_announcing(far, UNCHECKED_GATEWAY)
    near.start_process([*near.files.get_ventoctl_command(), "drain"])
    wait_until(lambda: list_choices(router) == {(get_stable_address(far), "drained")})
    far_uplink.wait_for_flows([UdpFlow(host, SERVERS[0])], 5)
    assert flow.query_source(5) == near_uplink.addresses[SERVERS[0]]


def test_udp_flows_leave_a_silent_gateway_and_do_not_return(town):
    router, host, near_uplink, far_uplink = town
    flows = [UdpFlow(client, server) for client in (host, router) for server in SERVERS]
    near_uplink.wait_for_flows(flows)
    drop_tunnel_packets(near_uplink.router)
    far_uplink.wait_for_flows(flows, 10)
    ruleset = router.run_command("nft list table inet vento_pins").stdout
    router.network.add_host().run_command("nft -f -", stdin_text=ruleset)
    near_uplink.router.run_command("nft delete table inet test")
    time.sleep(1.5)
    assert all(flow.query_source(5) == far_uplink.addresses[flow.address] for flow in flows)


def test_udp_flows_in_a_tracking_zone_leave_a_silent_gateway(town):
    router, host, near_uplink, far_uplink = town
    rules = "chain c { type filter hook prerouting priority raw; meta nfproto ipv4 ct zone set 7; }"
    router.run_command("nft -f -", stdin_text=f"table inet zones {{\n{rules}\n}}\n")
    flows = [UdpFlow(host, SERVERS[1])]
    near_uplink.wait_for_flows(flows)
    drop_tunnel_packets(near_uplink.router)
    far_uplink.wait_for_flows(flows, 10)


def test_handshakes_that_a_silent_gateway_lost_complete_through_the_next(town):
    router, host, near_uplink, far_uplink = town
    drop_tunnel_packets(near_uplink.router)
    connections = [open_socket(host, server, socket.SOCK_STREAM) for server in SERVERS]
    for connection, server in zip(connections, SERVERS):
        connection.setblocking(False)
        connection.connect_ex((server, PORT))
    wait_until(lambda: set(list_sources(far_uplink.upstream)) >= set(far_uplink.addresses.values()), 20)


def test_running_ping_follows_a_failover(town):
    _, host, near_uplink, far_uplink = town
    # The size tells these requests from the daemon's.
    for uplink in (near_uplink, far_uplink):
        uplink.upstream.add_firewall_rule("input", "icmp type echo-request ip length 528 counter")
    host.start_process(["ping", "-q", "-s", "500", "-i", "0.05", SERVERS[1]])

    def has_requests(uplink):
        return "packets 0 " not in uplink.upstream.run_command("nft list table inet test").stdout

    wait_until(lambda: has_requests(near_uplink))
    drop_tunnel_packets(near_uplink.router)
    wait_until(lambda: has_requests(far_uplink), 10)


def test_udp_flow_gets_a_lease_that_changed_without_a_daemon(town):
    router, host, near_uplink, far_uplink = town
    flow = UdpFlow(host, SERVERS[1])
    near_uplink.wait_for_flows([flow])
    router.stop_daemon()
    router.run_command("ip link delete vento-stable")
    router.run_command("ip route flush table all proto 120")
    router.run_command("ip -6 route flush table all proto 120")
    assert near_uplink.router.reload_daemon() is None
    router.start_daemon()
    far_uplink.wait_for_flows([flow])


def test_denied_home_gets_nothing_through_its_gateway_and_takes_another(town):
    router, host, near_uplink, far_uplink = town
    near, far = near_uplink.router, far_uplink.router
    flows = [UdpFlow(host, server) for server in SERVERS]
    near_uplink.wait_for_flows(flows)
    setting = f'{UNCHECKED_GATEWAY}\ndeny-clients = "{get_stable_address(router)}"'
    start_announcing(near, setting)
    far_uplink.wait_for_flows(flows)
    assert near.get_report("status")["ipv4_lease_count"] == 0

    start_announcing(far, setting)
    wait_until(lambda: not any([flow.query_source() for flow in flows]) and get_gateways(router) == {None})
    assert [UdpFlow(host, server).query_source(1) for server in SERVERS] == [None, None]
    ruleset = near.run_command("nft list table inet vento_edge").stdout
    near.network.add_host().run_command("nft -f -", stdin_text=ruleset)
    start_announcing(near, UNCHECKED_GATEWAY)
    near_uplink.wait_for_flows(flows)


def test_full_gateway_refuses_a_further_home_which_takes_another(network):
    further_router, near, router, far = network.start_chain(4)
    near_uplink, far_uplink = Uplink(near, 1), Uplink(far, 2)
    start_announcing(near, f"{UNCHECKED_GATEWAY}\nmax-clients = 1")
    host = add_home(network, router)
    flows = [UdpFlow(host, server) for server in SERVERS]
    near_uplink.wait_for_flows(flows)

    further_host = add_home(network, further_router)
    further_flows = [UdpFlow(further_host, server) for server in SERVERS]
    assert further_flows[1].query_source(1) is None
    assert [row["address"] for row in near.get_report("clients")] == [get_stable_address(router)]

    start_announcing(far, UNCHECKED_GATEWAY)
    far_uplink.wait_for_flows(further_flows)
    near_uplink.wait_for_flows(flows)
