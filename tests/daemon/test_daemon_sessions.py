"""IPv4 for LAN hosts, and clients that stay with their gateway. The settings are the operator's guide's."""

import ipaddress
import re
import select
import signal
import socket
import struct
import subprocess
import time
from contextlib import contextmanager, suppress
from ipaddress import ip_address
from pathlib import Path

import pytest
from daemon_network import EQUAL_COST_FLAGS, start_mesh, wait_until, wait_until_settled
from edge_network import (
    IPV4_SERVER,
    IPV4_UPLINK_ADDRESS,
    PEER_COMMAND,
    SERVER,
    add_home_uplink,
    add_lan,
    get_stable_address,
    list_sources,
    run_script,
    send_datagram,
    start_server,
    transfer_bytes,
)
from edge_traffic import UdpFlow, open_socket, repeat_in_background, start_announcing
from known_issues import expect_known_issue, mark_known_issue
from transport_peer import PORT

SERVERS = [SERVER, IPV4_SERVER]
REPAIR_TIMEOUT_S = 3


def read_recipe(heading):
    """Returns the settings under `heading` in the guide, without those that the test network sets."""
    guide = (Path(__file__).parents[2] / "docs/operators-guide.md").read_text()
    settings = guide.split(f"\n## {heading}\n")[1].split("```toml\n")[1].split("```")[0]
    return re.sub("^(interfaces|key-file) .*\n", "", settings, flags=re.MULTILINE)


def add_gateway(network, router, index=0):
    """Each `index` has other public addresses, so a change of the gateway resets connections."""
    upstream = add_home_uplink(network, router)
    if index:
        run_script(
            router,
            f"ip address delete 2001:db8:2::2/64 dev wan-{upstream.name}",
            f"ip address add 2001:db8:2::{2 + index}/64 dev wan-{upstream.name} nodad",
        )
    start_announcing(router, read_recipe("A gateway"))
    return upstream


def add_home(network, router):
    host, _ = add_lan(network, router)
    assert router.reload_daemon(read_recipe("A home router").replace("br-lan", f"lan-{host.name}")) is None
    wait_until(lambda: all(send_datagram(host, server) for server in SERVERS))
    return host


def get_gateways(router):
    status = router.get_report("status")
    return {status["ipv6_gateway"], status["ipv4_gateway"]}


def drop_tunnel_packets(gateway):
    """Spares the forwarding probes on `lo`, without which `gateway` would refuse its clients after 4.5 s."""
    gateway.add_firewall_rule("prerouting", 'iifname "mesh*" udp dport 26903 drop')


def wait_for_default_route(router, neighbor):
    """Waits until the IPv6 default route of `router` leads to `neighbor`. Sends nothing to a gateway."""
    device = f"mesh-{neighbor.name}"
    wait_until(lambda: [route["dev"] for route in router.query_ip("route show default")] == [device])


def start_downloads(host, servers=SERVERS):
    downloads = [
        host.start_process([*PEER_COMMAND, "stream", server], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        for server in servers
    ]
    assert [download.stdout.readline() for download in downloads] == ["ready\n"] * len(servers)
    return downloads


def finish_downloads(downloads):
    for download in downloads:
        download.stdin.close()
    print("longest stalls in s:", [download.stdout.read() for download in downloads])
    assert [download.wait(30) for download in downloads] == [0] * len(downloads)


def test_two_homes_with_one_subnet_reach_a_server_that_ignores_mtu_errors(network, chain):
    upstream = add_gateway(network, chain[2])
    upstream.add_firewall_rule("input", "icmp type destination-unreachable drop")
    for router in chain:
        router.run_command("sysctl net.ipv4.conf.all.rp_filter=1")
    homes = [add_home(network, router) for router in chain[:2]]
    for host in (*homes, chain[0]):
        assert send_datagram(host, IPV4_SERVER, 5) == IPV4_UPLINK_ADDRESS
        assert transfer_bytes(host, IPV4_SERVER, 1_000_000, 10)
    addresses = {router.get_report("status")["ipv4_address"] for router in chain[:2]}
    assert len(addresses) == chain[2].get_report("status")["ipv4_lease_count"] == 2
    assert all(router.run_ventoctl("doctor").returncode == 0 for router in chain)


def test_ipv4_only_uplink_serves_the_mesh_and_the_own_lan(network, pair):
    router, gateway = pair
    add_home_uplink(network, gateway)
    gateway.run_command("ip -6 route delete default")
    hosts = []
    for node, setting in ((gateway, 'announce = "default"'), (router, "")):
        host, lan_setting = add_lan(network, node)
        node.reload_daemon(lan_setting + setting)
        hosts.append(host)
    wait_until(lambda: all(send_datagram(host, IPV4_SERVER) == IPV4_UPLINK_ADDRESS for host in hosts))
    gateway.reload_daemon('announce = "::/0"')
    wait_until(lambda: get_gateways(router) == {None} and not send_datagram(hosts[1], IPV4_SERVER))


def test_ipv4_exposes_no_private_network(network, pair):
    router, gateway = pair
    upstream = add_gateway(network, gateway)
    host = add_home(network, router)
    for server in (host, router, gateway):
        start_server(server)
    source_count = len(list_sources(upstream))
    lease = router.get_report("status")["ipv4_address"]
    for address in ("203.0.113.1", "10.0.0.1", IPV4_UPLINK_ADDRESS):
        send_datagram(host, address, 0.1)
    # The upstream and the gateway send to the home: through the tunnel, and directly on the mesh link.
    upstream.run_command(f"ip route add default via {IPV4_UPLINK_ADDRESS}")
    send_datagram(upstream, lease, 0.1)
    send_datagram(gateway, lease, 0.1)
    neighbor = gateway.get_report("neighbors")[0]["address"]
    for route in (
        f"encap ip6 id 1 dst {router.get_locator()} hoplimit 9 dev vento-stable",
        f"via inet6 {neighbor} dev mesh-{router.name}",
    ):
        gateway.run_command(f"ip route replace 192.168.1.0/24 {route}")
        for forwarding in (0, 1):
            router.run_command(f"sysctl net.ipv4.conf.mesh-{gateway.name}.forwarding={forwarding}")
            for sender in (gateway, upstream):
                send_datagram(sender, "192.168.1.5", 0.1)
    assert len(list_sources(upstream)) == source_count
    assert [list_sources(server) for server in (host, router, gateway)] == [[], [], []]
    assert send_datagram(host, IPV4_SERVER, 5)


def test_ipv4_state_is_restored(network, pair):
    router, gateway = pair
    add_gateway(network, gateway)
    host = add_home(network, router)
    for command in [
        "ip route flush proto 120",
        "ip -4 address flush dev vento-stable",
        "sysctl net.ipv4.ip_forward=1 net.ipv4.ip_forward=0",
        "nft flush ruleset",
        "ip link delete vento-stable",
    ]:
        print(command)
        for node in pair:
            node.run_command(command)
        wait_until(lambda: all(send_datagram(host, server, 0.2) for server in SERVERS), REPAIR_TIMEOUT_S)


def test_downloads_survive_renumbering_a_nearer_gateway_and_restarts(network):
    router, _, gateway = small_island = network.start_chain(3, *EQUAL_COST_FLAGS)
    large_island = network.start_chain(5, *EQUAL_COST_FLAGS)
    add_gateway(network, gateway)
    add_gateway(network, large_island[0], 1)
    host = add_home(network, router)
    downloads = start_downloads(host)
    wait_until(lambda: get_gateways(router) == {get_stable_address(gateway)})
    previous_locators = [node.get_locator() for node in small_island]

    network.add_link(router, large_island[0])
    wait_until_settled([router, gateway, large_island[0]])
    assert not {node.get_locator() for node in small_island} & set(previous_locators)
    wait_until(lambda: router.query_ip("route show table 118")[0]["dev"] == f"mesh-{large_island[0].name}")
    for node in (router, gateway):
        node.stop_daemon(signal.SIGKILL)
        node.start_daemon()
        wait_until_settled([router, gateway])
        time.sleep(1)
    finish_downloads(downloads)
    assert get_gateways(router) == {get_stable_address(gateway)}


@pytest.mark.parametrize("has_lan", [True, False])
def test_downloads_survive_outages_that_change_the_gateway(network, has_lan):
    near, router, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    add_gateway(network, near)
    add_gateway(network, far, 1)
    wait_for_default_route(router, near)
    clients = [add_home(network, router), router] if has_lan else [router]
    servers = SERVERS if has_lan else [SERVER]
    wait_until(
        lambda: send_datagram(router, SERVER) and get_gateways(router) - {None} == {get_stable_address(near)}
    )
    downloads = []
    for gateway, other_gateway in [(near, far), (far, near)]:
        downloads += [download for client in clients for download in start_downloads(client, servers)]
        wait_until(lambda: router.get_report("status")["ipv6_gateway"])
        for hook in ("prerouting", "postrouting"):
            gateway.add_firewall_rule(hook, f'{"i" if hook == "prerouting" else "o"}ifname "mesh*" drop')
        # The first SYN goes to the silent gateway.
        assert transfer_bytes(clients[0], servers[-1], timeout_s=10)
        assert transfer_bytes(clients[0], servers[0], timeout_s=10)
        assert get_gateways(router) - {None} == {get_stable_address(other_gateway)}
        assert all(client.send_ping(server) for client in clients for server in servers)
        gateway.run_command("nft delete table inet test")
        wait_until_settled([near, router, far])
    router.stop_daemon(signal.SIGKILL)
    router.start_daemon()
    finish_downloads(downloads)
    wait_until(lambda: near.send_ping(get_stable_address(far)))
    flow = f"src={ip_address(near.get_locator()).exploded} dst={ip_address(far.get_locator()).exploded}"
    assert not re.search(f"{flow} .*dport=26903", router.run_command("cat /proc/net/nf_conntrack").stdout)


@pytest.mark.parametrize("has_lan", [True, False])
def test_connection_survives_an_outage_beside_a_gateway_without_sessions(network, has_lan):
    near, router, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    add_gateway(network, near)
    add_gateway(network, far, 1)
    wait_for_default_route(router, near)
    assert far.reload_daemon('announce = "::/0"\nno-stable-address = true') is None
    client = add_home(network, router) if has_lan else router
    wait_until(lambda: send_datagram(client, SERVER) and router.get_report("status")["ipv6_gateway"])
    connection = open_socket(client, SERVER, socket.SOCK_STREAM)
    connection.settimeout(30)
    connection.connect((SERVER, PORT))
    near.add_firewall_rule("prerouting", 'iifname "mesh*" drop')
    near.add_firewall_rule("postrouting", 'oifname "mesh*" drop')
    wait_until(lambda: send_datagram(client, SERVER, 0.1) == "2001:db8:2::3", 10)
    connection.sendall(b"1".zfill(12) + b"x")
    assert transfer_bytes(client, SERVER, 100_000, 10)
    time.sleep(1)
    near.run_command("nft delete table inet test")
    assert connection.recv(1)
    wait_until(lambda: "fwmark 0x20000000" not in router.run_command("ip -6 rule").stdout)


@pytest.mark.parametrize("start", ["before_withdrawal", "before_restart", "before_confirmation"])
def test_download_stays_with_a_gateway_that_has_withdrawn_once(network, start):
    near, router, _, far = nodes = network.start_chain(4, *EQUAL_COST_FLAGS)
    add_gateway(network, near)
    far_upstream = add_gateway(network, far, 1)
    wait_for_default_route(router, near)
    checked_gateway = f'announce = "::/0"\nhealth-check = "{SERVER}"'
    assert far.reload_daemon(checked_gateway) is None

    def wait_for_gateway(gateway):
        def has_gateway():
            send_datagram(router, SERVER, 0.1)
            return router.get_report("status")["ipv6_gateway"] == (gateway and get_stable_address(gateway))

        wait_until(has_gateway)

    def change_gateway(gateway, next_gateway):
        drop_tunnel_packets(gateway)
        gateway.add_firewall_rule("postrouting", 'oifname "mesh*" udp dport 26903 drop')
        wait_for_gateway(next_gateway)
        time.sleep(1)
        gateway.run_command("nft delete table inet test")

    wait_for_gateway(near)
    change_gateway(near, far)
    assert near.reload_daemon("") is None
    wait_until(lambda: "lookup 121" not in router.run_command("ip -6 rule").stdout)
    downloads = start_downloads(router, [SERVER]) if start != "before_confirmation" else []
    far.run_command("ip -6 route delete default metric 1024")
    wait_for_gateway(None)
    if start == "before_restart":
        router.stop_daemon()
        router.start_daemon()
    far.add_firewall_rule("input", "udp dport 26904 drop")
    far.run_command(f"ip -6 route add default via fe80::1 dev wan-{far_upstream.name}")
    wait_until(lambda: send_datagram(router, SERVER))
    downloads = downloads or start_downloads(router, [SERVER])
    far.run_command("nft delete table inet test")
    wait_for_gateway(far)
    assert near.reload_daemon('announce = "::/0"') is None
    wait_until_settled(nodes)
    change_gateway(far, near)
    wait_until(
        lambda: "packets 0 "
        not in router.run_command("nft list counter inet vento_edge former_gateway").stdout
    )
    finish_downloads(downloads)


def test_idle_home_contacts_its_gateway_only_after_a_restart(network, pair):
    router, gateway = pair
    add_gateway(network, gateway)
    router.reload_daemon(add_lan(network, router)[1])
    wait_until(lambda: router.get_report("status")["ipv4_address"])
    gateway.stop_daemon()
    gateway.start_daemon()
    wait_until(lambda: gateway.get_report("status")["ipv4_lease_count"] == 1, 10)
    time.sleep(2)
    router.add_firewall_rule("output", "udp dport 26904 counter")
    time.sleep(41)
    assert "packets 0 " in router.run_command("nft list table inet test").stdout


def test_idle_home_renews_its_lease_with_a_listed_gateway_that_a_relay_refuses(network):
    gateway, relay, router = network.start_chain(3)
    assert relay.reload_daemon('accept-gateways = "fc00:1:2:3::1"') is None
    add_gateway(network, gateway)
    setting = add_lan(network, router)[1]
    assert router.reload_daemon(f'{setting}accept-gateways = "{get_stable_address(gateway)}"') is None
    wait_until(lambda: get_gateways(router) == {get_stable_address(gateway)})
    # The renewals that follow the start of a session must be over.
    time.sleep(2)
    gateway.stop_daemon()
    gateway.start_daemon()
    wait_until(lambda: gateway.get_report("status")["ipv4_lease_count"] == 1, 70)


def test_connection_survives_a_crash_between_the_changes_of_the_lease_and_the_routes(network, pair):
    router, gateway = pair
    add_gateway(network, gateway)
    host = add_home(network, router)
    wait_until(lambda: send_datagram(host, IPV4_SERVER))

    def list_leases():
        return re.findall(r"inet (\S+)", router.run_command("ip -4 address show dev vento-stable").stdout)

    connection = open_socket(host, IPV4_SERVER, socket.SOCK_STREAM)
    connection.settimeout(10)
    connection.connect((IPV4_SERVER, PORT))
    (lease,) = list_leases()
    router.daemon.kill()
    router.daemon.wait()
    other_lease = f"{ipaddress.ip_address(int(ipaddress.ip_interface(lease).ip) ^ 1)}/32"
    run_script(
        router,
        f"ip address add {other_lease} dev vento-stable",
        f"ip address delete {lease} dev vento-stable",
    )
    gateway.daemon.send_signal(signal.SIGSTOP)
    try:
        router.start_daemon()
        wait_until(lambda: list_leases() == [lease], 8)
    finally:
        gateway.daemon.send_signal(signal.SIGCONT)
    connection.sendall(b"1".zfill(12) + b"x")
    assert connection.recv(1)


def test_verification_of_the_health_check_host_is_no_traffic(network, pair):
    router, gateway = pair
    add_gateway(network, gateway)
    router.add_firewall_rule("prerouting", f"ip saddr {IPV4_SERVER} icmp type echo-reply counter")
    router.reload_daemon(add_lan(network, router)[1])
    wait_until(lambda: "packets 0 " not in router.run_command("nft list table inet test").stdout)
    for counter in ("sent_ipv4", "received_ipv4"):
        assert "packets 0 " in router.run_command(f"nft list counter inet vento_edge {counter}").stdout


def test_packet_before_a_replacement_of_the_firewall_starts_a_session(network, pair):
    router, gateway = pair
    add_gateway(network, gateway)
    setting = add_lan(network, router)[1]
    router.reload_daemon(setting)
    wait_until(lambda: router.get_report("status")["ipv4_address"] and router.query_ip("route show default"))
    wait_until(lambda: "sent_ipv6" in router.run_command("nft list counters").stdout)
    router.daemon.send_signal(signal.SIGSTOP)
    router.send_ping(SERVER)
    router.config_path.write_text(setting + 'expose = "::5"')
    router.daemon.send_signal(signal.SIGHUP)
    router.daemon.send_signal(signal.SIGCONT)
    wait_until(lambda: router.get_report("status")["ipv6_gateway"], 10)


@pytest.mark.parametrize("fault", ["power", "carrier", "upstream"])
def test_new_connections_work_after_a_gateway_fails(network, fault):
    near, router, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    near_upstream = add_gateway(network, near)
    far_upstream = add_gateway(network, far, 1)
    wait_for_default_route(router, near)
    host = add_home(network, router)
    wait_for_session(router, host, near)
    if fault == "carrier":
        near_upstream.run_command(f"ip link set wan-{near.name} down")
    else:
        (near if fault == "power" else near_upstream).add_firewall_rule("prerouting", "drop")
    if fault == "power":
        near.stop_daemon(signal.SIGKILL)
    wait_until(lambda: all([transfer_bytes(host, server, timeout_s=0.1) for server in SERVERS]), 10)
    assert get_gateways(router) == {get_stable_address(far)}
    assert set(list_sources(far_upstream)) == {"2001:db8:2::3", IPV4_UPLINK_ADDRESS}


def test_gateway_behind_a_dropping_firewall_is_not_announced(network, chain):
    router, near, far = chain
    near_upstream = add_home_uplink(network, near)
    near.add_firewall_rule("forward", 'oifname "wan*" drop')
    near.reload_daemon('announce = "default"')
    add_gateway(network, far, 1)
    add_home(network, router)
    assert "another firewall drops" in near.run_ventoctl("doctor").stdout

    near.add_firewall_rule("prerouting", 'iifname "vento-stable" fib saddr . iif oif missing drop')
    near.run_command("nft flush chain inet test on_forward")
    near_upstream.add_firewall_rule("prerouting", "udp dport { 53, 443 } counter")
    wait_until(lambda: "every prefix is announced" in near.run_ventoctl("doctor").stdout)
    assert "packets 0 " in near_upstream.run_command("nft list ruleset").stdout


def test_accepted_gateway_is_reached_through_another_one(network, chain):
    router, near, far = chain
    near_upstream = add_gateway(network, near)
    add_gateway(network, far, 1)
    host, setting = add_lan(network, router)
    router.reload_daemon(f'{setting}accept-gateways = "{get_stable_address(far)}"')
    wait_until(lambda: all(send_datagram(host, server) for server in SERVERS))
    assert list_sources(near_upstream) == []


def test_traffic_crosses_a_link_with_the_minimum_mtu(network):
    router, transit, gateway = hosts = network.add_chain(3)
    for node, peer in ((transit, gateway), (gateway, transit)):
        node.run_command(f"ip link set mesh-{peer.name} mtu 1280")
    start_mesh(hosts)
    add_gateway(network, gateway)
    host = add_home(network, router)
    wait_for_session(router, host, gateway)
    for server in SERVERS:
        assert transfer_bytes(host, server, 1_000_000, 10)
        # QUIC needs 1,200 bytes.
        wait_until(lambda: send_datagram(host, server, size=1232), 5)


def test_bogon_routes_withdraw_no_gateway(network):
    [gateway] = network.start_chain(1)
    add_home_uplink(network, gateway)
    run_script(gateway, "ip route add blackhole 192.0.2.0/24", "ip route add blackhole 2001:db8:ffff::/48")
    assert gateway.reload_daemon('announce = "default"') is None

    def list_states():
        status = gateway.get_report("status")
        return [status["ipv4_announcement"], *(entry["state"] for entry in status["announcements"])]

    wait_until(lambda: list_states() == ["announced"] * 2, 10)


@pytest.mark.parametrize(
    "command, has_lan",
    [
        ("ip -6 route flush proto 120", False),
        ("ip link set vento-stable down", True),
        ("ip link delete vento-stable", True),
    ],
)
def test_download_survives_the_loss_of_its_session_route(network, command, has_lan):
    near, router, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    add_gateway(network, far, 1)
    client = add_home(network, router) if has_lan else router
    wait_until(lambda: send_datagram(client, SERVER) and router.get_report("status")["ipv6_gateway"])
    downloads = start_downloads(client, [SERVER])
    near_upstream = add_gateway(network, near)
    wait_until(lambda: router.query_ip("route show table 118")[0]["dev"] == f"mesh-{near.name}")
    router.daemon.send_signal(signal.SIGSTOP)
    router.run_command(command)
    send_datagram(client, SERVER)
    time.sleep(0.5)
    router.daemon.send_signal(signal.SIGCONT)
    finish_downloads(downloads)
    assert list_sources(near_upstream) == []
    assert near.reload_daemon('announce = "::/0"\nno-stable-address = true') is None
    assert far.reload_daemon("") is None
    wait_until(lambda: send_datagram(client, SERVER) and list_sources(near_upstream))


@pytest.mark.parametrize("has_other_gateway", [True, False])
def test_downloads_survive_a_failed_health_check(network, has_other_gateway):
    near, router, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    upstream = add_gateway(network, near)
    host = add_home(network, router)
    wait_for_session(router, host, near)
    if has_other_gateway:
        add_gateway(network, far, 1)
    downloads = start_downloads(host)
    # An overloaded uplink drops the echo requests, and delivers some other packets.
    drop_echo_requests(upstream)
    wait_until(lambda: near.get_report("status")["ipv4_announcement"] == "no_reply")
    if has_other_gateway:
        wait_until(lambda: get_gateways(router) == {get_stable_address(far)})
    time.sleep(2)
    assert all(transfer_bytes(host, server, timeout_s=5) for server in SERVERS)
    finish_downloads(downloads)


def test_gateway_keeps_the_routes_of_its_clients_when_its_own_lease_ends(network, chain):
    router, near, far = chain
    add_gateway(network, near)
    host = add_home(network, router)
    add_gateway(network, far, 1)
    assert near.reload_daemon(read_recipe("A gateway") + add_lan(network, near)[1]) is None
    wait_until(lambda: near.get_report("status")["ipv4_address"])
    with repeat_in_background(UdpFlow(host, IPV4_SERVER).query_source, 0.01):
        monitor = near.start_process(["ip", "-4", "monitor", "route"], stdout=subprocess.PIPE)
        assert far.reload_daemon("") is None
        wait_until(lambda: not near.get_report("status")["ipv4_address"])
        time.sleep(1)
    monitor.terminate()
    # The kernel flushes IPv4 routes without a notification, so only their return is visible.
    assert router.get_report("status")["ipv4_address"] not in monitor.communicate()[0]


def test_connection_from_before_the_session_survives_an_outage(network):
    near, router, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    add_gateway(network, near)
    add_gateway(network, far, 1)
    wait_until_settled([near, router, far])
    wait_for_default_route(router, near)
    near.add_firewall_rule("input", "udp dport 26904 drop")
    downloads = start_downloads(router, [SERVER])
    # The hop-by-hop route stays, as it does while a rebooted gateway looks up its client.
    near.add_firewall_rule("forward", "drop")
    wait_until(lambda: send_datagram(router, SERVER, 0.1) == "2001:db8:2::3")
    near.run_command("nft delete table inet test")
    finish_downloads(downloads)


def start_upload(network, prefix, server, kind=socket.SOCK_STREAM):
    """Returns a gateway for `prefix`, its upstream, and a function that continues the upload of a client."""
    gateway, client = network.start_chain(2)
    upstream = add_home_uplink(network, gateway)
    assert gateway.reload_daemon(f'announce = "{prefix}"\nhealth-check = "{server}"') is None
    if server == IPV4_SERVER:
        assert client.reload_daemon(add_lan(network, client)[1]) is None
    wait_until(lambda: send_datagram(client, server))
    sender = open_socket(client, server, kind)
    sender.connect((server, PORT))
    sender.sendall(b"9" * 12)
    sender.setblocking(False)

    def send_data():
        with suppress(BlockingIOError):
            sender.send(bytes(1000))

    return gateway, upstream, send_data


def count_failed_checks(gateway):
    return sum("no_reply" in event for event in gateway.get_events("gateway"))


def drop_echo_requests(upstream):
    upstream.add_firewall_rule("input", "meta l4proto { icmp, icmpv6 } @th,0,8 { 8, 128 } drop")


@pytest.mark.parametrize(
    ("prefix", "server"), [("::/0", SERVER), ("0.0.0.0/0", IPV4_SERVER), ("2001:db8:9::/48", SERVER)]
)
def test_acknowledgments_extend_the_health_check_timeout_up_to_a_limit(network, prefix, server):
    gateway, upstream, send_data = start_upload(network, prefix, server)
    with repeat_in_background(send_data):
        failure_count = count_failed_checks(gateway)
        drop_echo_requests(upstream)
        time.sleep(2.5)
        assert count_failed_checks(gateway) == failure_count
        wait_until(lambda: count_failed_checks(gateway) > failure_count, 5)


@pytest.mark.parametrize("is_uplink_silent", [True, False])
def test_ipv6_upload_extends_the_ipv4_timeout_only_if_both_checks_are_overdue(network, is_uplink_silent):
    gateway, upstream, send_data = start_upload(network, "::/0", SERVER)
    assert gateway.reload_daemon(read_recipe("A gateway")) is None
    wait_until(lambda: gateway.get_report("status")["ipv4_announcement"] == "announced")
    with repeat_in_background(send_data):
        time.sleep(1.5)
        failure_count = count_failed_checks(gateway)
        if is_uplink_silent:
            drop_echo_requests(upstream)
        else:
            upstream.add_firewall_rule("input", "meta nfproto ipv4 drop")
        time.sleep(2)
        assert (count_failed_checks(gateway) == failure_count) == is_uplink_silent


def test_upstream_failure_during_an_upload_is_found_in_time(network):
    gateway, upstream, send_data = start_upload(network, "::/0", SERVER)
    with repeat_in_background(send_data):
        time.sleep(0.5)
        failure_count = count_failed_checks(gateway)
        upstream.add_firewall_rule("input", "drop")
        wait_until(lambda: count_failed_checks(gateway) > failure_count, 2)


@mark_known_issue("a queue that fills without TCP traffic from the prefix fails the health check")
def test_udp_burst_in_a_deep_queue_keeps_the_health_check(network):
    gateway, upstream, send_data = start_upload(network, "::/0", SERVER, socket.SOCK_DGRAM)
    upstream.add_firewall_rule("input", f"udp dport {PORT} drop")
    gateway.run_command(f"tc qdisc add dev wan-{upstream.name} root tbf rate 200kbit burst 4k limit 80k")
    failure_count = count_failed_checks(gateway)
    for _ in range(80):
        send_data()
    time.sleep(3)
    with expect_known_issue():
        assert count_failed_checks(gateway) == failure_count


def test_idle_connection_survives_a_nearer_gateway_before_the_first_answer(network):
    near, router, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    add_gateway(network, far, 1)
    wait_until_settled([near, router, far])
    far.add_firewall_rule("input", "udp dport 26904 drop")
    wait_until(lambda: send_datagram(router, SERVER))
    connection = open_socket(router, SERVER, socket.SOCK_STREAM)
    connection.settimeout(10)
    connection.connect((SERVER, PORT))
    # A client that waits for a reply changes its gateway, so the replies continue.
    with repeat_in_background(UdpFlow(router, SERVER).query_source):
        add_gateway(network, near)
        wait_until(lambda: router.get_events("gateway_selected"))
        time.sleep(0.5)
    far.run_command("nft delete table inet test")
    connection.sendall(b"1".zfill(12) + b"x")
    assert connection.recv(1) == bytes(1)


@contextmanager
def add_gateway_before_the_first_answer(network, chain, is_masquerading=True):
    """Yields the client's download through the far gateway, while its route leads to a nearer one."""
    router, relay, far = chain
    add_gateway(network, far, 1)
    wait_until_settled(chain)
    wait_for_default_route(router, relay)
    far.add_firewall_rule("input", "udp dport 26904 drop")
    downloads = start_downloads(router, [SERVER])
    source = "2001:db8:2::2" if is_masquerading else get_stable_address(router)
    # The relay needs the client's locator to deliver the reset.
    relay.run_command(f"ping -c 1 -w 10 {get_stable_address(router)}")
    # A client that has not yet polled the replies would count its pause as the gateway's silence.
    time.sleep(0.5)
    # The client hears of the change late, as it does behind a slow link.
    router.daemon.send_signal(signal.SIGSTOP)
    if is_masquerading:
        add_gateway(network, relay)
    else:
        add_home_uplink(network, relay).run_command("ip -6 route add fc00::/7 via 2001:db8:2::2")
        assert relay.reload_daemon(read_recipe("A gateway") + "no-masquerade = true") is None
    wait_until(lambda: send_datagram(router, SERVER, 0.1) == source)
    time.sleep(0.3)
    yield downloads
    router.daemon.send_signal(signal.SIGCONT)
    far.run_command("nft delete table inet test")
    wait_until(lambda: router.get_events("gateway_selected"))


def test_download_survives_a_nearer_gateway_before_the_first_answer(network, chain):
    with add_gateway_before_the_first_answer(network, chain) as downloads:
        pass
    finish_downloads(downloads)


@mark_known_issue(
    "a gateway that does not masquerade forwards another gateway's connections", is_intermittent=True
)
def test_download_survives_a_nearer_unmasqueraded_gateway_before_the_first_answer(network, chain):
    with add_gateway_before_the_first_answer(network, chain, False) as downloads:
        pass
    with expect_known_issue():
        finish_downloads(downloads)


@mark_known_issue(
    "the session's gateway takes a connection that was opened through a nearer one", is_intermittent=True
)
def test_connection_through_a_nearer_gateway_survives_the_first_answer(network, chain):
    router, _, far = chain
    with add_gateway_before_the_first_answer(network, chain):
        connection = open_socket(router, SERVER, socket.SOCK_STREAM)
        connection.settimeout(10)
        connection.connect((SERVER, PORT))
    wait_until(lambda: send_datagram(router, SERVER))
    connection.sendall(b"1".zfill(12) + b"x")
    with expect_known_issue():
        assert select.select([connection], [], [], 10)[0]
        assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0


def add_mark_rule(router, hook, rule):
    """Adds `rule` at the priority of an iptables `mangle` chain, and at that of an ordinary filter."""
    kind = "route" if hook == "output" else "filter"
    for index, priority in enumerate((-149, 1)):
        chain = f"chain marks{index} {{ type {kind} hook {hook} priority {priority}; {rule}; }}"
        router.run_command(["nft", f"table inet own {{ {chain}; }}"])


def wait_for_session(router, host, gateway):
    wait_until(
        lambda: all([send_datagram(host, server) for server in SERVERS])
        and get_gateways(router) == {get_stable_address(gateway)}
    )


def open_connections(network, client, upstream):
    """Returns both ends of a connection for each of SERVERS."""
    connections = []
    for address in SERVERS:
        listener, connection = (open_socket(end, address, socket.SOCK_STREAM) for end in (upstream, client))
        listener.bind((address, 0))
        listener.listen()
        connection.settimeout(10)
        connection.connect(listener.getsockname())
        connections.append((connection, network.resources.enter_context(listener.accept()[0])))
    return connections


def fail_gateway_of_connections(network, hook, rule):
    """Returns a home router, its client, and for each of SERVERS both ends of a connection through the former
    gateway. That gateway's tunnel has failed, and works again."""
    near, router, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    upstream = add_gateway(network, near)
    add_gateway(network, far, 1)
    wait_for_default_route(router, near)
    host = add_home(network, router)
    client = router if hook == "output" else host
    wait_for_session(router, host, near)
    add_mark_rule(router, hook, rule)
    connections = open_connections(network, client, upstream)
    drop_tunnel_packets(near)
    wait_for_session(router, host, far)
    near.run_command("nft delete table inet test")
    return router, client, connections


def exchange_bytes(connection, server):
    for sender, receiver in ((connection, server), (server, connection)):
        sender.send(b"x")
        assert receiver in select.select([receiver, sender], [], [], 10)[0]
        assert receiver.recv(1) == b"x"


def test_connections_survive_restarts_of_the_home_during_an_outage(network):
    near, router, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    upstream = add_gateway(network, near)
    host = add_home(network, router)
    wait_for_session(router, host, near)
    add_gateway(network, far, 1)
    connections = open_connections(network, host, upstream) + open_connections(network, router, upstream)
    lease = router.get_report("status")["ipv4_address"]

    router.stop_daemon()
    drop_tunnel_packets(near)
    router.start_daemon()
    # Without IPv4 packets, only the IPv6 session changes its gateway.
    wait_until(lambda: send_datagram(host, SERVER) == "2001:db8:2::3")
    assert "lookup 121" in router.run_command("ip -6 rule").stdout

    wait_for_session(router, host, far)
    router.stop_daemon()
    router.start_daemon()
    wait_for_session(router, host, far)
    assert router.run_command(f"ip -4 route show table local {lease}").stdout
    near.run_command("nft delete table inet test")
    for ends in connections:
        exchange_bytes(*ends)


def test_handshakes_during_failovers_complete(network):
    near, router, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    add_gateway(network, near)
    host = add_home(network, router)
    wait_for_session(router, host, near)
    add_gateway(network, far, 1)
    for gateway, next_gateway in [(near, far), (far, near)]:
        connections = [open_socket(host, server, socket.SOCK_STREAM) for server in SERVERS * 100]
        drop_tunnel_packets(gateway)
        # The SYNs and their retransmissions are spread, so that some coincide with the change of the gateway.
        for connection, server in zip(connections, SERVERS * 100, strict=True):
            connection.setblocking(False)
            connection.connect_ex((server, PORT))
            time.sleep(0.005)
        for connection in connections:
            connection.settimeout(30)
            connection.sendall(b"1".zfill(12) + b"x")
            assert connection.recv(1)
            connection.close()
        wait_for_session(router, host, next_gateway)
        gateway.run_command("nft delete table inet test")


def test_restart_of_a_withdrawn_gateway_keeps_the_route_to_its_former_gateway(network):
    router, host, connections = fail_gateway_of_connections(network, "prerouting", "counter")
    assert router.reload_daemon(router.config_path.read_text() + '\nannounce = "::/0"') is None
    wait_until(
        lambda: "throw default dev lo table 123" in router.run_command("ip -6 route show table all").stdout
    )
    monitor = router.start_process(["ip", "-6", "monitor", "route"], stdout=subprocess.PIPE)
    router.stop_daemon()
    # An idle session has no route to the stable address of a gateway, which would supply its locator.
    router.run_command("ip -6 route flush table main root fc00::/8 proto 119 dev vento-stable")
    router.start_daemon()
    wait_until(lambda: send_datagram(host, SERVER))
    monitor.terminate()
    assert "Deleted 2000::/3" not in monitor.communicate()[0]
    for ends in connections:
        exchange_bytes(*ends)


@mark_known_issue("a restored connection mark replaces the packet mark of a slot")
@pytest.mark.parametrize("hook", ["prerouting", "output"])
def test_connection_survives_an_outage_beside_a_rule_that_restores_marks(network, hook):
    _, client, connections = fail_gateway_of_connections(network, hook, "meta mark set ct mark")
    assert transfer_bytes(client, IPV4_SERVER, 100_000, 10)
    with expect_known_issue():
        for ends in connections:
            exchange_bytes(*ends)
        assert transfer_bytes(client, SERVER, 100_000, 10)


def test_connection_on_the_former_gateway_survives_a_flush_of_the_routing_rules(network):
    router, _, ((connection, server), _) = fail_gateway_of_connections(network, "prerouting", "counter")
    exchange_bytes(connection, server)
    router.daemon.send_signal(signal.SIGSTOP)
    router.run_command("ip -6 rule flush priority 32763")
    connection.send(b"x")
    time.sleep(0.3)
    router.daemon.send_signal(signal.SIGCONT)
    assert server in select.select([server, connection], [], [], 10)[0]


def flush_tracked_connections(router):
    """Does what `conntrack -F` does."""
    netlink_netfilter, delete_connections, request_with_acknowledgment = 12, 0x102, 5
    with router.namespace.enter(), socket.socket(
        socket.AF_NETLINK, socket.SOCK_RAW, netlink_netfilter
    ) as client:
        client.send(struct.pack("=IHH12x", 20, delete_connections, request_with_acknowledgment))
        assert struct.unpack_from("=16xi", client.recv(100)) == (0,)


def test_connection_on_the_present_gateway_survives_a_flush_of_the_tracked_connections(network):
    router, host, _ = fail_gateway_of_connections(network, "prerouting", "counter")
    connection = open_socket(host, SERVER, socket.SOCK_STREAM)
    connection.settimeout(10)
    connection.connect((SERVER, PORT))
    flush_tracked_connections(router)
    connection.sendall(b"1".zfill(12) + b"x")
    assert select.select([connection], [], [], 10)[0]
    assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0


@mark_known_issue("the rule of a slot precedes the owner's rules of the default priority")
def test_routing_rule_for_the_lan_applies_beside_a_former_gateway(network):
    router, host, _ = fail_gateway_of_connections(network, "prerouting", "counter")
    assert all(transfer_bytes(host, server, 1, 10) for server in SERVERS)
    run_script(router, *(f"ip -{v} rule add iif lan-{host.name} blackhole priority 32765" for v in (4, 6)))
    assert not any(send_datagram(host, server) for server in SERVERS)
    assert not transfer_bytes(host, IPV4_SERVER)
    with expect_known_issue():
        assert not transfer_bytes(host, SERVER)


def test_ipv4_failover_is_quick_beside_a_late_rule_that_restores_marks(network):
    near, router, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    add_gateway(network, near)
    host = add_home(network, router)
    add_gateway(network, far, 1)
    wait_until_settled([near, router, far])
    add_mark_rule(router, "forward", "meta mark set ct mark")
    assert transfer_bytes(host, IPV4_SERVER, 1, 10)
    drop_tunnel_packets(near)
    wait_until(lambda: transfer_bytes(host, IPV4_SERVER), 6)


def test_routing_rule_for_a_restored_mark_applies_beside_a_former_gateway(network):
    # Bit 29 is that of a connection that the daemon translates at a second uplink.
    rule = f"tcp dport {PORT} ct mark set 0x20000001 meta mark set ct mark"
    router, host, _ = fail_gateway_of_connections(network, "prerouting", rule)
    assert transfer_bytes(host, SERVER, 1, 10)
    router.run_command("ip -6 rule add fwmark 1/1 blackhole priority 32765")
    assert not transfer_bytes(host, SERVER)


@pytest.mark.parametrize("hook", ["prerouting", "output"])
def test_routing_rule_for_a_mark_applies_beside_a_former_gateway(network, hook):
    router, client, _ = fail_gateway_of_connections(network, hook, f"tcp dport {PORT} meta mark set 1")
    assert all(transfer_bytes(client, server, 1, 10) for server in SERVERS)
    run_script(router, *(f"ip -{version} rule add fwmark 1 blackhole priority 100" for version in (4, 6)))
    assert not any(transfer_bytes(client, server) for server in SERVERS)


def test_former_gateway_of_a_gateway_does_not_take_the_replies_to_its_clients(network):
    router, gateway, near, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    add_gateway(network, gateway)
    host = add_home(network, router)
    upstream = add_gateway(network, near, 1)
    assert gateway.reload_daemon(add_lan(network, gateway)[1] + read_recipe("A gateway")) is None
    wait_until(lambda: gateway.get_report("status")["ipv4_gateway"] == get_stable_address(near))
    add_gateway(network, far, 2)
    upstream.add_firewall_rule("input", "icmp type echo-request drop")
    wait_until(lambda: "32763:" in gateway.run_command("ip -4 rule").stdout)
    upstream.run_command("nft delete table inet test")
    assert transfer_bytes(host, IPV4_SERVER, 100_000, 10)
    assert router.get_report("status")["ipv4_gateway"] == get_stable_address(gateway)


@pytest.mark.parametrize(
    "second_port",
    [21000, pytest.param(20000, marks=mark_known_issue("a gateway keeps unanswered handshakes", True))],
)
def test_port_of_an_unanswered_handshake_works_after_a_return_to_its_gateway(network, second_port):
    near, router, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    upstream = add_gateway(network, near)
    host = add_home(network, router)
    wait_for_session(router, host, near)
    add_gateway(network, far, 1)
    host.run_command(f"ip address add 192.168.1.6/24 dev lan-{router.name}")

    def open_connections(source, first_port):
        connections = [open_socket(host, IPV4_SERVER, socket.SOCK_STREAM) for _ in range(20)]
        for port, connection in enumerate(connections, first_port):
            connection.bind((source, port))
            connection.setblocking(False)
            connection.connect_ex((IPV4_SERVER, PORT))
        return connections

    # The far gateway never sees these SYNs, because their sockets are closed before the failover.
    upstream.add_firewall_rule("prerouting", "meta l4proto tcp drop")
    for connection in open_connections("192.168.1.5", 20000):
        connection.close()
    upstream.run_command("nft delete table inet test")
    for gateway, next_gateway in [(near, far), (far, near)]:
        drop_tunnel_packets(gateway)
        wait_for_session(router, host, next_gateway)
        gateway.run_command("nft delete table inet test")
    connections = open_connections("192.168.1.6", second_port)
    for connection in connections:
        connection.settimeout(30)
        connection.sendall(b"1".zfill(12) + b"x")
    with expect_known_issue():
        wait_until(lambda: len(select.select(connections, [], [], 0)[0]) == len(connections), 10)
