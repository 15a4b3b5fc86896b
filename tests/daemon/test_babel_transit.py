"""Transit traffic to a Babel route inside a learned fixed prefix."""

import pytest
from daemon_network import start_mesh, wait_until
from edge_network import add_home_uplink, get_stable_address, run_script, send_datagram
from known_issues import expect_known_issue, mark_known_issue
from test_babel_filters import add_babel_neighbor


@pytest.fixture
def home_and_gateway(network):
    """The gateway announces fd00::/8, and the home has it in table 123."""
    home, gateway = hosts = network.add_chain(2)
    start_mesh(hosts)
    add_home_uplink(network, home)
    add_home_uplink(network, gateway)
    assert gateway.reload_daemon('announce = "fd00::/8"') is None
    wait_until(lambda: "lookup 123" in home.run_command("ip -6 rule").stdout)
    return hosts


def get_transit_device(home, gateway, source):
    return home.query_ip(f"route get fd12::3 from {source} iif mesh-{gateway.name}")[0]["dev"]


def test_babel_transit_follows_its_route_inside_a_fixed_prefix(network, home_and_gateway):
    home, _ = home_and_gateway
    client = add_babel_neighbor(network, home, "fd12::5", "fd12::5")
    add_babel_neighbor(network, home, "fd12::3", "fd12::3")
    wait_until(lambda: f"iif mesh-{client.name} lookup 123" in home.run_command("ip -6 rule").stdout)
    assert wait_until(lambda: send_datagram(client, "fd12::3"), 10) == "fd12::5"


def test_site_transit_follows_the_learned_route_unless_babel_has_routes(home_and_gateway):
    home, gateway = home_and_gateway
    device = f"mesh-{gateway.name}"
    run_script(home, "ip link add own up type veth", "ip link set veth0 up", "ip route add fd12::/64 dev own")
    assert get_transit_device(home, gateway, "fd81::1") == device
    babel_route = f"fd12:1::/64 via fe80::2 dev {device} proto babel"
    home.run_command(f"ip route add {babel_route}")
    wait_until(lambda: get_transit_device(home, gateway, "fd81::1") == "own")
    assert get_transit_device(home, gateway, get_stable_address(gateway)) == device
    home.run_command(f"ip route delete {babel_route}")
    wait_until(lambda: get_transit_device(home, gateway, "fd81::1") == device)


def test_static_route_affects_site_transit_only_inside_a_fixed_prefix(home_and_gateway):
    home, gateway = home_and_gateway
    device = f"mesh-{gateway.name}"
    run_script(
        home,
        "ip link add own up type veth",
        "ip link set veth0 up",
        "ip route add fd12::/64 dev own",
        f"ip route add 2001:db8:99::7 via fe80::7 dev {device}",
        f"ip route add fd12:1::/64 via fe80::7 dev {device}",
    )
    wait_until(lambda: get_transit_device(home, gateway, "fd81::1") == "own")
    home.run_command("ip route delete fd12:1::/64")
    wait_until(lambda: get_transit_device(home, gateway, "fd81::1") == device, 10)


@mark_known_issue("a fixed prefix takes transit from mesh addresses to a longer Babel route")
def test_transit_from_a_mesh_address_follows_a_longer_babel_route(network, home_and_gateway):
    home, gateway = home_and_gateway
    server = add_babel_neighbor(network, home, "fd12::3", "fd12::3")
    wait_until(lambda: f"iif mesh-{server.name} lookup 123" in home.run_command("ip -6 rule").stdout)
    device = get_transit_device(home, gateway, get_stable_address(gateway))
    with expect_known_issue():
        assert device == f"mesh-{server.name}"
