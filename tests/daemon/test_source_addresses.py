"""The source of a router's packets does not depend on which other addresses the router has."""

import signal
import socket
import time

import pytest
from daemon_network import start_mesh, wait_until, wait_until_settled
from edge_network import SERVER, get_stable_address, run_script, send_datagram, start_server, transfer_bytes
from known_issues import expect_known_issue, mark_known_issue
from test_daemon_sessions import add_gateway, add_home


def open_udp_socket(host):
    with host.namespace.enter():
        return socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)


def get_source(host, destination):
    """Returns the source that the kernel selects, or None without a route."""
    with open_udp_socket(host) as probe:
        return probe.getsockname()[0] if probe.connect_ex((destination, 9)) == 0 else None


def test_address_on_a_mesh_interface_is_not_the_source(network):
    router, relay, peer = hosts = network.add_chain(3)
    relay.run_command("ip link set mesh-2 mtu 1400")
    peer.run_command("ip link set mesh-1 mtu 1400")
    start_mesh(hosts)
    start_server(peer)
    locator, destination = router.get_locator(), peer.get_locator()
    for command in [
        "ip address add 2001:db8::1/64 dev mesh-1 nodad",
        f"ip address delete {locator}/128 dev lo",
        "ip -6 route flush table local root fd76::/16",
    ]:
        router.run_command(command)
        wait_until(lambda: send_datagram(router, destination) == locator, 10)
    wait_until(lambda: router.send_ping(get_stable_address(peer)))
    assert transfer_bytes(router, get_stable_address(peer), 200_000, 15)
    router.stop_daemon(signal.SIGKILL)
    assert get_source(router, destination) == locator
    router.start_daemon()
    assert get_source(router, destination) == locator


def test_source_is_a_locator_throughout_a_move(network):
    small_island, large_island = network.add_chain(2), network.add_chain(4)
    router, peer = small_island
    router.run_command("ip address add 2001:db8::1/64 dev mesh-1 nodad")
    for island in (small_island, large_island):
        start_mesh(island)
    previous_locator = router.get_locator()
    destinations = [peer.get_locator(), large_island[-1].get_locator()]
    network.add_link(peer, large_island[0])
    sources = set()
    deadline = time.monotonic() + 60
    while previous_locator in router.get_kernel_locators():
        assert time.monotonic() < deadline
        for _ in range(100):
            sources.update(get_source(router, destination) for destination in destinations)
            time.sleep(0.001)
    assert {source[:5] for source in sources - {None}} == {"fd76:"}
    wait_until_settled(small_island + large_island)


def test_other_address_does_not_replace_an_absent_locator(pair):
    router, peer = pair
    router.run_command("ip address add 2001:db8::1/64 dev mesh-1 nodad")
    locator = router.get_locator()
    router.stop_daemon(signal.SIGKILL)
    # Both expire with the lease.
    run_script(router, f"ip address delete {locator}/128 dev lo", "nft flush set inet vento addressed")
    with open_udp_socket(router) as sender, pytest.raises(PermissionError):
        sender.bind(("2001:db8::1", 0))
        sender.sendto(b"", (peer.get_locator(), 9))


@pytest.mark.parametrize(
    "commands",
    [
        ["ip address add fc00:0:0:1::1 dev lo"],
        ["ip address add 2001:db8::1 dev lo", "sysctl net.ipv6.conf.vento-stable.use_tempaddr=2"],
    ],
    ids=["longer_match", "privacy_addresses"],
)
def test_first_packet_to_a_stable_address_has_the_stable_source(network, commands):
    [router] = network.start_chain(1)
    run_script(router, *commands)
    assert get_source(router, "fc00:0:0:2::1") == get_stable_address(router)


@pytest.mark.parametrize("prefix", ["2001:db8:9::", "fd12::"])
def test_source_of_packets_to_a_learned_prefix(pair, prefix):
    router, gateway = pair
    run_script(
        gateway,
        "ip link add site up type veth peer site-peer",
        "ip link set site-peer up",
        f"ip address add {prefix}1/48 dev site nodad",
    )
    start_server(gateway)
    assert gateway.reload_daemon(f'announce = "{prefix}/48"') is None
    stable_address = get_stable_address(router)
    for command in [
        "true",
        "ip address add 2001:db8::1/64 dev mesh-1 nodad",
        "ip address flush to fc00::/8",
    ]:
        router.run_command(command)
        wait_until(lambda: send_datagram(router, f"{prefix}1") == stable_address, 10)
    assert router.reload_daemon("no-stable-address = true") is None
    wait_until(lambda: send_datagram(router, f"{prefix}1") == router.get_locator(), 10)


@mark_known_issue("a LAN host's other unique local source is not translated")
def test_lan_host_with_a_second_unique_local_prefix_reaches_the_internet(network, pair):
    gateway, router = pair
    add_gateway(network, gateway)
    host = add_home(network, router)
    router.run_command(f"ip address add fd12::1/64 dev lan-{host.name} nodad")
    host.run_command(f"ip address add fd12::5/64 dev lan-{router.name} nodad")
    assert get_source(host, SERVER) == "fd12::5"
    with expect_known_issue():
        assert send_datagram(host, SERVER, 3)
