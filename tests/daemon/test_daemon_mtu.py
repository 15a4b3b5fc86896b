"""Transfers over links with a small MTU, and over links that pass less than their MTU."""

import select
import signal
import subprocess
import sys
import time

import pytest
from daemon_network import EQUAL_COST_FLAGS, start_mesh, wait_until
from edge_network import SERVER as INTERNET_SERVER
from edge_network import add_lan, run_script, send_datagram, start_server, transfer_bytes
from edge_traffic import open_socket
from known_issues import expect_known_issue, mark_known_issue
from test_daemon_sessions import add_gateway, drop_tunnel_packets, get_gateways, wait_for_default_route

TRANSFER_SIZE = 2_000_000
SERVER = f"""
import socket
server = socket.create_server(("::", 0), family=socket.AF_INET6)
print(server.getsockname()[1], flush=True)
server.accept()[0].sendall(bytes({TRANSFER_SIZE}))
"""
CLIENT = """
import socket, sys
print(len(socket.create_connection(tuple(sys.argv[1:]), timeout=10).makefile("rb").read()))
"""
SEGMENT_SENDER = """
import contextlib, socket, struct, sys, time
sender = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_TCP)
sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_CHECKSUM, 16)
acknowledgment = struct.pack("!HHIIBBHHH", 40000, 7, 1, 1, 5 << 4, 0x10, 1000, 0, 0)
while True:
    with contextlib.suppress(OSError):
        sender.sendto(acknowledgment, (sys.argv[1], 0))
    time.sleep(0.0002)
"""


def get_stable_address(host):
    return host.get_report("status")["stable_address"]


def count_downloaded_bytes(client, server, address):
    port = server.start_process([sys.executable, "-c", SERVER], stdout=subprocess.PIPE).stdout.readline()
    return int(client.run_command([sys.executable, "-c", CLIENT, address, port.strip()]).stdout)


def disable_segmentation_offload(hosts):
    """A veth device or bridge passes an unsegmented packet whatever its MTU."""
    for host in hosts:
        for link in host.query_ip("link show type veth"):
            host.run_command(f"ip link set {link['ifname']} gso_max_segs 1")


def set_link_mtu(first, second, mtu):
    first.run_command(f"ip link set mesh-{second.name} mtu {mtu}")
    second.run_command(f"ip link set mesh-{first.name} mtu {mtu}")


@pytest.mark.parametrize("link_index, mtu", [(1, 1280), (0, 1335)])
def test_stable_addresses_work_over_a_link_with_a_small_mtu(network, link_index, mtu):
    first, _, _, last = hosts = network.add_chain(4)
    set_link_mtu(hosts[link_index], hosts[link_index + 1], mtu)
    disable_segmentation_offload(hosts)
    start_mesh(hosts)
    assert count_downloaded_bytes(first, last, get_stable_address(last)) == TRANSFER_SIZE
    assert count_downloaded_bytes(last, first, get_stable_address(first)) == TRANSFER_SIZE
    assert first.send_ping(f"-M do -s 1232 {get_stable_address(last)}")
    last.stop_daemon()
    last.start_daemon()
    assert count_downloaded_bytes(first, last, get_stable_address(last)) == TRANSFER_SIZE


@mark_known_issue("packets of 1,225 to 1,280 bytes are lost until the path MTU to a locator is known")
def test_first_packet_of_the_minimum_mtu_crosses_a_distant_link_with_that_mtu(network):
    first, relay, last = hosts = network.add_chain(3)
    set_link_mtu(relay, last, 1280)
    start_mesh(hosts)
    address = get_stable_address(last)
    sender, receiver = open_socket(first, address), open_socket(last, address)
    receiver.bind(("::", 0))
    wait_until(lambda: first.send_ping(address))
    sender.sendto(bytes(1232), (address, receiver.getsockname()[1]))
    with expect_known_issue():
        assert select.select([receiver], [], [], 3)[0]


def test_packets_of_the_minimum_mtu_pass_after_an_own_link_has_shrunk(pair):
    address = get_stable_address(pair[1])
    wait_until(lambda: pair[0].send_ping(address))
    set_link_mtu(*pair, 1280)
    wait_until(lambda: pair[0].send_ping(f"-M do -s 1232 {address}"), 10)


@pytest.mark.parametrize("mtu, setting", [(1400, "gc_interval"), (1280, "mtu_expires")])
def test_large_packets_pass_after_an_idle_time(network, mtu, setting):
    """`setting` shortens a kernel timer of 30 s or 10 min."""
    first, relay, last = hosts = network.add_chain(3)
    set_link_mtu(relay, last, mtu)
    first.run_command(f"sysctl net.ipv6.route.{setting}=2")
    start_mesh(hosts)
    arguments = (
        f"-s 1400 {last.get_locator()}" if mtu == 1400 else f"-M do -s 1232 {get_stable_address(last)}"
    )
    wait_until(lambda: first.send_ping(arguments))
    time.sleep(5)
    # Only a missing reply counts, however slow the host is.
    assert first.run_command(f"ping -n -c 1 -W 5 {arguments}", check=False).returncode == 0


@pytest.mark.parametrize("router_index", [1, 3], ids=["transit", "sender"])
def test_errors_about_tunnel_packets_pass_a_firewall_that_drops_invalid_packets(network, router_index):
    hosts = network.add_chain(5)
    server, client = hosts[0 if router_index == 1 else 3], hosts[4 if router_index == 1 else 0]
    set_link_mtu(*(hosts[2:4] if router_index == 1 else hosts[1:3]), 1420)
    disable_segmentation_offload(hosts)
    start_mesh(hosts)
    add_lan(network, hosts[router_index])
    assert hosts[router_index].reload_daemon(f'lan-interface = "lan-{network.hosts[-1].name}"') is None
    for hook in ("input", "forward"):
        hosts[router_index].add_firewall_rule(hook, "ct state invalid drop")
    assert count_downloaded_bytes(client, server, get_stable_address(server)) == TRANSFER_SIZE


def pin_connections(network, router, near_gateway, far_gateway):
    """Makes router change from near_gateway to far_gateway, which installs inet vento_pins."""
    for index, gateway in enumerate((near_gateway, far_gateway)):
        add_gateway(network, gateway, index)
    wait_for_default_route(router, near_gateway)
    wait_until(
        lambda: send_datagram(router, INTERNET_SERVER)
        and get_stable_address(near_gateway) in get_gateways(router)
    )
    drop_tunnel_packets(near_gateway)
    wait_until(
        lambda: send_datagram(router, INTERNET_SERVER)
        and get_stable_address(far_gateway) in get_gateways(router)
    )
    near_gateway.run_command("nft delete table inet test")
    router.run_command("nft list table inet vento_pins")


@pytest.mark.parametrize("is_transit", [False, True], ids=["own", "transit"])
def test_pinned_node_keeps_own_and_transit_errors_valid(network, is_transit):
    near_gateway, router, relay, client, far_gateway = hosts = network.add_chain(5)
    set_link_mtu(relay, client, 1420)
    disable_segmentation_offload(hosts)
    start_mesh(hosts, *EQUAL_COST_FLAGS)
    pin_connections(network, router, near_gateway, far_gateway)
    router.add_firewall_rule("forward", "ct state invalid drop")
    router.add_firewall_rule("input", "ct state invalid drop")
    server = near_gateway if is_transit else router
    assert count_downloaded_bytes(client, server, get_stable_address(server)) == TRANSFER_SIZE


def fail_over_to_fragmented_session(network):
    """Returns a router whose former gateway has slot 0."""
    near_gateway, router, relay, far_gateway = hosts = network.add_chain(4)
    set_link_mtu(relay, far_gateway, 1280)
    start_mesh(hosts, *EQUAL_COST_FLAGS)
    pin_connections(network, router, near_gateway, far_gateway)
    wait_until(lambda: router.send_ping(f"-M do -s 1232 {INTERNET_SERVER}"))
    wait_until(lambda: "2000::/3" in router.run_command("ip -6 route show table 128", check=False).stdout)
    wait_until(lambda: "vento_small" in router.run_command("nft list tables").stdout)
    return router


def test_former_gateway_packets_take_no_fragmented_session_while_the_tunnel_is_down(network):
    router = fail_over_to_fragmented_session(network)
    query = f"ip route get {INTERNET_SERVER} mark 0x5000000"
    assert "dev vento-stable" in router.run_command(query).stdout
    router.daemon.send_signal(signal.SIGSTOP)
    router.run_command("ip link set vento-stable down")
    route = router.run_command(query, check=False).stdout
    router.daemon.send_signal(signal.SIGCONT)
    assert route == ""
    wait_until(lambda: "dev vento-stable" in router.run_command(query, check=False).stdout)


def test_small_segments_need_no_daemon_after_a_failover_to_a_path_with_the_minimum_mtu(network):
    router = fail_over_to_fragmented_session(network)
    assert transfer_bytes(router, INTERNET_SERVER, 100_000, 10)
    router.daemon.send_signal(signal.SIGSTOP)
    has_transferred = transfer_bytes(router, INTERNET_SERVER, 1, 5)
    router.daemon.send_signal(signal.SIGCONT)
    assert has_transferred


def test_session_on_an_ordinary_path_inherits_no_fragmentation_from_the_former_gateway(network):
    """The daemon would send the former gateway's queued segments to the present one."""
    near_gateway, router, _, far_gateway = hosts = network.add_chain(4)
    set_link_mtu(near_gateway, router, 1280)
    start_mesh(hosts, *EQUAL_COST_FLAGS)
    pin_connections(network, router, near_gateway, far_gateway)

    def list_former_routes():
        send_datagram(router, INTERNET_SERVER)
        return router.run_command("ip -6 route show table all metric 2").stdout

    wait_until(lambda: "2000::/3" in list_former_routes())
    # The daemon answers between two updates of its routes.
    assert router.get_report("status")["ipv6_gateway"] == get_stable_address(far_gateway)
    assert "dev vento-stable" in router.run_command(f"ip route get {INTERNET_SERVER}").stdout


def test_failover_between_fragmented_sessions_sends_no_segment_to_the_other_gateway(network):
    near_gateway, router, relay, far_gateway = hosts = network.add_chain(4)
    for neighbor in near_gateway, relay:
        set_link_mtu(router, neighbor, 1280)
    start_mesh(hosts, *EQUAL_COST_FLAGS)
    for index, gateway in enumerate((near_gateway, far_gateway)):
        add_gateway(network, gateway, index)
        gateway.add_firewall_rule("prerouting", 'iifname "vento-stable" tcp dport 7 counter drop')
    wait_for_default_route(router, near_gateway)

    def is_session_in_use(gateway):
        address = get_stable_address(gateway)
        is_selected = router.get_report("status")["ipv6_gateway"] == address
        return send_datagram(router, INTERNET_SERVER) and is_selected

    def has_received_segments(gateway):
        return "counter packets 0 " not in gateway.run_command("nft list table inet test").stdout

    wait_until(lambda: is_session_in_use(near_gateway))
    sender = router.start_process([sys.executable, "-c", SEGMENT_SENDER, INTERNET_SERVER])
    wait_until(lambda: is_session_in_use(near_gateway) and has_received_segments(near_gateway))
    drop_tunnel_packets(near_gateway)
    wait_until(lambda: is_session_in_use(far_gateway))
    sender.kill()
    assert not has_received_segments(far_gateway)


def bridge_mesh_interface(host, peer):
    """Makes the link to peer the port of a bridge, which becomes the mesh interface."""
    run_script(
        host,
        f"ip link set mesh-{peer.name} down",
        f"ip link set mesh-{peer.name} name port-{peer.name}",
        f"ip link add mesh-{peer.name} up type bridge mcast_snooping 0",
        f"ip link set port-{peer.name} master mesh-{peer.name} up",
    )


@pytest.mark.parametrize(
    "tracking_reason",
    [
        "lan",
        "pins",
        pytest.param("other_firewall", marks=mark_known_issue("a bridged relay enlarges tunnel fragments")),
    ],
)
def test_tunnel_fragments_cross_a_bridged_relay_with_connection_tracking(network, tracking_reason):
    server, relay, second_relay, last_relay, client = hosts = network.add_chain(5)
    set_link_mtu(second_relay, last_relay, 1280)
    disable_segmentation_offload(hosts)
    bridge_mesh_interface(relay, server)
    bridge_mesh_interface(client, last_relay)
    if relay.run_command("sysctl net.bridge.bridge-nf-call-ip6tables=1", check=False).returncode != 0:
        pytest.skip("needs br_netfilter")
    start_mesh(hosts)
    if tracking_reason == "lan":
        for router in (relay, client):
            assert router.reload_daemon(add_lan(network, router)[1]) is None
        # The receiver must still reassemble before its firewall, since only the first fragment has a port.
        client.add_firewall_rule("input", "exthdr frag exists drop")
    elif tracking_reason == "pins":
        pin_connections(network, relay, server, client)
    relay.add_firewall_rule("forward", "ct state invalid drop")
    arguments = f"-M do -s 1232 {get_stable_address(client)}"
    wait_until(lambda: server.send_ping(get_stable_address(client)))
    with expect_known_issue():
        wait_until(lambda: server.send_ping(arguments), 10)
    assert count_downloaded_bytes(client, server, get_stable_address(server)) == TRANSFER_SIZE


def start_bridged_home(network):
    """Returns a chain with a bridged home as its second host, and an MTU of 1,420 on its last link."""
    sender, home, relay, _ = hosts = network.add_chain(4)
    set_link_mtu(relay, hosts[-1], 1420)
    disable_segmentation_offload(hosts)
    bridge_mesh_interface(home, sender)
    if home.run_command("sysctl net.bridge.bridge-nf-call-ip6tables=1", check=False).returncode != 0:
        pytest.skip("needs br_netfilter")
    start_mesh(hosts)
    assert home.reload_daemon(add_lan(network, home)[1]) is None
    start_server(hosts[-1])
    return hosts


@pytest.mark.parametrize("is_reassembled", [False, True], ids=["fragment", "reassembled"])
def test_errors_about_untracked_fragments_pass_a_firewall_that_drops_invalid_packets(network, is_reassembled):
    sender, home, relay, receiver = start_bridged_home(network)
    if is_reassembled:
        assert relay.reload_daemon(add_lan(network, relay)[1]) is None
    home.add_firewall_rule("forward", "ct state invalid drop")
    locator = receiver.get_locator()
    wait_until(lambda: send_datagram(sender, locator))
    wait_until(lambda: send_datagram(sender, locator, size=3000), 10)


def test_errors_about_transit_datagrams_stay_valid_on_a_bridged_home(network):
    sender, home, _, receiver = start_bridged_home(network)
    home.add_firewall_rule("forward", "ct state invalid drop")
    locator = receiver.get_locator()
    wait_until(lambda: send_datagram(sender, locator))
    send_datagram(sender, locator, size=1400)
    wait_until(lambda: "mtu 1420" in sender.run_command(f"ip -6 route get {locator}").stdout, 10)


@mark_known_issue("a bridged home enlarges the fragments of packets that it tracks")
def test_fragments_from_a_stable_address_cross_a_bridged_home(network):
    sender, _, _, receiver = start_bridged_home(network)
    locator, source = receiver.get_locator(), get_stable_address(sender)
    wait_until(lambda: send_datagram(sender, locator, source=source, size=3000), 10)
    with expect_known_issue():
        wait_until(lambda: send_datagram(sender, locator, source=source, size=1450), 3)


def add_bridged_chain(network):
    """Returns four hosts in a line, and the switch between the middle two."""
    hosts = network.add_chain(2) + network.add_chain(2)
    switch = network.add_segment(hosts[1:3])
    disable_segmentation_offload(hosts)
    return hosts, switch


def list_mtu_problems(host):
    return [
        row["detail"] for row in host.get_report("doctor") if row["check"] == "mtu" and row["result"] != "ok"
    ]


@pytest.mark.parametrize("bridge_mtu, uses_stable_address", [(1400, False), (1400, True), (1300, True)])
def test_transfer_crosses_a_bridge_with_a_smaller_mtu(network, bridge_mtu, uses_stable_address):
    hosts, switch = add_bridged_chain(network)
    first, second, _, last = hosts
    switch.run_command(f"ip link set mesh0-1 mtu {bridge_mtu}")
    start_mesh(hosts)
    for client, server in [(first, last), (last, first)]:
        address = get_stable_address(server) if uses_stable_address else server.get_locator()
        assert count_downloaded_bytes(client, server, address) == TRANSFER_SIZE
    # Each end probes on its own timer. One result can suffice for both transfers, through the TCP MSS option.
    [problem] = wait_until(lambda: list_mtu_problems(second))
    assert f"on mesh0-{switch.name} drops packets of over {bridge_mtu} bytes" in problem
    assert list_mtu_problems(first) == []

    second.stop_daemon()
    second.start_daemon()
    assert f"mtu lock {bridge_mtu}" in second.run_command("ip -6 route show proto 118").stdout


def test_routes_follow_the_mtu_of_a_bridge(network):
    first, second = hosts = [network.add_host(), network.add_host()]
    switch = network.add_segment(hosts)
    first.add_firewall_rule("input", "icmpv6 type echo-reply ip6 length 1460 counter")
    start_mesh(hosts)
    first.start_process(["ping", "-q", "-i", "0.02", second.get_locator()])
    wait_until(lambda: "packets 0 " not in first.run_command("nft list table inet test").stdout)
    switch.run_command("ip link set mesh0-0 mtu 1400")
    wait_until(lambda: first.send_ping(f"-s 1452 {second.get_locator()}"))
    switch.run_command("ip link set mesh0-0 mtu 1500")
    wait_until(lambda: first.send_ping(f"-M do -s 1452 {second.get_locator()}"))
    assert list_mtu_problems(first) == []


def test_first_large_packet_to_a_stable_address_gets_an_error(network):
    first, second, last = hosts = network.add_chain(3)
    set_link_mtu(second, last, 1400)
    start_mesh(hosts)
    address = get_stable_address(last)
    wait_until(lambda: first.send_ping(address))
    assert "mtu=1344" in first.run_command(f"ping -c 1 -W 5 -s 1396 {address}", check=False).stdout


def test_idle_segment_is_not_probed_again(network):
    hosts = [network.add_host() for _ in range(8)]
    network.add_segment(hosts)
    start_mesh(hosts)
    # The pings of start_mesh are user traffic. Probes must not prolong the busy state that follows.
    time.sleep(3)
    wait_until(lambda: not any(row["is_busy"] for host in hosts for row in host.get_report("neighbors")))
    hosts[0].add_firewall_rule("input", "icmpv6 type echo-request ip6 length 1460 counter")
    time.sleep(6)
    assert "packets 0 " in hosts[0].run_command("nft list table inet test").stdout
