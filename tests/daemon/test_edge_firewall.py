"""The edge firewall checks input interfaces and sources, and its state does not depend on restarts."""

import signal
import socket
import time

import pytest
from daemon_network import start_mesh, wait_until
from edge_network import (
    IPV4_SERVER,
    IPV4_UPLINK_ADDRESS,
    SERVER,
    add_home_uplink,
    add_lan,
    get_lan_address,
    get_stable_address,
    list_sources,
    run_script,
    send_datagram,
    start_server,
    transfer_bytes,
)
from edge_traffic import (
    SERVERS,
    UdpFlow,
    Uplink,
    open_socket,
    repeat_in_background,
    send_advertisement,
    start_announcing,
)
from known_issues import expect_known_issue, mark_known_issue
from transport_peer import PORT

LAN_HOST = "192.168.1.5"
SITE_HOST = "2001:db8:101:100::7"
IPV6_FREEBIND = 78


def add_lan_server(network, router, other_settings=""):
    host, setting = add_lan(network, router)
    assert router.reload_daemon(setting + other_settings) is None
    start_server(host)
    wait_until(lambda: router.send_ping(get_lan_address(router)))
    return host, setting


def send_forged_datagram(host, source, destination, source_port=PORT):
    sender = open_socket(host, source)
    sender.setsockopt(socket.IPPROTO_IPV6, IPV6_FREEBIND, 1)
    sender.bind((source, source_port))
    sender.sendto(b"x", destination)


def read_sysctl(host, name):
    return int(host.run_command(f"sysctl -n net.{name}").stdout)


@pytest.mark.parametrize("target", ["lan", "uplink"])
def test_forged_source_opens_no_connection(network, chain, target):
    forger, router, peer = chain
    if target == "lan":
        host, address = add_lan_server(network, router)[0], get_lan_address(router)
    else:
        host, address = Uplink(router, 1).upstream, "2001:db8:101::1"
        wait_until(lambda: "2001:db8:101::/64" in router.run_command("nft list ruleset").stdout)
    next_hop = peer.get_report("neighbors")[0]["address"]
    peer.run_command(f"ip route add {address} via {next_hop} dev mesh-{router.name}")
    flow = UdpFlow(peer, address, peer.get_locator())
    send_forged_datagram(forger, address, flow.socket.getsockname())
    time.sleep(0.3)
    flow.query_source(1)
    assert list_sources(host) == []


def test_forged_source_gets_no_reply_from_the_internet_to_the_lan(network, pair):
    gateway, peer = pair
    Uplink(gateway, 1)
    host, _ = add_lan_server(network, gateway, 'announce = "default"')
    wait_until(lambda: send_datagram(peer, SERVER))
    send_forged_datagram(peer, get_lan_address(gateway), (SERVER, PORT))
    time.sleep(1)
    assert list_sources(host) == []


def test_lan_that_matches_interfaces_is_open_only_to_replies(network, pair):
    router, peer = pair
    host, _ = add_lan_server(network, router, 'interfaces = ["mesh*", "lan*"]')
    router.stop_daemon()
    router.start_daemon()  # Without the flag that replaces `interfaces`.
    start_server(peer)
    wait_until(lambda: "lan-2" in [interface["name"] for interface in router.get_report("interfaces")])
    address, peer_address = get_lan_address(router), get_stable_address(peer)
    wait_until(lambda: send_datagram(host, peer_address) == address)
    wait_until(lambda: peer.send_ping(address))
    assert UdpFlow(peer, address).query_source(1) is None
    assert list_sources(host) == []


def test_flow_ends_with_the_exposure_of_its_host(network, pair):
    router, peer = pair
    _, setting = add_lan_server(network, router, 'expose = "::5"')
    flow = UdpFlow(peer, get_lan_address(router))
    wait_until(flow.query_source)
    router.reload_daemon(setting)
    wait_until(lambda: not flow.query_source(1), 5)


def test_icmp_errors_reach_a_lan_host(network, pair):
    router, gateway = pair
    Uplink(gateway, 1)
    start_announcing(gateway)
    host, _ = add_lan_server(network, router)
    for address in (*SERVERS, get_stable_address(gateway), gateway.get_locator()):
        wait_until(lambda: host.send_ping(address))
        sender = open_socket(host, address)
        sender.settimeout(10)
        sender.connect((address, PORT + 1))
        sender.send(b"x")
        with pytest.raises(ConnectionRefusedError):
            sender.recv(1)


@pytest.mark.parametrize(
    "change", ["route", "route_while_stopped", "reload", "config_while_stopped", "rename", "config_and_flush"]
)
def test_ipv4_forwarding_ends_with_its_filter_after_a_restart(network, change):
    [router] = network.start_chain(1)
    uplink = Uplink(router, 1)
    host, _ = add_lan_server(network, router)
    uplink.upstream.run_command(f"ip route add 192.168.1.0/24 via {uplink.addresses[IPV4_SERVER]}")
    wait_until(lambda: send_datagram(host, IPV4_SERVER))
    router.stop_daemon()
    if change == "route_while_stopped":
        uplink.change_routes("delete")
    if change == "config_and_flush":
        router.run_command("nft flush ruleset")
    if change.startswith("config"):
        router.config_path.write_text("")
    if change == "rename":
        run_script(router, "ip link set wan1 down", "ip link set wan1 name wan2", "ip link set wan2 up")
    router.start_daemon()
    if change == "route":
        uplink.change_routes("delete")
    if change == "reload":
        router.reload_daemon()
    wait_until(
        lambda: read_sysctl(router, f"ipv4.conf.wan{2 if change == 'rename' else 1}.forwarding") == 0, 5
    )
    send_datagram(uplink.upstream, LAN_HOST)
    assert list_sources(host) == []


def test_only_a_routing_protocol_reaches_the_lan_from_a_mesh_link(network, pair):
    router, peer = pair
    device = f"dev mesh-{peer.name}"
    run_script(
        router,
        "sysctl net.ipv4.ip_forward=1",
        f"ip address add 10.9.0.1/24 {device}",
        f"ip route add default via 10.9.0.2 {device} proto dhcp",
        f"ip route add 10.8.0.0/24 via 10.9.0.2 {device}",
    )
    run_script(
        peer,
        f"ip address add 10.9.0.2/24 dev mesh-{router.name}",
        *(f"ip address add 10.{index}.0.2 dev lo" for index in (7, 8)),
        "ip route add 192.168.1.0/24 via 10.9.0.1",
    )
    host, _ = add_lan_server(network, router)
    wait_until(lambda: send_datagram(peer, LAN_HOST, source="10.8.0.2"))
    for source in ("10.9.0.2", "10.7.0.2"):
        send_datagram(peer, LAN_HOST, source=source)
    assert set(list_sources(host)) == {"10.8.0.2"}
    router.run_command("ip route add 10.7.0.0/24 via 10.9.0.2 proto babel")
    wait_until(lambda: send_datagram(peer, LAN_HOST, source="10.7.0.2"))
    router.run_command("ip route flush proto babel")
    wait_until(lambda: not send_datagram(peer, LAN_HOST, 1, "10.9.0.2"), 5)


def add_lan_beside_another_protocol(network, router, peer):
    """Returns a LAN host of `router`. `peer` has a server, and no route to the LAN."""
    run_script(
        router,
        "sysctl net.ipv4.ip_forward=1",
        f"ip address add 10.9.0.1/24 dev mesh-{peer.name}",
        "ip address add 10.9.1.1 dev lo",
    )
    run_script(
        peer,
        f"ip address add 10.9.0.2/16 dev mesh-{router.name}",
        f"ip address add {IPV4_SERVER} dev lo",
    )
    start_server(peer)
    return add_lan_server(network, router)[0]


@pytest.mark.parametrize(
    "has_return_route",
    [
        True,
        pytest.param(False, marks=mark_known_issue("another protocol's default route takes an unrouted LAN")),
    ],
)
def test_lan_keeps_its_source_on_a_default_route_without_a_preferred_source(network, pair, has_return_route):
    router, peer = pair
    host = add_lan_beside_another_protocol(network, router, peer)
    peer.run_command("ip route add 192.168.1.0/24 via 10.9.0.1")
    router.run_command("ip route add default via 10.9.0.2 proto babel")
    assert wait_until(lambda: send_datagram(host, IPV4_SERVER), 10) == LAN_HOST
    if not has_return_route:
        peer.run_command("ip route delete 192.168.1.0/24")
    with expect_known_issue():
        assert send_datagram(host, IPV4_SERVER, 3)


def test_lan_reaches_the_internet_through_the_default_route_of_another_protocol(network, pair):
    router, peer = pair
    host = add_lan_beside_another_protocol(network, router, peer)
    flow = UdpFlow(host, IPV4_SERVER)
    flow.query_source()
    router.run_command("ip route add default via 10.9.0.2 proto babel src 10.9.1.1")
    wait_until(lambda: flow.query_source() == "10.9.1.1", 10)
    assert transfer_bytes(host, IPV4_SERVER, 100_000, 10)
    peer.run_command("ip route add 192.168.1.0/24 via 10.9.0.1")
    assert send_datagram(host, "10.9.0.2", 5) == LAN_HOST
    assert transfer_bytes(peer, LAN_HOST, timeout_s=5)
    assert send_datagram(peer, LAN_HOST, 5, IPV4_SERVER) == IPV4_SERVER


def test_other_protocol_crosses_a_router_with_an_edge(network, chain):
    first, router, second = chain
    Uplink(router, 1)
    router.run_command("sysctl net.ipv4.ip_forward=1")
    add_lan_server(network, router, 'announce = "default"')
    addresses = {first: ["2001:db8:a::1", "10.1.0.1"], second: ["2001:db8:b::1", "10.2.0.1"]}
    for host, peer in ((first, second), (second, first)):
        router.run_command(f"ip address add fe80::1/64 dev mesh-{host.name} nodad")
        host.run_command(f"ip address add fe80::2/64 dev mesh-{router.name} nodad")
        for address, peer_address in zip(addresses[host], addresses[peer]):
            host.run_command(f"ip address add {address} dev lo")
            host.run_command(
                f"ip route add {peer_address} via inet6 fe80::1 dev mesh-{router.name} proto babel"
            )
            router.run_command(f"ip route add {address} via inet6 fe80::2 dev mesh-{host.name} proto babel")
    start_server(second)
    for source, destination in zip(addresses[first], addresses[second]):
        wait_until(lambda: send_datagram(first, destination, source=source) == source)


@pytest.fixture
def site_uplink(pair):
    gateway, client = pair
    uplink = Uplink(gateway, 1, servers=[*SERVERS, SITE_HOST])
    uplink.upstream.run_command("sysctl net.ipv6.conf.all.forwarding=1")
    start_announcing(gateway)
    wait_until(lambda: send_datagram(client, SERVER))
    return uplink


def test_advertised_site_prefix_is_closed_to_the_mesh(pair, site_uplink):
    gateway, client = pair

    def is_site_open(lifetime_s):
        send_advertisement(site_uplink.upstream, "wan1", "2001:db8:101::/48", lifetime_s)
        return send_datagram(client, SITE_HOST, 1)

    wait_until(lambda: not is_site_open(1800), 5)
    gateway.stop_daemon()
    gateway.start_daemon()
    wait_until(lambda: send_datagram(client, SERVER))
    assert not send_datagram(client, SITE_HOST, 1)
    wait_until(lambda: is_site_open(0))


@pytest.mark.parametrize(
    "protocol, site_prefix, site_host",
    [("static", "2001:db8:101::/48", SITE_HOST), ("ra", "2001:db8:500::/48", "2001:db8:500::7")],
    ids=["static_route", "advertised_route"],
)
def test_site_prefix_is_closed_before_its_first_advertisement(pair, protocol, site_prefix, site_host):
    gateway, client = pair
    uplink = Uplink(gateway, 1, [], [SERVER, site_host])
    uplink.upstream.run_command("sysctl net.ipv6.conf.all.forwarding=1")
    gateway.run_command(f"ip route add default via fe80::1 dev wan1 proto {protocol}")
    flow = UdpFlow(client, site_host)
    with repeat_in_background(lambda: flow.query_source(0.01)):
        assert gateway.reload_daemon('announce = "::/0"') is None
        time.sleep(0.5)
        # A device that is no default router, such as a Thread border router, answers first.
        send_advertisement(uplink.upstream, "wan1", router_lifetime_s=0)
        time.sleep(0.5)
        send_advertisement(uplink.upstream, "wan1", site_prefix)
        assert list_sources(uplink.upstream) == []
    wait_until(lambda: send_datagram(client, SERVER), 5)
    assert not send_datagram(client, site_host)


def test_carrier_flap_does_not_close_an_advertised_uplink(pair):
    gateway, client = pair
    uplink = Uplink(gateway, 1, [])
    uplink.upstream.run_command("sysctl net.ipv6.conf.wan1.keep_addr_on_down=1")
    gateway.run_command("ip route add default via fe80::1 dev wan1 proto ra")
    assert gateway.reload_daemon('announce = "::/0"') is None
    flow = UdpFlow(client, SERVER)
    wait_until(lambda: send_advertisement(uplink.upstream, "wan1") or flow.query_source())
    uplink.upstream.run_command("ip link set wan1 down")
    wait_until(lambda: gateway.get_events("gateway")[-1] == "::/0 no_route")
    run_script(uplink.upstream, "ip link set wan1 up", "ip address replace fe80::1/64 dev wan1 nodad")
    wait_until(flow.query_source, 8)


def test_carrier_flap_of_a_backup_uplink_closes_nothing(pair):
    gateway, client = pair
    provider_host = "2001:db8:101:ff00::53"
    uplink, backup = Uplink(gateway, 1, servers=[provider_host]), Uplink(gateway, 2)
    start_announcing(gateway, 'announce = "::/0"')
    flow = UdpFlow(client, provider_host)
    wait_until(lambda: send_advertisement(uplink.upstream, "wan1") or flow.query_source())
    for state, flag in (("down", "NO-CARRIER"), ("up", "state UP")):
        backup.upstream.run_command(f"ip link set wan2 {state}")
        wait_until(lambda: flag in gateway.run_command("ip link show wan2").stdout)
        # The daemon has read the notification before it answers.
        gateway.get_report("status")
    assert all(flow.query_source(3) for _ in range(20))


@pytest.mark.parametrize("change", ["other_network", "expired_prefix"])
def test_returning_uplink_is_closed_until_its_advertisement(pair, change):
    gateway, client = pair
    site_prefix, site_host = "2001:db8:500::/48", "2001:db8:500::7"
    uplink = Uplink(gateway, 1, [], [SERVER, site_host])
    route = "default via fe80::1 dev wan1 proto ra"
    gateway.run_command(f"ip route add {route}")
    assert gateway.reload_daemon('announce = "::/0"') is None
    first_prefix = site_prefix if change == "expired_prefix" else None
    wait_until(
        lambda: send_advertisement(uplink.upstream, "wan1", first_prefix, 3) or send_datagram(client, SERVER)
    )
    gateway.run_command(f"ip route delete {route}")
    wait_until(lambda: gateway.get_events("gateway")[-1] == "::/0 no_route")
    wait_until(lambda: "table 125" not in gateway.run_command("ip -6 route show table all").stdout)
    if change == "other_network":
        for host, suffix in ((uplink.upstream, 1), (gateway, 2)):
            host.run_command(f"ip address add 2001:db8:102::{suffix}/64 dev wan1 nodad")
    source_count = len(list_sources(uplink.upstream))
    flow = UdpFlow(client, site_host)
    with repeat_in_background(lambda: flow.query_source(0.01)):
        gateway.run_command(f"ip route add {route}")
        time.sleep(1.5)
        send_advertisement(uplink.upstream, "wan1", site_prefix)
        assert len(list_sources(uplink.upstream)) == source_count
    wait_until(lambda: send_datagram(client, SERVER), 5)


@mark_known_issue("a subnet of the gateway's site that nothing names looks like the Internet")
def test_unadvertised_site_prefix_is_closed_to_the_mesh(pair, site_uplink):
    with expect_known_issue():
        assert not transfer_bytes(pair[1], SITE_HOST, timeout_s=10)


@pytest.mark.parametrize("setting", ['interfaces = ["mesh*", "wan1"]', 'lan-interface = "wan1"'])
def test_interface_added_with_a_restart_ignores_advertisements(network, setting):
    router = network.add_host()
    router.run_command("sysctl net.ipv6.conf.all.forwarding=0")
    uplink = Uplink(router, 1, [])
    router.start_daemon()
    assert read_sysctl(router, "ipv6.conf.wan1.accept_ra") == 2
    router.stop_daemon()
    router.config_path.write_text(setting)
    router.start_daemon()
    send_advertisement(uplink.upstream, "wan1")
    wait_until(lambda: router.send_ping("2001:db8:101::1"))
    assert router.query_ip("route show default") == []


@pytest.mark.parametrize("accepts_router", [0, 1])
def test_operators_accept_ra_on_a_mesh_interface_survives_restarts(network, accepts_router):
    router, peer = network.add_chain(2)
    setting = f"ipv6.conf.mesh-{peer.name}.accept_ra"
    router.run_command(
        f"sysctl net.ipv6.conf.all.forwarding=0 net.{setting}=2 net.{setting}_defrtr={accepts_router}"
    )
    for _ in range(2):
        router.start_daemon()
        router.get_locator()
        router.stop_daemon()
        assert read_sysctl(router, setting) == 2


def test_uplink_host_enters_the_mesh_only_if_it_is_admitted(network, pair):
    gateway, peer = pair
    uplink = Uplink(gateway, 1)
    host, setting = add_lan_server(network, gateway)
    uplink.upstream.run_command(f"ip route add fc00::/7 via {uplink.addresses[SERVER]}")
    start_server(peer)
    destinations = [get_stable_address(peer), peer.get_locator()]
    for config_text in (
        "",
        setting + 'expose = "::5"',
        'announce = "2001:db8:101::/64"',
        'announce = "default"',
    ):
        assert gateway.reload_daemon(config_text) is None
        for address in (*destinations, get_lan_address(gateway)):
            send_forged_datagram(uplink.upstream, "fc01::5", (address, PORT), 0)
            send_datagram(uplink.upstream, address, 0.2)
    assert list_sources(peer) == list_sources(host) == []
    for config_text in (
        'announce = "default"\nno-masquerade = true',
        'announce = "2001:db8:101::/64"\nno-masquerade = true',
        'announce = "2001:db8:101::/64"\nexpose = "2001:db8:101::/64"',
    ):
        assert gateway.reload_daemon(config_text) is None
        wait_until(
            lambda: all(transfer_bytes(uplink.upstream, address, timeout_s=2) for address in destinations)
        )


def add_unmasqueraded_sites(network, pair):
    """Returns a host with fd81::2 behind the first gateway, and one with fd82::2 behind the second."""
    sites = [network.add_host() for _ in pair]
    for gateway, site, prefix in zip(pair, sites, ("fd81", "fd82")):
        network.add_link(gateway, site, "wan")
        gateway.run_command(f"ip address add {prefix}::1/48 dev wan-{site.name} nodad")
        run_script(
            site,
            f"ip address add {prefix}::2/48 dev wan-{gateway.name} nodad",
            f"ip route add default via {prefix}::1",
        )
        start_announcing(gateway, f'announce = "{prefix}::/48"\nno-masquerade = true')
    return sites


def test_site_with_a_multipath_route_reaches_the_mesh_through_either_next_hop(network, pair):
    gateway, locator = pair[0], pair[1].get_locator()
    site, _ = add_unmasqueraded_sites(network, pair)
    network.add_link(gateway, site, "alt")
    sources = [f"fd81:0:0:1::{index}" for index in range(1, 9)]
    run_script(
        gateway,
        f"ip address add fe80::1/64 dev alt-{site.name} nodad",
        f"ip route add fd81:0:0:1::/64 nexthop via fd81::2 nexthop via fe80::2 dev alt-{site.name}",
    )
    run_script(
        site,
        f"ip address add fe80::2/64 dev alt-{gateway.name} nodad",
        *(f"ip address add {source} dev lo" for source in sources),
    )
    wait_until(lambda: site.send_ping(f"-I fd81::2 {locator}"))
    site.run_command(f"ip -6 route replace default via fe80::1 dev alt-{gateway.name}")
    wait_until(lambda: "lookup 123" in gateway.run_command("ip -6 rule").stdout)
    wait_until(lambda: all(site.send_ping(f"-I {source} {locator}") for source in sources), 3)


def test_site_beside_another_fixed_prefix_keeps_its_packet_marks(network, pair):
    gateway, locator = pair[0], pair[1].get_locator()
    site, _ = add_unmasqueraded_sites(network, pair)
    wait_until(lambda: "lookup 123" in gateway.run_command("ip -6 rule").stdout)
    for mark in (0, 0x100):
        for name, priority, action in (
            ("assign", -1, f"meta mark set {mark}"),
            ("check", 1, f"meta mark != {mark} drop"),
        ):
            chain = f"type filter hook forward priority {priority}; ip6 saddr fd81::2 {action};"
            gateway.run_command(["nft", f"table inet own {{ chain {name} {{ {chain} }}; }}"])
        wait_until(lambda: site.send_ping(locator))
        gateway.run_command("nft delete table inet own")


def add_policy_routed_site(network, gateway, peer, rule_priority):
    """Returns an exposed site that only `iif` rules route, and an uplink host with an address of it."""
    upstream, site = add_home_uplink(network, gateway), network.add_host()
    network.add_link(gateway, site, "dmz")
    run_script(
        gateway,
        f"ip address add fe80::1/64 dev dmz-{site.name} nodad",
        f"ip route add 2001:db8:700::/64 via fe80::2 dev dmz-{site.name} table 50",
        *(
            f"ip -6 rule add iif {name} lookup 50 priority {rule_priority}"
            for name in (f"mesh-{peer.name}", "vento-stable")
        ),
    )
    run_script(
        site,
        f"ip address add fe80::2/64 dev dmz-{gateway.name} nodad",
        f"ip address add 2001:db8:700::5 dev dmz-{gateway.name} nodad",
        f"ip -6 route add default via fe80::1 dev dmz-{gateway.name}",
    )
    run_script(
        upstream,
        "ip address add 2001:db8:700::9 dev lo nodad",
        "ip route add fc00::/7 via 2001:db8:2::2",
    )
    start_server(peer)
    start_announcing(gateway, 'announce = "default"\nexpose = "2001:db8:700::/64"')
    wait_until(lambda: upstream.send_ping("2001:db8:2::2"))
    return site, upstream


def collect_site_sources(site, upstream, peer, address):
    """Sends from `site` and `upstream` in turn, and returns the sources that `peer` received on `address`."""

    def has_site_datagrams():
        send_forged_datagram(upstream, "2001:db8:700::9", (address, PORT), 0)
        send_datagram(site, address, 0.2)
        return list_sources(peer).count("2001:db8:700::5") >= 3

    wait_until(has_site_datagrams)
    return set(list_sources(peer))


@pytest.mark.parametrize(
    ("rule_priority", "has_fixed_prefix"), [(100, False), (100, True), (32762, True), (32765, True)]
)
def test_uplink_cannot_forge_a_site_that_an_input_interface_rule_routes(
    network, pair, rule_priority, has_fixed_prefix
):
    gateway, peer = pair
    site, upstream = add_policy_routed_site(network, gateway, peer, rule_priority)
    if has_fixed_prefix:
        add_home_uplink(network, peer, "2001:db8:800::/48")
        start_announcing(peer, 'announce = "2001:db8:800::/48"')
        wait_until(lambda: "lookup 123" in gateway.run_command("ip -6 rule").stdout)
    assert collect_site_sources(site, upstream, peer, peer.get_locator()) == {"2001:db8:700::5"}


@pytest.mark.parametrize(
    "has_lookup_rule",
    [
        True,
        pytest.param(
            False,
            marks=mark_known_issue(
                "the check of first packets uses vento-lookup's rules", is_intermittent=True
            ),
        ),
    ],
)
def test_uplink_cannot_forge_first_packets_of_a_site_that_an_input_interface_rule_routes(
    network, pair, has_lookup_rule
):
    gateway, peer = pair
    site, upstream = add_policy_routed_site(network, gateway, peer, 100)
    if has_lookup_rule:
        gateway.run_command("ip -6 rule add iif vento-lookup lookup 50 priority 100")
    sources = collect_site_sources(site, upstream, peer, get_stable_address(peer))
    with expect_known_issue():
        assert sources == {"2001:db8:700::5"}


def test_two_unmasqueraded_sites_reach_each_other_and_no_other_interface_forges_them(network, pair):
    sites = add_unmasqueraded_sites(network, pair)
    start_server(sites[1])
    wait_until(lambda: send_datagram(sites[0], "fd82::2") == "fd81::2", 10)
    wait_until(lambda: sites[0].send_ping(pair[1].get_locator()), 10)

    upstream = add_home_uplink(network, pair[0])
    run_script(upstream, "ip address add fd81::9 dev lo", "ip route add fd82::/48 via 2001:db8:2::2")
    for _ in range(3):
        send_datagram(upstream, "fd82::2", source="fd81::9")
    assert set(list_sources(sites[1])) == {"fd81::2"}


@pytest.mark.parametrize("bridge", ["br-wan", "mesh-bridge"])
def test_bridged_frames_are_not_filtered(network, bridge):
    gateway, home_router, desktop = (network.add_host() for _ in range(3))
    gateway.run_command(
        f"ip link add {bridge} up type bridge nf_call_iptables 1 nf_call_ip6tables 1 mcast_snooping 0"
    )
    for host in (home_router, desktop):
        network.add_link(gateway, host, "eth")
        gateway.run_command(f"ip link set eth-{host.name} master {bridge}")
    for suffix, host in enumerate((home_router, desktop, gateway), 1):
        device = bridge if host is gateway else f"eth-{gateway.name}"
        host.run_command(f"ip address add 192.168.0.{suffix}/24 dev {device}")
        host.run_command(f"ip address add 2001:db8::{suffix}/64 dev {device} nodad")
    run_script(gateway, "ip route add default via 192.168.0.1", "ip route add default via 2001:db8::1")
    start_mesh([gateway])
    start_announcing(gateway, 'announce = "default"')
    wait_until(lambda: desktop.send_ping("192.168.0.1") and desktop.send_ping("2001:db8::1"), 10)


def test_transit_to_a_fixed_prefix_crosses_an_uplink_that_is_a_mesh_interface(network):
    client, gateway, fixed_gateway, upstream = (network.add_host() for _ in range(4))
    network.add_link(client, gateway)
    switch = network.add_segment([gateway, fixed_gateway, upstream])
    start_mesh([client, gateway, fixed_gateway])
    for address in (SERVER, "2001:db8:2::1"):
        upstream.run_command(f"ip address add {address}/64 dev mesh2-{switch.name} nodad")
    start_server(upstream)
    gateway.run_command(f"ip address add 2001:db8:2::2/64 dev mesh0-{switch.name} nodad")
    gateway.run_command("ip route add default via 2001:db8:2::1")
    servers = {"2001:db8:7::/48": "2001:db8:7::1", "fd12::/48": "fd12::1"}
    uplink = Uplink(fixed_gateway, 1, list(servers), servers.values())
    start_announcing(gateway, 'announce = "::/0"')
    start_announcing(fixed_gateway, f"announce = {list(servers)}")
    wait_until(lambda: send_datagram(client, SERVER) == "2001:db8:2::2")
    for address in servers.values():
        wait_until(lambda: send_datagram(client, address) == uplink.addresses[SERVER], 10)
    assert not send_datagram(client, "2001:db8:2::1")


def test_dhcp_host_route_blocks_no_public_address(network, pair):
    router, gateway = pair
    uplink = Uplink(gateway, 1)
    gateway.run_command(f"ip route add {IPV4_SERVER} via {uplink.ipv4_router} proto dhcp")
    start_announcing(gateway)
    host, _ = add_lan_server(network, router)
    wait_until(lambda: send_datagram(host, IPV4_SERVER), 15)


@pytest.mark.parametrize("role", ["home", "peer_uplink", "gateway"])
def test_host_uses_either_prefix_through_either_of_two_routers(network, role):
    first, gateway, second = nodes = network.add_chain(3)
    host = network.add_host()
    host.run_command("ip link add lan up type bridge mcast_snooping 0")
    run_script(host, "sysctl net.ipv6.conf.lan.accept_ra=0 net.ipv6.conf.lan.accept_redirects=0")
    for suffix, router in enumerate((first, second), 1):
        router.run_command("sysctl net.ipv6.conf.default.accept_dad=0")
        network.add_link(router, host, "lan")
        host.run_command(f"ip link set lan-{router.name} master lan")
        router.run_command(f"ip address add fe80::{suffix}/64 dev lan-{host.name} nodad")
        # Without the setting, each router accepts the other's advertisement like a host.
        router.run_command("sysctl net.ipv6.conf.all.forwarding=0")
        router.run_command(
            f"ip route add default via fe80::{3 - suffix} dev lan-{host.name} proto ra hoplimit 255 pref low"
        )
    start_mesh(nodes)
    for router in (first, second):
        router.reload_daemon(f'lan-interface = "lan-{host.name}"')
    if role == "peer_uplink":
        second.run_command(f"ip route add default via fe80::1 dev lan-{host.name} metric 1")
    exit_router = first if role == "gateway" else gateway
    Uplink(exit_router, 1)
    start_announcing(exit_router, exit_router.config_path.read_text() + '\nannounce = "default"')
    start_server(gateway)
    sources = [get_lan_address(router) for router in (first, second)]
    run_script(host, *(f"ip address add {source}/64 dev lan nodad" for source in sources))
    for next_hop in ("fe80::1", "fe80::2"):
        host.run_command(f"ip route replace default via {next_hop} dev lan metric 1")
        for source in sources:
            for destination in (SERVER, get_stable_address(gateway)):
                wait_until(lambda: send_datagram(host, destination, source=source), 20)
    if role == "gateway":
        host.run_command("ip route replace default via fe80::1 dev lan metric 1")
        wait_until(UdpFlow(host, SERVER, sources[1]).query_source)
        host.run_command(f"ip link set lan-{second.name} down")
        run_script(
            host,
            "ip -6 address flush dev lan scope global",
            "sysctl net.ipv6.conf.lan.accept_ra=2",
            "ip token set ::5 dev lan",
            f"ip address replace {sources[1]}/64 dev lan nodad valid_lft 1800 preferred_lft 1800",
        )

        def is_deprecated():
            return sources[1] in host.run_command("ip -6 address show deprecated").stdout

        wait_until(is_deprecated)
        wait_until(lambda: send_datagram(host, SERVER))
        host.run_command(f"ip link set lan-{second.name} up")
        wait_until(lambda: not is_deprecated())


def test_two_routers_whose_lan_is_their_mesh_link_forward_its_packets(network):
    first = network.add_host()
    second, gateway = network.add_chain(2)
    host = network.add_host()
    host.run_command("ip link add lan up type bridge mcast_snooping 0")
    run_script(host, "sysctl net.ipv6.conf.lan.accept_ra=0 net.ipv6.conf.lan.accept_redirects=0")
    device = f"lan-{host.name}"
    for suffix, router in enumerate((first, second), 1):
        network.add_link(router, host, "lan")
        host.run_command(f"ip link set lan-{router.name} master lan")
        router.run_command(f"ip address add fe80::{suffix}/64 dev {device} nodad")
        router.config_path.write_text(f'interfaces = ["mesh*"]\nlan-interface = "{device}"')
    first.config_path.write_text(f'interfaces = ["lan*"]\nlan-interface = "{device}"')
    for node in (first, second, gateway):
        node.start_daemon()
    # The route shows that `second` knows the prefix of `first` before the LAN becomes its mesh interface.
    wait_until(lambda: "via" in second.run_command("ip -6 route show table 124", check=False).stdout)
    assert second.reload_daemon(f'interfaces = ["mesh*", "lan*"]\nlan-interface = "{device}"') is None
    Uplink(gateway, 1)
    start_announcing(gateway)
    source = get_lan_address(first)
    run_script(host, f"ip address add {source}/64 dev lan nodad", "ip route add default via fe80::1 dev lan")
    wait_until(lambda: send_datagram(host, SERVER, source=source))


@mark_known_issue("the packets that a router hands to another on its LAN are in no connection state")
def test_stateful_firewall_passes_packets_to_the_other_router(network):
    first, server, second = nodes = network.add_chain(3)
    host = network.add_host()
    host.run_command("ip link add lan up type bridge mcast_snooping 0")
    run_script(host, "sysctl net.ipv6.conf.lan.accept_ra=0 net.ipv6.conf.lan.accept_redirects=0")
    device = f"lan-{host.name}"
    for suffix, router in enumerate((first, second), 1):
        network.add_link(router, host, "lan")
        host.run_command(f"ip link set lan-{router.name} master lan")
        router.run_command(f"ip address add fe80::{suffix}/64 dev {device} nodad")
        router.config_path.write_text(f'lan-interface = "{device}"')
    start_mesh(nodes)
    start_server(server)
    source, destination = get_lan_address(second), get_stable_address(server)
    run_script(host, f"ip address add {source}/64 dev lan nodad", "ip route add default via fe80::1 dev lan")
    wait_until(lambda: send_datagram(host, destination, source=source))
    first.add_firewall_rule("forward", f"ct state new,established,related accept; iifname {device} drop")
    with expect_known_issue():
        assert send_datagram(host, destination, 3, source)


def test_flush_of_the_ruleset_neither_opens_the_lan_nor_ends_translations(network, pair):
    router, peer = pair
    uplink = Uplink(router, 1)
    host, _ = add_lan_server(network, router)
    address = get_lan_address(router)
    flows = [UdpFlow(host, server) for server in SERVERS]
    uplink.wait_for_flows(flows)
    wait_until(lambda: peer.send_ping(address))
    router.daemon.send_signal(signal.SIGSTOP)
    router.run_command("nft flush ruleset")
    send_datagram(peer, address)
    uplink.wait_for_flows(flows + [UdpFlow(host, server) for server in SERVERS], 5)
    assert list_sources(host) == []


def test_saved_ruleset_loads_at_boot_and_beside_the_daemon(network, chain):
    router, _, gateway = chain
    Uplink(gateway, 1)
    for bridge in ("br-other", "mesh-bridge"):
        run_script(
            gateway, f"ip link add {bridge} up type bridge", f"ip link add up master {bridge} type veth"
        )
    start_announcing(gateway)
    host, _ = add_lan_server(network, router, 'expose = "2001:db8:7::/64"')
    wait_until(lambda: all(send_datagram(host, server) for server in SERVERS))
    for node in chain:
        ruleset = "flush ruleset\n" + node.run_command("nft list ruleset").stdout
        for target in (network.add_host(), node):
            target.run_command("nft -f -", stdin_text=ruleset)
    wait_until(lambda: all(send_datagram(host, server) for server in SERVERS))


def test_port_forward_reaches_an_exposed_host(network):
    [router] = network.start_chain(1)
    uplink = Uplink(router, 1)
    add_lan_server(network, router, 'expose = "::5"')
    rule = f"type nat hook prerouting priority -100; tcp dport {PORT} dnat to {get_lan_address(router)}"
    router.run_command(["nft", f"table ip6 own {{ chain port {{ {rule}; }}; }}"])
    assert transfer_bytes(uplink.upstream, uplink.addresses[SERVER], timeout_s=10)


def test_only_the_public_addresses_of_other_sites_reach_the_internet(pair, site_uplink):
    client = pair[1]
    for source in ("2001:db8:101:1::5", "2001:db8:700::5"):
        send_forged_datagram(client, source, (SERVER, PORT))
    wait_until(lambda: "2001:db8:700::5" in list_sources(site_uplink.upstream), 10)
    assert "2001:db8:101:1::5" not in list_sources(site_uplink.upstream)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_flush_of_the_ruleset_without_a_daemon_keeps_the_lan_closed(network, pair, signal_number):
    router, peer = pair
    uplink = Uplink(router, 1)
    host, _ = add_lan_server(network, router)
    address, site_address = get_lan_address(router), "2001:db8:7::5"
    for node, device, suffix in ((router, f"lan-{host.name}", 1), (host, f"lan-{router.name}", 5)):
        node.run_command(f"ip address add 2001:db8:7::{suffix}/64 dev {device} nodad")
    uplink.upstream.run_command(f"ip route add 192.168.1.0/24 via {uplink.addresses[IPV4_SERVER]}")
    uplink.upstream.run_command(f"ip route add fc00::/8 via {uplink.addresses[SERVER]}")
    neighbor = peer.get_report("neighbors")[0]["address"]
    peer.run_command(f"ip route add {site_address} via {neighbor} dev mesh-{router.name}")
    wait_until(lambda: send_datagram(host, IPV4_SERVER) and peer.send_ping(address))
    for command in ("ip -4 rule flush protocol 120", "ip -6 rule flush protocol 120"):
        router.run_command(command)
        wait_until(lambda: "wan1 lookup 130" in router.run_command(command.split("flush")[0]).stdout)
    router.stop_daemon(signal_number)
    assert send_datagram(host, IPV4_SERVER, 5)
    router.run_command("nft flush ruleset")
    paths = [(peer, address), (peer, site_address), (uplink.upstream, LAN_HOST), (uplink.upstream, address)]
    for sender, destination in paths:
        send_datagram(sender, destination, 0.2)
    assert list_sources(host) == []
    # Without the routes, the same packets arrive.
    run_script(router, *(f"ip -{version} route flush table all proto 120" for version in (4, 6)))
    for count, (sender, destination) in enumerate(paths[1:], 1):
        send_datagram(sender, destination, 0.1)
        wait_until(lambda: len(list_sources(host)) == count, 5)


@mark_known_issue(
    "without a daemon, a flush of the ruleset leaves packets with another mark or rule unfiltered"
)
@pytest.mark.parametrize("trigger", ["mark", "rule"])
def test_flush_without_a_daemon_keeps_the_lan_closed_beside_policy_routing(network, pair, trigger):
    router, peer = pair
    host, _ = add_lan_server(network, router)
    address = get_lan_address(router)
    rule = f'iifname "vento-stable" udp dport {PORT} meta mark set 7'
    if trigger == "mark":
        router.add_firewall_rule("prerouting", rule)
    else:
        router.run_command("ip -6 rule add priority 100 iif vento-stable lookup main")
    wait_until(lambda: peer.send_ping(address))
    router.stop_daemon()
    send_datagram(peer, address, 0.2)
    assert list_sources(host) == []
    router.run_command("nft flush ruleset")
    if trigger == "mark":
        router.add_firewall_rule("prerouting", rule)
    send_datagram(peer, address, 2)
    with expect_known_issue():
        assert list_sources(host) == []


def test_refused_closing_route_blocks_no_other_change(network, pair):
    client, gateway = pair
    uplink = Uplink(gateway, 1)
    client_host, _ = add_lan_server(network, client)
    host, setting = add_lan(network, gateway)
    # The kernel refuses IPv6 routes through a link with an MTU below 1,280.
    gateway.run_command(f"ip link set lan-{host.name} mtu 1200")
    start_announcing(gateway, setting + 'announce = "default"')
    uplink.wait_for_flows([UdpFlow(sender, IPV4_SERVER) for sender in (host, client_host)])
    assert "lookup 130" in gateway.run_command("ip -4 rule").stdout
    gateway.run_command(f"ip link set lan-{host.name} mtu 1500")
    wait_until(lambda: "table 130" in gateway.run_command("ip -6 route show table all").stdout)


def test_closing_routes_are_omitted_without_policy_routing(network):
    router, _ = hosts = network.add_chain(2)
    # A kernel without CONFIG_IP_MULTIPLE_TABLES lists no IPv4 rule, and puts every route into the main table.
    run_script(router, *(f"ip -4 rule delete priority {priority}" for priority in (0, 32766, 32767)))
    start_mesh(hosts)
    assert router.reload_daemon('announce = "default"') is None
    wait_until(lambda: "table 129" in router.run_command("ip -6 route show table all").stdout)
    assert "table 129" not in router.run_command("ip -4 route show table all").stdout


def test_firewall_mark_disturbs_no_reverse_path_filter_or_other_mark(network, pair):
    router, gateway = pair
    uplink = Uplink(gateway, 1)
    hosts = [add_lan_server(network, node)[0] for node in pair]
    start_announcing(gateway, gateway.config_path.read_text() + 'announce = "default"')
    for node in pair:
        node.run_command("sysctl net.ipv4.conf.all.rp_filter=1")
        node.add_firewall_rule("forward", 'iifname "lan*" fib saddr . iif oif missing drop')
        for hook in ("forward", "input"):
            node.add_firewall_rule(hook, "meta mark != { 0, 7 } drop")
    uplink.wait_for_flows([UdpFlow(host, server) for host in hosts for server in SERVERS])
    other_uplink = Uplink(gateway, 2)
    gateway.add_firewall_rule("prerouting", 'iifname "vento-stable" udp dport 7000 meta mark set 7')
    gateway.run_command("ip -6 route add default via fe80::1 dev wan2 table 7")
    gateway.run_command("ip -6 rule add fwmark 7 lookup 7")
    other_uplink.wait_for_flows([UdpFlow(hosts[0], SERVER)])


def test_restart_keeps_the_ipv4_forwarding_that_the_operator_has_enabled_by_default(network):
    router, _ = hosts = network.add_chain(2)
    router.run_command("sysctl net.ipv4.conf.all.forwarding=0 net.ipv4.conf.default.forwarding=1")
    upstream = add_home_uplink(network, router)
    host, _ = add_lan(network, router)
    upstream.run_command(f"ip route add 192.168.1.0/24 via {IPV4_UPLINK_ADDRESS}")
    start_mesh(hosts)
    wait_until(lambda: send_datagram(host, IPV4_SERVER))
    router.stop_daemon()
    router.start_daemon()
    time.sleep(4)
    assert send_datagram(host, IPV4_SERVER)
