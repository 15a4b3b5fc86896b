"""Connection tracking at the edge neither breaks a permitted flow nor keeps a forbidden one."""

import select
import socket

from daemon_network import wait_until
from edge_network import (
    IPV4_SERVER,
    SERVER,
    add_lan,
    get_lan_address,
    get_stable_address,
    list_sources,
    run_script,
    send_datagram,
    start_server,
    transfer_bytes,
)
from edge_traffic import UdpFlow, Uplink, open_socket, repeat_in_background, start_announcing
from test_daemon_sessions import add_gateway, add_home, get_gateways
from transport_peer import PORT


def test_gateway_without_masquerading_passes_tcp_whose_replies_take_another_gateway(network):
    client, near, far = network.start_chain(3)
    near_uplink, far_uplink = Uplink(near, 1), Uplink(far, 2)
    server, far_upstream = near_uplink.upstream, far_uplink.upstream
    network.add_link(server, far_upstream, "core")
    server.run_command(f"ip address add fe80::11/64 dev core-{far_upstream.name} nodad")
    server.run_command(f"ip route add fc00::/7 via fe80::12 dev core-{far_upstream.name}")
    far_upstream.run_command(f"ip address add fe80::12/64 dev core-{server.name} nodad")
    far_upstream.run_command(f"ip address del {SERVER} dev lo")
    far_upstream.run_command(f"ip route add fc00::/7 via {far_uplink.addresses[SERVER]}")
    far_upstream.run_command("sysctl net.ipv6.conf.all.forwarding=1")
    for gateway in (near, far):
        start_announcing(gateway, 'announce = "::/0"\nno-masquerade = true')
    flow = UdpFlow(client, SERVER)
    wait_until(lambda: flow.query_source() and client.get_report("status")["ipv6_gateway"])
    assert client.get_report("status")["ipv6_gateway"] == get_stable_address(near)
    assert transfer_bytes(client, SERVER, size=10000, timeout_s=5)


def test_first_reply_behind_a_port_forward_keeps_its_port(network):
    router, _, client = network.start_chain(3)
    host, setting = add_lan(network, router)
    assert router.reload_daemon(setting + 'expose = "::5"') is None
    start_server(host)
    wait_until(lambda: router.send_ping(get_lan_address(router)))
    rule = f"udp dport 8000 dnat to [{get_lan_address(router)}]:{PORT}"
    chain = f"chain forward_ports {{ type nat hook prerouting priority -100; {rule}; }}"
    router.run_command(["nft", f"table ip6 operator {{ {chain}; }}"])
    address = get_stable_address(router)
    sender = open_socket(client, address)
    sender.settimeout(5)
    sender.sendto(b"x", (address, 8000))
    assert sender.recvfrom(100)[1][:2] == (address, 8000)
    assert router.get_counter("captured_packets") > 0


def test_flow_to_a_site_ends_with_the_announcement_of_its_prefix(pair):
    gateway, client = pair
    Uplink(gateway, 1)
    start_announcing(gateway, 'announce = ["default", "2001:db8:101::/64"]')
    site_flow, internet_flow = UdpFlow(client, "2001:db8:101::1"), UdpFlow(client, SERVER)
    wait_until(lambda: site_flow.query_source() and internet_flow.query_source())
    start_announcing(gateway, 'announce = "default"')
    wait_until(lambda: "2001:db8:101::/64" not in client.run_command("ip -6 route show table all").stdout)
    wait_until(internet_flow.query_source)
    assert site_flow.query_source(1) is None


def test_relay_that_begins_to_announce_sends_no_untranslated_packet(chain):
    client, relay, gateway = chain
    gateway_uplink, relay_uplink = Uplink(gateway, 1), Uplink(relay, 2)
    setting = 'announce = "2001:db8:9::/48"'
    start_announcing(gateway, setting)
    flow = UdpFlow(client, SERVER)
    gateway_uplink.wait_for_flows([flow])
    # The replies cross the relay in the tunnel, so it tracks the flow as unanswered.
    wait_until(lambda: "ct " in relay.run_command("nft list ruleset").stdout)
    gateway_uplink.wait_for_flows([flow])
    with repeat_in_background(lambda: flow.query_source(0.02), 0.005):
        start_announcing(relay, setting)
        wait_until(lambda: relay_uplink.addresses[SERVER] in list_sources(relay_uplink.upstream))
    assert set(list_sources(relay_uplink.upstream)) == {relay_uplink.addresses[SERVER]}


def test_ipv4_redirect_on_the_uplink_does_not_block_clients(network, pair):
    gateway, router = pair
    # A new namespace inherits these settings from the host.
    gateway.run_command(
        "sysctl net.ipv4.conf.all.accept_redirects=1 net.ipv4.conf.default.accept_redirects=1"
    )
    uplink = Uplink(gateway, 1)
    start_announcing(gateway)
    host = add_home(network, router)
    upstream, border_router = uplink.upstream, network.add_host()
    namespace_path = border_router.namespace.path
    upstream.run_command(f"ip link add link wan1 name border netns {namespace_path} type macvlan mode bridge")
    run_script(
        border_router,
        "ip link set lo up",
        "ip link set border up",
        "ip address add 203.0.113.19/28 dev border",
        f"ip address add {IPV4_SERVER} dev lo",
    )
    start_server(border_router)
    # The kernel ignores a redirect until it has resolved the new next hop.
    wait_until(lambda: gateway.send_ping("203.0.113.19"))
    gateway.add_firewall_rule("input", "icmp type redirect counter")
    # The upstream forwards the health checks to border_router on the same link, and so sends redirects.
    run_script(
        upstream,
        "ip link add link wan1 name upstream up type macvlan mode bridge",
        f"ip address delete {uplink.ipv4_router}/28 dev wan1",
        f"ip address add {uplink.ipv4_router}/28 dev upstream",
        "sysctl net.ipv4.ip_forward=1 net.ipv4.conf.wan1.arp_ignore=1 net.ipv4.conf.all.send_redirects=1",
        f"ip route add {IPV4_SERVER} via 203.0.113.19",
        f"ip address delete {IPV4_SERVER} dev lo",
    )
    gateway.run_command(f"ip neighbor flush {uplink.ipv4_router}")
    wait_until(lambda: "packets 0 " not in gateway.run_command("nft list table inet test").stdout)
    wait_until(lambda: send_datagram(host, IPV4_SERVER), 10)


def test_own_ipv4_connection_ends_when_the_gateway_refuses(network, chain):
    near, router, far = chain
    add_gateway(network, near)
    add_home(network, router)
    add_gateway(network, far, 1)
    connection = open_socket(router, IPV4_SERVER, socket.SOCK_STREAM)
    connection.settimeout(10)
    connection.connect((IPV4_SERVER, PORT))
    # The server reads this many bytes before it answers.
    connection.sendall(b"%012d" % 1000)
    assert near.reload_daemon("") is None
    wait_until(
        lambda: send_datagram(router, IPV4_SERVER) and get_stable_address(near) not in get_gateways(router)
    )
    connection.send(b"x")
    assert select.select([connection], [], [], 3)[0]
