"""The daemon beside Babel: the filters of the operator's guide, and Babel's IPv6 default route."""

import re
from ipaddress import ip_address, ip_network
from pathlib import Path

import pytest
from daemon_network import start_mesh, wait_until
from edge_network import SERVER, add_home_uplink, get_stable_address, run_script, send_datagram, start_server
from known_issues import expect_known_issue, mark_known_issue
from test_daemon_sessions import add_gateway, add_home

GUIDE = (Path(__file__).parents[2] / "docs/operators-guide.md").read_text()


def test_filters_deny_the_routes_and_addresses_of_a_home(network, pair):
    gateway, router = pair
    add_gateway(network, gateway)
    add_home(network, router)
    routes = router.run_command(["sh", "-ec", "ip -N -4 route; ip -N -6 route"]).stdout
    protocols = {protocol for protocol in re.findall(r"proto (\d+)", routes) if int(protocol) > 100}
    assert protocols == set(re.findall(r"^redistribute proto (\d+) deny$", GUIDE, re.MULTILINE))

    prefixes = [
        ip_network(text) for text in re.findall(r"^redistribute local ip (\S+) deny$", GUIDE, re.MULTILINE)
    ]
    lines = router.run_command("ip -oneline address show scope global").stdout.splitlines()
    addresses = [ip_address(line.split()[3].split("/")[0]) for line in lines if "192.168." not in line]
    assert {address.version for address in addresses} == {4, 6}
    assert [address for address in addresses if not any(address in prefix for prefix in prefixes)] == []


def add_babel_neighbor(network, router, address, prefix):
    """Returns a host without the daemon that has address. router has a Babel route to prefix through it."""
    peer = network.add_host()
    network.add_link(router, peer)
    run_script(
        router,
        f"ip address add fe80::1/64 dev mesh-{peer.name} nodad",
        f"ip -6 route add {prefix} via fe80::2 dev mesh-{peer.name} proto babel",
    )
    run_script(
        peer,
        "ip link set lo up",
        f"ip address add {address} dev lo",
        f"ip address add fe80::2/64 dev mesh-{router.name} nodad",
        *(f"ip route add {route} via fe80::1 dev mesh-{router.name}" for route in ("fd12::/64", SERVER)),
    )
    start_server(peer)
    return peer


@pytest.mark.parametrize("has_lan", [False, True], ids=["relay", "home"])
def test_unique_local_transit_follows_the_default_route_of_babel(network, has_lan):
    gateway, router = hosts = network.add_chain(2)
    start_mesh(hosts)
    add_gateway(network, gateway)
    if has_lan:
        add_home(network, router)
    wait_until(lambda: "lookup 118" in router.run_command("ip -6 rule").stdout)
    client = add_babel_neighbor(network, router, "fd12::5", "fd12::5")
    add_babel_neighbor(network, router, SERVER, "default")
    wait_until(lambda: router.run_command("ip -6 rule").stdout.count(f"iif mesh-{client.name} lookup 118"))
    assert wait_until(lambda: send_datagram(client, SERVER), 10) == "fd12::5"


@pytest.mark.parametrize(
    "prefix_count",
    [6, pytest.param(7, marks=mark_known_issue("over six announced prefixes share one rule for fc00::/7"))],
)
def test_announced_unique_local_prefixes_leave_other_sources_to_babel(network, pair, prefix_count):
    gateway, router = pair
    add_gateway(network, gateway)
    client = add_babel_neighbor(network, router, "fd12::5", "fd12::5")
    server = add_babel_neighbor(network, router, SERVER, "default")

    def get_transit_device(source):
        return router.query_ip(f"route get {SERVER} from {source} iif mesh-{client.name}")[0]["dev"]

    sources = [f"fd8{index}::" for index in range(prefix_count)]
    assert gateway.reload_daemon(f"announce = {['::/0', *(source + '/64' for source in sources)]}") is None
    wait_until(lambda: {get_transit_device(source) for source in sources} == {f"mesh-{gateway.name}"})
    device = get_transit_device("fd12::5")
    with expect_known_issue():
        assert device == f"mesh-{server.name}"


@pytest.mark.parametrize("prefix_count", [2, 7])
def test_transit_from_an_announced_unique_local_prefix_follows_the_learned_route(
    network, chain, prefix_count
):
    gateway, relay, site_router = chain
    add_gateway(network, gateway)
    add_home_uplink(network, relay)
    add_home_uplink(network, site_router)
    # They lie on both sides of the locator space.
    prefixes = ["fd12::", *(f"fd8{index}::" for index in range(prefix_count - 1))]

    def list_devices():
        command = f"route get {SERVER} iif mesh-{site_router.name} from"
        sources = [get_stable_address(site_router), site_router.get_locator(), *prefixes]
        return [relay.query_ip(f"{command} {source}")[0]["dev"] for source in sources]

    mesh_device = f"mesh-{gateway.name}"
    wait_until(lambda: list_devices().count(mesh_device) == 2)
    assert site_router.reload_daemon(f"announce = {[prefix + '/64' for prefix in prefixes]}") is None
    wait_until(lambda: set(list_devices()) == {mesh_device})
    assert site_router.reload_daemon("") is None
    wait_until(lambda: list_devices().count(mesh_device) == 2)


@pytest.mark.parametrize(
    "has_preferred_source",
    [
        True,
        pytest.param(
            False, marks=mark_known_issue("the stable address is the source on Babel's default route")
        ),
    ],
)
def test_router_keeps_its_unique_local_source_on_the_default_route_of_babel(network, has_preferred_source):
    router = network.add_host()
    run_script(router, "ip link set lo up", "ip address add fd12::2 dev lo nodad")
    peer = add_babel_neighbor(network, router, SERVER, "default")
    if has_preferred_source:
        router.run_command(
            f"ip -6 route change default via fe80::2 dev mesh-{peer.name} proto babel src fd12::2"
        )
    assert wait_until(lambda: send_datagram(router, SERVER), 10) == "fd12::2"
    router.start_daemon()
    wait_until(lambda: get_stable_address(router) in router.run_command("ip -6 address").stdout)
    with expect_known_issue():
        assert send_datagram(router, SERVER, 3) == "fd12::2"


@mark_known_issue("Babel's IPv6 default route takes a LAN to which it has no route")
def test_lan_reaches_the_internet_beside_the_ipv6_default_route_of_babel(network, pair):
    gateway, router = pair
    add_gateway(network, gateway)
    host = add_home(network, router)
    router.run_command("ip address add fd12::2 dev lo nodad")
    add_babel_neighbor(network, router, SERVER, "default src fd12::2")
    assert wait_until(lambda: send_datagram(router, SERVER), 10) == "fd12::2"
    with expect_known_issue():
        assert send_datagram(host, SERVER, 3)


@mark_known_issue("the daemon's link-local address becomes the source of Babel's packets")
def test_first_start_keeps_the_link_local_source_of_other_programs(network):
    router, peer = network.add_chain(2)

    def get_multicast_source():
        command = f"ip -6 route get ff02::1:6 oif mesh-{peer.name}"
        return re.findall(r"src (fe80:\S+)", router.run_command(command, check=False).stdout)

    source = wait_until(get_multicast_source)
    router.start_daemon()
    wait_until(lambda: "fe80::7665:" in router.run_command("ip -6 address").stdout)
    with expect_known_issue():
        assert get_multicast_source() == source
