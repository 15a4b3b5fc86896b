"""Sites and LANs keep the right route beside the routes that other gateways announce."""

from daemon_network import EQUAL_COST_FLAGS, wait_until
from edge_network import SERVER, add_lan, get_stable_address, run_script
from edge_traffic import UdpFlow, Uplink, start_announcing

FIXED_PREFIX = "2001:db8:9::/48"


def add_site(network, router, prefix):
    """Returns a host in `prefix`::/48 behind `router`."""
    site = network.add_host()
    network.add_link(router, site, "dmz")
    router.run_command(f"ip address add {prefix}::1/48 dev dmz-{site.name} nodad")
    run_script(
        site,
        f"ip address add {prefix}::2/48 dev dmz-{router.name} nodad",
        f"ip route add default via {prefix}::1",
    )
    return site


def announce_other_prefix(gateway, other_gateway, prefix):
    Uplink(other_gateway, 2, servers=())
    start_announcing(other_gateway, f'announce = "{prefix}"')
    wait_until(lambda: gateway.query_ip(f"route show {prefix} proto 118"))


def announce_site(gateway, router, prefix):
    start_announcing(router, f'announce = "{prefix}::/48"\nno-masquerade = true')
    wait_until(lambda: gateway.query_ip(f"route show {prefix}::/48 proto 118"))


def test_public_site_reaches_a_fixed_prefix_inside_a_learned_one(network, chain):
    gateway, router, other_gateway = chain
    Uplink(gateway, 1).upstream.run_command("ip route add 2001:db8:800::/48 via fe80::2 dev wan1")
    announce_other_prefix(gateway, other_gateway, "2001:db8::/32")
    start_announcing(gateway, f'announce = "{FIXED_PREFIX}"\nno-masquerade = true')
    site = add_site(network, router, "2001:db8:800")
    announce_site(gateway, router, "2001:db8:800")
    wait_until(lambda: site.send_ping(SERVER))


def test_own_site_reaches_a_fixed_prefix_inside_a_learned_one(network, chain):
    gateway, _, other_gateway = chain
    Uplink(gateway, 1).upstream.run_command("ip route add fd82::/48 via fe80::2 dev wan1")
    announce_other_prefix(gateway, other_gateway, "2001:db8::/32")
    site = add_site(network, gateway, "fd82")
    start_announcing(gateway, f'announce = ["{FIXED_PREFIX}", "fd82::/48"]\nno-masquerade = true')
    wait_until(lambda: site.send_ping(SERVER))


def test_site_packets_do_not_loop_at_a_source_specific_default_route(network, chain):
    gateway, router, other_gateway = chain
    Uplink(gateway, 1, prefixes=())
    gateway.run_command("ip route add default from 2001:db8:101::/64 via fe80::1 dev wan1")
    Uplink(other_gateway, 2, servers=())
    start_announcing(other_gateway, 'announce = "::/0"')
    start_announcing(gateway, f'announce = "{FIXED_PREFIX}"')
    add_site(network, router, "fd82")
    announce_site(gateway, router, "fd82")
    wait_until(lambda: router.query_ip(f"route show {FIXED_PREFIX} proto 118"))
    device = f"mesh-{router.name}"
    wait_until(lambda: f"from fd82::/48 iif {device} lookup 118" in gateway.run_command("ip -6 rule").stdout)
    command = f"ip route get {SERVER} from fd82::2 iif {device}"
    wait_until(lambda: "No route to host" in gateway.run_command(command, check=False).stderr, 2)


def test_lan_that_matches_interfaces_stays_with_its_gateway(network):
    near, router, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    host, setting = add_lan(network, router)
    router.stop_daemon()
    router.config_path.write_text(setting + 'interfaces = ["mesh*", "lan*"]')
    router.start_daemon(*EQUAL_COST_FLAGS)
    Uplink(near, 1)
    far_uplink = Uplink(far, 2)
    start_announcing(far)
    # Only traffic starts the IPv6 session.
    wait_until(
        lambda: router.send_ping(SERVER)
        and host.send_ping(SERVER)
        and router.get_report("status")["ipv6_gateway"] == get_stable_address(far)
    )
    flow = UdpFlow(host, SERVER)
    far_uplink.wait_for_flows([flow])
    start_announcing(near)
    wait_until(lambda: f"mesh-{near.name} " in router.run_command("ip -6 route show table 118").stdout)
    assert wait_until(flow.query_source) == far_uplink.addresses[SERVER]
