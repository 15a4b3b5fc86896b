"""The mesh reaches no network behind a router unless its operator says so."""

import pytest
from daemon_network import wait_until
from edge_network import (
    IPV4_SERVER,
    ON_LINK_HOST,
    PRIVATE_HOST,
    SERVER,
    add_home_uplink,
    add_lan,
    get_announcement_states,
    get_lan_address,
    get_stable_address,
    list_sources,
    run_script,
    send_datagram,
    start_server,
    transfer_bytes,
)
from vento_lab.namespaces import is_host_root

REPAIR_TIMEOUT_S = 3


def route_through(host, neighbor, prefix):
    """Sends `prefix` to `neighbor` whatever that announces."""
    address = host.get_report("neighbors")[0]["address"]
    host.run_command(f"ip -6 route replace {prefix} via {address} dev mesh-{neighbor.name}")


@pytest.fixture
def lan(network, pair):
    host, setting = add_lan(network, pair[0])
    assert pair[0].reload_daemon(setting) is None
    start_server(host)
    wait_until(lambda: pair[1].send_ping(get_lan_address(pair[0])))
    return host, setting


def test_lan_host_gets_only_replies_until_it_is_exposed(pair, lan):
    (router, peer), (host, setting) = pair, lan
    address = get_lan_address(router)
    start_server(peer)
    assert send_datagram(host, get_stable_address(peer), 5) == address
    assert transfer_bytes(host, peer.get_locator(), 100_000, 5)
    assert not transfer_bytes(peer, address)
    route_through(peer, router, f"{address}/128")
    send_datagram(peer, address)
    assert list_sources(host) == []

    for exposed, is_reachable in [("::6", False), ("::5", True), ("::/64", True), (address, True)]:
        assert router.reload_daemon(f'{setting}expose = "{exposed}"') is None
        assert transfer_bytes(peer, address, timeout_s=5 if is_reachable else 0.5) == is_reachable
    router.reload_daemon(setting)
    router.stop_daemon()
    assert not transfer_bytes(peer, address)


def test_firewall_tables_are_restored(pair, lan):
    router, peer = pair

    def list_rules():
        text = router.run_command("nft --stateless list ruleset").stdout
        return sorted(line for line in text.splitlines() if "timeout" not in line)

    expected_rules = list_rules()
    for command in [
        "flush ruleset",
        "flush table inet vento_edge; flush table inet vento",
        "flush set inet vento_edge mesh; flush set inet vento mesh_names",
        "insert rule inet vento_edge forward accept; chain inet vento input { policy drop; }",
        "table inet vento_edge { flags dormant; }; table inet vento { flags dormant; }",
    ]:
        router.run_command(["nft", command])
        wait_until(lambda: list_rules() == expected_rules, REPAIR_TIMEOUT_S)
    assert not transfer_bytes(peer, get_lan_address(router))


def test_default_gateway_reaches_no_private_or_local_prefix(network, pair):
    gateway, client = pair
    upstream = add_home_uplink(network, gateway)
    upstream.run_command("ip route add fc00::/7 via 2001:db8:2::2")
    gateway.reload_daemon('announce = "default"')
    wait_until(lambda: send_datagram(client, SERVER))
    # These prefixes appear after the start: a second one on the link, and the rest of the home's delegation.
    device = f"wan-{upstream.name}"
    run_script(
        upstream,
        f"ip address add 2001:db8:3::1 dev wan-{gateway.name} nodad",
        "ip address add 2001:db8:4::1 dev lo",
    )
    run_script(
        gateway,
        f"ip route add 2001:db8:3::/64 dev {device}",
        f"ip route add 2001:db8:4::/56 via fe80::1 dev {device} proto ra",
    )
    source_count = len(list_sources(upstream))
    private_hosts = [ON_LINK_HOST, PRIVATE_HOST, "2001:db8:3::1", "2001:db8:4::1"]
    for address in private_hosts:
        send_datagram(client, address, 0.2)
    assert len(list_sources(upstream)) == source_count
    assert all(send_datagram(gateway, address, 5, "2001:db8:2::2") for address in private_hosts)

    gateway.reload_daemon('announce = ["default", "2001:db8:2::/64"]')
    wait_until(lambda: transfer_bytes(client, ON_LINK_HOST))


def test_default_gateway_reaches_no_other_subnet_of_its_site(network, pair):
    gateway, client = pair
    upstream = add_home_uplink(network, gateway)
    host, setting = add_lan(network, client)
    client.reload_daemon(setting)
    gateway.reload_daemon('announce = "default"')
    device = f"dev wan-{upstream.name}"
    # fe80::7 and 203.0.113.7 stand for a second router on the uplink.
    routes = {
        "2001:db8:a::1": f"2001:db8:a::/48 via fe80::7 {device} proto ospf",
        "192.0.2.1": "192.0.2.0/25 via 203.0.113.7",
        "2001:db8:b::1": f"2001:db8:b::/64 via fe80::1 {device}",
        "2001:db8:c:100::1": f"2001:db8:c:100::/64 via fe80::1 {device} proto ospf",
        "2001:db8:d:100::1": "unreachable 2001:db8:d::/48 table 9",
    }
    site_hosts = [*routes, "2001:db8:2:ff::1"]
    run_script(
        upstream,
        *(f"ip address add {address} dev lo" for address in [*site_hosts, "2001:db8:2:100::1"]),
        f"ip address add fe80::7/64 dev wan-{gateway.name} nodad",
        f"ip address add 203.0.113.7/24 dev wan-{gateway.name}",
    )
    run_script(
        gateway, *(f"ip route add {route}" for route in [*routes.values(), "unreachable 2001:db8:c::/48"])
    )
    wait_until(lambda: all(send_datagram(gateway, address) for address in site_hosts))
    for server in (SERVER, IPV4_SERVER, "2001:db8:2:100::1"):
        wait_until(lambda: send_datagram(host, server))
    source_count = len(list_sources(upstream))
    assert [address for address in site_hosts if send_datagram(host, address, 0.2)] == []
    assert len(list_sources(upstream)) == source_count

    gateway.reload_daemon('announce = "default"\nexpose = "2001:db8:2:ff::/64"')
    wait_until(lambda: send_datagram(host, "2001:db8:2:ff::1"))


def test_other_node_forwards_nothing_out_of_the_mesh_except_for_another_protocol(network, pair):
    router, peer = pair
    upstream = add_home_uplink(network, router)
    wait_until(lambda: send_datagram(router, SERVER))
    route_through(peer, router, "2001:db8::/32")
    peer.run_command("ip address add 2001:db8:b::1 dev lo")
    for source in (get_stable_address(peer), peer.get_locator(), "2001:db8:b::1"):
        for address in (ON_LINK_HOST, SERVER):
            send_datagram(peer, address, 0.1, source)
    assert set(list_sources(upstream)) == {"2001:db8:2::2"}

    route_through(router, peer, "2001:db8:b::/48 proto babel")
    upstream.run_command("ip route add 2001:db8:b::/48 via 2001:db8:2::2")
    wait_until(lambda: send_datagram(peer, ON_LINK_HOST, source="2001:db8:b::1"))
    send_datagram(peer, ON_LINK_HOST, source=get_stable_address(peer))
    assert get_stable_address(peer) not in list_sources(upstream)


def test_node_accepts_only_the_listed_prefixes_and_gateways(network, chain):
    first, client, second = chain
    upstreams = [add_home_uplink(network, gateway) for gateway in (first, second)]
    for gateway in (first, second):
        assert "shorter than /32" in gateway.reload_daemon('announce = "2000::/3"')
    first.reload_daemon('announce = ["default", "2001:db8:9::/48"]')
    second.reload_daemon('announce = "default"')
    wait_until(lambda: get_announcement_states(second) == ["announced"])

    def find_upstream():
        source_count = len(list_sources(upstreams[0]))
        return send_datagram(client, SERVER) and upstreams[len(list_sources(upstreams[0])) == source_count]

    wait_until(lambda: client.query_ip("route show 2001:db8:9::/48") and find_upstream() is upstreams[0])
    client.reload_daemon(f'accept-gateways = "{get_stable_address(second)}"')
    wait_until(lambda: find_upstream() is upstreams[1])
    client.reload_daemon('accept-prefixes = "2001:db8::/32"')
    wait_until(lambda: find_upstream() is upstreams[0] and not client.query_ip("route show default"))
    client.reload_daemon('accept-prefixes = "default"')
    wait_until(lambda: not client.query_ip("route show 2001:db8:9::/48") and find_upstream())


def test_longest_lists_fit_the_firewall_and_longer_ones_are_refused(network, pair, lan):
    if not is_host_root():
        pytest.skip("net.core.wmem_max limits the transaction in a user namespace")
    (router, peer), (_, setting) = pair, lan
    add_home_uplink(network, router)
    address = get_lan_address(router)

    def reload_lists(expose_count, announce_count):
        exposed = [f"2001:db8:a::{index:x}:0/113" for index in range(expose_count - 1)] + ["::5"]
        announced = [f"2001:db8:b{index:03x}::/49" for index in range(announce_count - 1)] + ["default"]
        return router.reload_daemon(f"{setting}\nexpose = {exposed}\nannounce = {announced}")

    assert reload_lists(1024, 256) is None
    wait_until(lambda: transfer_bytes(peer, address))
    assert "expose: expected at most 1024 values, got 1025" in (reload_lists(1025, 256) or "")
    assert "announce: expected at most 256 values, got 257" in (reload_lists(1024, 257) or "")
    assert router.get_report("status")["edge_firewall_error"] is None
