"""No host without the key, no announcement and no flood of connections takes a router from its users."""

import socket
import struct
import time
from contextlib import suppress
from ipaddress import ip_address

import pytest
from daemon_network import start_mesh, wait_until
from edge_network import (
    IPV4_SERVER,
    SERVER,
    get_lan_address,
    get_stable_address,
    list_sources,
    run_script,
    send_datagram,
    start_server,
)
from edge_traffic import SERVERS, UdpFlow, Uplink, open_socket, start_announcing
from test_gateway_delivery import add_home
from transport_peer import PORT

TUNNEL_PORT = 26903


def read_tracking_value(host, name):
    return int(host.run_command(f"sysctl -n net.netfilter.nf_conntrack_{name}").stdout)


def list_tracked_connections(host):
    return host.run_command("cat /proc/net/nf_conntrack").stdout.splitlines()


def send_encapsulated_datagram(host, destination, lease):
    """Sends an IPv4 datagram for the server into the tunnel at `destination`."""
    header = struct.pack("!2B3H2BH", 0x45, 0, 29, 0, 0, 64, socket.IPPROTO_UDP, 0)
    header += ip_address(lease).packed + ip_address(IPV4_SERVER).packed
    checksum = 0xFFFF - sum(struct.unpack("!10H", header)) % 0xFFFF
    packet = header[:10] + struct.pack("!H", checksum) + header[12:] + struct.pack("!4HB", 999, PORT, 9, 0, 0)
    payload = bytes([0x0C, 0, 0, 1, 0, 0, 1, 0]) + packet
    open_socket(host, destination).sendto(payload, (destination, TUNNEL_PORT))


@pytest.mark.parametrize("first_hop", ["relay", "gateway"])
def test_host_without_the_key_sends_nothing_through_a_gateway(network, first_hop):
    home, relay, gateway, host = (network.add_host() for _ in range(4))
    router, other = (relay, gateway) if first_hop == "relay" else (gateway, relay)
    network.add_segment([router, home, host])
    network.add_link(router, other)
    start_mesh([home, relay, gateway])
    uplink = Uplink(gateway, 1)
    start_announcing(gateway)
    uplink.wait_for_flows([UdpFlow(add_home(network, home), IPV4_SERVER)])
    lease = home.get_report("status")["ipv4_address"]
    sources = ["fc11::1", "fd76::1", get_stable_address(home), "2001:db8:bad::1"]
    next_hop = home.get_report("neighbors")[0]["address"]
    run_script(
        host,
        *(f"ip address add {source} dev mesh2-4 nodad" for source in sources),
        f"ip -6 route add default via {next_hop} dev mesh2-4",
    )
    wait_until(lambda: host.send_ping(f"{next_hop}%mesh2-4"))
    source_count = len(list_sources(uplink.upstream))

    for source in sources:
        UdpFlow(host, SERVER, source).query_source()
    send_encapsulated_datagram(host, gateway.get_locator(), lease)
    time.sleep(0.3)
    assert len(list_sources(uplink.upstream)) == source_count

    send_encapsulated_datagram(home, gateway.get_locator(), lease)
    wait_until(lambda: len(list_sources(uplink.upstream)) > source_count, 5)


def test_flushed_neighbor_set_is_restored(pair):
    pair[0].run_command("nft flush set inet vento neighbors")
    wait_until(lambda: pair[1].send_ping(get_stable_address(pair[0])), 10)


@pytest.mark.parametrize("kind", ["connected", "routed", "mesh_interface"])
def test_announcement_captures_no_own_network(network, chain, kind):
    member, router, client = chain
    address = "2001:db8:7::5"
    host = network.add_host()
    network.add_link(router, host, "mesh" if kind == "mesh_interface" else "site")
    device = f"{'mesh' if kind == 'mesh_interface' else 'site'}-{host.name}"
    subnet = "2001:db8:6:" if kind == "routed" else "2001:db8:7:"
    router.run_command(f"ip address add {subnet}:1/64 dev {device} nodad")
    host.run_command(f"ip address add {subnet}:5/64 dev {device[:5]}{router.name} nodad")
    if kind == "routed":
        run_script(host, "ip link set lo up", f"ip address add {address} dev lo")
        router.run_command(f"ip route add 2001:db8:7::/56 via {subnet}:5")
    start_server(host)
    wait_until(lambda: send_datagram(router, address))
    uplink = Uplink(member, 1, servers=[address])
    start_announcing(member, 'announce = "2001:db8:7::/112"')
    assert wait_until(lambda: send_datagram(client, address)) == uplink.addresses[SERVER]
    assert send_datagram(router, address, 5) == f"{subnet}:1"


@pytest.mark.parametrize("role", ["relay", "home", "gateway"])
def test_own_and_transit_packets_take_no_tracking_entry(network, role):
    client, router, site = hosts = network.add_chain(3)
    router.add_firewall_rule("forward", "ct state invalid drop")
    start_mesh(hosts)
    start_server(site)
    Uplink(site, 1)
    start_announcing(site, 'announce = "2001:db8:9::/48"')
    if role == "home":
        add_home(network, router)
    if role == "gateway":
        Uplink(router, 2)
        start_announcing(router, 'announce = "default"')
    for address in (site.get_locator(), get_stable_address(site), SERVER):
        wait_until(lambda: send_datagram(client, address))
    wait_until(lambda: router.send_ping(get_stable_address(site)))
    # The packets of the set-up can precede the rules, and the restart repeats the handshakes and lookups.
    router.stop_daemon()
    flush_tracked_connections(router)
    router.start_daemon()
    for address in (site.get_locator(), get_stable_address(site), SERVER):
        wait_until(lambda: send_datagram(client, address))
    wait_until(lambda: router.run_ventoctl("resolve", get_stable_address(client)).returncode == 0)
    wait_until(lambda: client.send_ping(get_stable_address(router)))
    echo_flow = (
        " dst=".join(ip_address(get_stable_address(host)).exploded for host in (client, router)) + " type=128"
    )
    assert [
        line
        for line in list_tracked_connections(router)
        if "udp" in line or "fe80" in line or echo_flow in line
    ] == []


def flush_tracked_connections(host):
    netlink_netfilter, delete_request = 12, 0x102
    with host.namespace.enter(), socket.socket(
        socket.AF_NETLINK, socket.SOCK_RAW, netlink_netfilter
    ) as client:
        client.send(struct.pack("=I2H2I4x", 20, delete_request, 1, 0, 0))


def test_one_client_cannot_fill_the_tracking_table_of_a_gateway(network, chain):
    flooder, gateway, other = chain
    uplink = Uplink(gateway, 1)
    uplink.upstream.add_firewall_rule("input", "udp dport > 9999 drop")
    start_announcing(gateway)
    first_flow = UdpFlow(flooder, SERVER)
    uplink.wait_for_flows([first_flow])
    max_count = read_tracking_value(gateway, "max")
    for _ in range(max_count // 5000 + 1):
        sender = open_socket(flooder, SERVER)
        for port in range(10000, 15000):
            sender.sendto(b"x", (SERVER, port))
        first_flow.query_source()
        # The gateway checks its table twice a second.
        time.sleep(0.05)
    assert read_tracking_value(gateway, "count") < 0.9 * max_count
    uplink.wait_for_flows([first_flow, UdpFlow(other, SERVER)], 5)
    flush_tracked_connections(gateway)
    uplink.wait_for_flows([UdpFlow(flooder, SERVER)], 5)


def count_neighbor_entries(router):
    return len(router.run_command("ip neighbor show nud all").stdout.splitlines())


def scan_addresses(host, first_address, is_echo=False):
    kind = (socket.SOCK_RAW, socket.IPPROTO_ICMPV6) if is_echo else ()
    sender = open_socket(host, first_address, *kind)
    sender.setblocking(False)
    for index in range(600):
        with suppress(OSError):
            sender.sendto(
                bytes([128]) + bytes(7), (str(ip_address(first_address) + index), 0 if is_echo else 9)
            )
        time.sleep(0.0005)


def test_address_scans_take_few_neighbor_entries(network, pair):
    router, gateway = pair
    uplink = Uplink(gateway, 1)
    uplink.upstream.add_firewall_rule("prerouting", "udp dport 9 drop")
    start_announcing(gateway)
    host = add_home(network, router)
    uplink.wait_for_flows([UdpFlow(host, server) for server in SERVERS])
    wait_until(lambda: router.get_report("status")["ipv6_gateway"])
    wait_until(lambda: gateway.send_ping(get_lan_address(router)))
    prefix = get_stable_address(gateway).removesuffix(":1")
    for first_address in ("2001:db8:99::", "198.18.0.0", "fc11::", f"{prefix}:1000"):
        scan_addresses(host, first_address)
    assert count_neighbor_entries(router) < 50

    scan_addresses(gateway, get_lan_address(router).removesuffix(":5") + ":1000", is_echo=True)
    # Each address also takes an entry for its solicited-node group.
    assert 50 < count_neighbor_entries(router) < 2 * 256 + 50
    uplink.wait_for_flows([UdpFlow(host, server) for server in SERVERS], 5)
