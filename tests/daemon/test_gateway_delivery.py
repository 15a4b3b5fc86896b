"""A gateway announces a prefix exactly while it delivers it, and running flows follow each change."""

import shutil
import signal
import time
from contextlib import suppress
from functools import partial
from ipaddress import ip_address

import pytest
from daemon_network import EQUAL_COST_FLAGS, start_mesh, wait_until, wait_until_settled
from edge_network import (
    IPV4_SERVER,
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
    CHECKED_GATEWAY,
    SERVERS,
    UdpFlow,
    Uplink,
    get_states,
    open_socket,
    repeat_in_background,
    start_announcing,
)
from known_issues import expect_known_issue, mark_known_issue
from test_daemon_mtu import set_link_mtu
from test_daemon_sessions import finish_downloads, start_downloads

FIXED_PREFIX = "2001:db8:9::/48"
FIXED_GATEWAY = f'announce = "{FIXED_PREFIX}"\nhealth-check = "{SERVER}"\n'
RECOVERY_TIMEOUT_S = 10


def add_home(network, router):
    host, setting = add_lan(network, router)
    assert router.reload_daemon(setting) is None
    wait_until(
        lambda: host.query_ip("address show scope global -tentative")
        and host.send_ping(get_stable_address(router))
    )
    return host


def test_lan_flows_follow_the_own_uplink_and_the_mesh(network, pair):
    router, gateway = pair
    own_uplink, gateway_uplink = Uplink(router, 1), Uplink(gateway, 2)
    start_announcing(gateway)
    host = add_home(network, router)
    flows = [
        *(UdpFlow(host, server) for server in SERVERS),
        UdpFlow(router, SERVER, get_stable_address(router)),
    ]
    own_uplink.wait_for_flows(flows)
    own_uplink.change_routes("delete")
    gateway_uplink.wait_for_flows(flows)
    own_uplink.change_routes("add")
    own_uplink.wait_for_flows(flows, RECOVERY_TIMEOUT_S)


def test_flows_that_precede_the_masquerading_get_it(network):
    [router] = network.start_chain(1)
    host = add_home(network, router)
    router.daemon.send_signal(signal.SIGSTOP)
    uplink = Uplink(router, 1)
    flows = [UdpFlow(host, server) for server in SERVERS]
    assert [flow.query_source() for flow in flows] == [None, None]
    router.daemon.send_signal(signal.SIGCONT)
    uplink.wait_for_flows(flows, RECOVERY_TIMEOUT_S)


@pytest.mark.parametrize("is_source_specific", [False, True])
def test_flow_follows_a_prefix_change(pair, is_source_specific):
    client, gateway = pair
    uplink = Uplink(gateway, 1, ["::/0 from 2001:db8:101::/64" if is_source_specific else "::/0"])
    start_announcing(gateway, 'announce = "::/0"')
    flow = UdpFlow(client, SERVER)
    uplink.wait_for_flows([flow])
    run_script(
        uplink.upstream,
        "ip address add 2001:db8:201::1/64 dev wan1 nodad",
        "ip address delete 2001:db8:101::1/64 dev wan1",
    )
    gateway.run_command("ip address add 2001:db8:201::2/64 dev wan1 nodad")
    if is_source_specific:
        gateway.run_command("ip route add ::/0 from 2001:db8:201::/64 via fe80::1 dev wan1")
    gateway.run_command("ip address change 2001:db8:101::2/64 dev wan1 preferred_lft 0")
    wait_until(lambda: flow.query_source() == "2001:db8:201::2", RECOVERY_TIMEOUT_S)


@pytest.mark.parametrize("route", [FIXED_PREFIX, "::/0"])
def test_flow_passes_a_withdrawn_gateway_and_returns_to_it(chain, route):
    client, near, far = chain
    near_uplink, far_uplink = Uplink(near, 1, [route]), Uplink(far, 2, [route])
    for gateway in (near, far):
        start_announcing(gateway, FIXED_GATEWAY)
    flows = [UdpFlow(client, SERVER)]
    near_uplink.wait_for_flows(flows)
    near_uplink.upstream.add_firewall_rule("input", "drop")
    far_uplink.wait_for_flows(flows, RECOVERY_TIMEOUT_S)
    near.run_command("ip -6 rule flush protocol 120")
    far_uplink.wait_for_flows(flows, RECOVERY_TIMEOUT_S)
    near_uplink.upstream.run_command("nft flush ruleset")
    near_uplink.wait_for_flows(flows, RECOVERY_TIMEOUT_S)


@pytest.mark.parametrize("other_prefix", ["::/0", "2001:db8::/32"])
def test_fixed_prefix_behind_a_default_route_is_delivered_beside_a_shorter_one(chain, other_prefix):
    gateway, client, other_gateway = chain
    uplink = Uplink(gateway, 1)
    Uplink(other_gateway, 2)
    start_announcing(other_gateway, f'announce = "{other_prefix}"')
    wait_until(lambda: gateway.query_ip(f"route show {other_prefix} proto 118"))
    start_announcing(gateway, FIXED_GATEWAY)
    uplink.wait_for_flows([UdpFlow(client, SERVER)], RECOVERY_TIMEOUT_S)


@pytest.mark.parametrize("other_prefix", ["::/0", "2001:db8::/32"])
def test_unique_local_site_reaches_a_fixed_prefix_behind_a_default_route(network, chain, other_prefix):
    gateway, router, other_gateway = chain
    Uplink(gateway, 1).upstream.run_command("ip route add fd82::/48 via fe80::2 dev wan1")
    Uplink(other_gateway, 2, servers=())
    start_announcing(other_gateway, f'announce = "{other_prefix}"')
    wait_until(lambda: gateway.query_ip(f"route show {other_prefix} proto 118"))
    start_announcing(gateway, FIXED_GATEWAY)
    site = network.add_host()
    network.add_link(router, site, "dmz")
    router.run_command(f"ip address add fd82::1/48 dev dmz-{site.name} nodad")
    run_script(
        site, f"ip address add fd82::2/48 dev dmz-{router.name} nodad", "ip route add default via fd82::1"
    )
    start_announcing(router, 'announce = "fd82::/48"\nno-masquerade = true')
    wait_until(lambda: gateway.query_ip("route show fd82::/48 proto 118"))
    wait_until(lambda: site.send_ping(SERVER))


def test_learned_prefix_around_the_locators_does_not_capture_them(network):
    client, relay, peer = nodes = network.start_chain(3)
    Uplink(relay, 1)
    uplink = Uplink(peer, 2, ["fd00::/8"], ["fd12::1"])
    start_announcing(peer, 'announce = "fd00::/8"')
    wait_until(lambda: send_datagram(client, "fd12::1") == uplink.addresses[SERVER])
    wait_until_settled(nodes)


@pytest.mark.parametrize("prefix", ["::/0", FIXED_PREFIX])
def test_gateway_without_a_stable_address_serves_clients_that_have_one(network, chain, prefix):
    router, relay, gateway = chain
    uplink = Uplink(gateway, 1)
    start_announcing(gateway, f'announce = "{prefix}"\nno-stable-address = true')
    clients = [add_home(network, router), router, relay]
    uplink.wait_for_flows([UdpFlow(client, SERVER) for client in clients], RECOVERY_TIMEOUT_S)
    assert all(transfer_bytes(client, SERVER, 100_000, 10) for client in clients)


def test_gateway_without_a_stable_address_serves_all_its_prefixes(network, chain):
    router, _, gateway = chain
    uplink = Uplink(gateway, 1)
    # The prefix of SERVER is the last in sorted order.
    prefixes = [f"2001:db8:0:{index:x}::/64" for index in range(255)] + [FIXED_PREFIX]
    start_announcing(gateway, f"announce = {prefixes}\nno-stable-address = true")
    uplink.wait_for_flows([UdpFlow(add_home(network, router), SERVER)], RECOVERY_TIMEOUT_S)


@pytest.mark.parametrize("addresses", [[SERVER, "fd12::1"], ["fd12::1"]])
def test_each_prefix_has_its_own_health_check(network, addresses):
    [gateway] = network.start_chain(1)
    uplinks = {"fd12::/48": Uplink(gateway, 2, ["fd12::/48"], ["fd12::1"]), "::/0": Uplink(gateway, 1)}
    start_announcing(gateway, f"announce = {list(uplinks)}\nhealth-check = {addresses}")
    for prefix, uplink in list(uplinks.items())[: len(addresses)]:
        uplink.upstream.add_firewall_rule("input", "drop")
        wait_until(lambda: get_states(gateway) == dict.fromkeys(uplinks, "announced") | {prefix: "no_reply"})
        uplink.upstream.run_command("nft flush ruleset")


@pytest.mark.parametrize("skips_route", [0, 1])
def test_backup_uplink_counts_only_if_the_kernel_uses_it(network, pair, skips_route):
    router, gateway = pair
    for version in ("ipv4", "ipv6"):
        gateway.run_command(f"sysctl net.{version}.conf.default.ignore_routes_with_linkdown={skips_route}")
    primary, backup = Uplink(gateway, 1), Uplink(gateway, 2)
    start_announcing(gateway)
    host = add_home(network, router)
    flows = [UdpFlow(host, server) for server in SERVERS]
    primary.wait_for_flows(flows)
    primary.upstream.run_command("ip link set wan1 down")
    if skips_route:
        backup.wait_for_flows(flows)
    expected_states = {"announced" if skips_route else "no_route"}
    wait_until(lambda: set(get_states(gateway).values()) == expected_states, RECOVERY_TIMEOUT_S)


def test_health_check_follows_the_routes_of_a_vpn(network):
    [gateway] = network.start_chain(1)
    Uplink(gateway, 1)
    vpn = Uplink(gateway, 2, ["::/1", "8000::/1", "0.0.0.0/1", "128.0.0.0/1"])
    start_announcing(gateway)
    vpn.upstream.add_firewall_rule("input", "drop")
    wait_until(lambda: set(get_states(gateway).values()) == {"no_reply"}, RECOVERY_TIMEOUT_S)


def test_ipv4_is_withdrawn_with_the_route_of_its_ipv6_health_check(network):
    [gateway] = network.start_chain(1)
    uplink = Uplink(gateway, 1)
    start_announcing(gateway, f'announce = "default"\nhealth-check = "{SERVER}"')
    uplink.upstream.add_firewall_rule("input", "drop")
    gateway.run_command("ip -6 route delete default")
    wait_until(
        lambda: get_states(gateway) == {"::/0": "no_route", "0.0.0.0/0": "no_reply"}, RECOVERY_TIMEOUT_S
    )


def test_fixed_prefix_is_masqueraded_while_the_default_uplink_has_no_address(pair):
    client, gateway = pair
    Uplink(gateway, 1)
    site = Uplink(gateway, 2, []).upstream
    site.run_command("ip address add fd12::1/64 dev wan2 nodad")
    run_script(
        gateway,
        *(f"ip -6 address flush dev wan{index} scope global" for index in (1, 2)),
        "ip address add fd12::2/64 dev wan2 nodad",
    )
    gateway.reload_daemon('announce = ["::/0", "fd12::/64"]')
    wait_until(lambda: get_states(gateway) == {"::/0": "no_address", "fd12::/64": "announced"})
    wait_until(lambda: send_datagram(client, "fd12::1") == "fd12::2", RECOVERY_TIMEOUT_S)


@pytest.mark.parametrize("prefixes", [["::/1", "8000::/1"], ["2000::/3"]])
def test_transit_traffic_ignores_the_vpn_of_a_relay(network, prefixes):
    client, relay, gateway = network.start_chain(3, "--no-stable-address")
    Uplink(relay, 1, prefixes)
    uplink = Uplink(gateway, 2)
    start_announcing(gateway, 'announce = "::/0"')
    uplink.wait_for_flows([UdpFlow(client, SERVER)], RECOVERY_TIMEOUT_S)


@pytest.mark.parametrize("forwards_echo", [True, False])
def test_restart_of_the_gateway_keeps_a_one_way_flow(network, forwards_echo):
    near, client, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    near_uplink, far_uplink = Uplink(near, 1), Uplink(far, 2)
    if not forwards_echo:
        near.add_firewall_rule("forward", "icmpv6 type echo-request drop")
    start_announcing(near)
    flow = UdpFlow(client, SERVER)
    wait_until(lambda: flow.query_source() and client.get_report("status")["ipv6_gateway"])
    start_announcing(far)
    near_uplink.upstream.add_firewall_rule("output", "udp sport 7000 drop")
    with repeat_in_background(lambda: flow.query_source(0.01)):
        time.sleep(1)
        near.stop_daemon()
        time.sleep(2.5)
        near.start_daemon(*EQUAL_COST_FLAGS)
        time.sleep(2)
    assert list_sources(far_uplink.upstream) == []


@pytest.mark.parametrize("trigger", ["ipv6_disabled", "nexthop_flush"])
def test_restart_of_a_gateway_without_a_health_check_keeps_a_one_way_flow(network, trigger):
    near, client, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    near_uplink, far_uplink = Uplink(near, 1), Uplink(far, 2)
    if trigger == "ipv6_disabled":
        near.run_command("sysctl net.ipv6.conf.wan1.disable_ipv6=1")
    start_announcing(near, 'announce = "0.0.0.0/0"')
    flow = UdpFlow(add_home(network, client), IPV4_SERVER)
    near_uplink.wait_for_flows([flow])
    start_announcing(far, 'announce = "0.0.0.0/0"')
    near_uplink.upstream.add_firewall_rule("output", "udp sport 7000 drop")
    with repeat_in_background(lambda: flow.query_source(0.01)):
        time.sleep(1)
        if trigger == "nexthop_flush":
            near.run_command("ip nexthop flush")
            wait_until(lambda: near.run_command("ip nexthop").stdout, RECOVERY_TIMEOUT_S)
        near.stop_daemon()
        time.sleep(2.5)
        near.start_daemon(*EQUAL_COST_FLAGS)
        time.sleep(1)
    assert list_sources(far_uplink.upstream) == []


def start_colliding_gateways(network):
    """Returns a chain of four nodes whose ends choose the same destination for their first offers."""
    near, _, _, far = hosts = network.add_chain(4)

    def draw_offer_destination(gateway):
        (gateway.state_directory / "state").unlink(missing_ok=True)
        gateway.start_daemon()
        address = wait_until(lambda: get_stable_address(gateway))
        gateway.stop_daemon()
        return ip_address(address).packed[7] % 32

    # The first destination of an offer is the gateway's ID modulo 32.
    states = {}
    while (destination := draw_offer_destination(near)) not in states:
        states[destination] = (near.state_directory / "state").read_bytes()
    (far.state_directory / "state").write_bytes(states[destination])
    start_mesh(hosts, *EQUAL_COST_FLAGS)
    return hosts


def announce_together(gateways, relay):
    relay.daemon.send_signal(signal.SIGSTOP)
    for gateway in gateways:
        start_announcing(gateway)
    relay.daemon.send_signal(signal.SIGCONT)


def test_gateways_that_offer_the_same_destination_are_both_known(network):
    near, client, relay, far = start_colliding_gateways(network)
    near_uplink, far_uplink = Uplink(near, 1), Uplink(far, 2)
    announce_together([near, far], relay)
    flow = UdpFlow(client, SERVER)
    wait_until(lambda: flow.query_source() and client.get_report("status")["ipv6_gateway"])
    near_uplink.wait_for_flows([flow])
    near.add_firewall_rule("prerouting", 'iifname "mesh*" udp dport 26903 drop')
    far_uplink.wait_for_flows([flow], 20)


@mark_known_issue("two offers with one destination hide each other until one of them moves")
def test_client_probes_both_gateways_that_start_together(network):
    near, client, relay, far = start_colliding_gateways(network)
    Uplink(near, 1)
    Uplink(far, 2)
    far.add_firewall_rule("input", f"ip6 saddr {get_stable_address(client)} udp dport 26904 counter")
    flow = UdpFlow(client, SERVER)

    def has_probed_far_gateway():
        flow.query_source(0.05)
        return "packets 0 " not in far.run_command("nft list table inet test").stdout

    # A client probes the next gateway with its first packets. No offer moves in its first 2 s.
    deadline = time.monotonic() + 2
    announce_together([near, far], relay)
    wait_until(has_probed_far_gateway)
    with expect_known_issue():
        assert time.monotonic() < deadline


@pytest.mark.parametrize(
    "health_check, fault",
    [(SERVERS, "silence"), ([SERVER], "silence"), ([], "carrier"), (["2001:db8:101::1"], "carrier")],
    ids=["both_checks", "ipv6_check", "no_check", "check_in_the_site"],
)
def test_gateway_without_a_daemon_keeps_its_clients_exactly_while_it_delivers(network, health_check, fault):
    near, client, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    near_uplink, far_uplink = Uplink(near, 1), Uplink(far, 2)
    start_announcing(near, f'announce = "default"\nhealth-check = {health_check}')
    host = add_home(network, client)
    flows = [UdpFlow(host, server) for server in SERVERS]
    near_uplink.wait_for_flows(flows)
    start_announcing(far)
    near_uplink.upstream.add_firewall_rule("output", "udp sport 7000 drop")
    with repeat_in_background(lambda: [flow.query_source(0.01) for flow in flows]):
        time.sleep(1)
        near.stop_daemon(signal.SIGKILL)
        time.sleep(2.5)
        assert list_sources(far_uplink.upstream) == []
        if fault == "silence":
            near_uplink.upstream.add_firewall_rule("input", "drop")
        else:
            near_uplink.upstream.run_command(f"ip link set {near_uplink.device} down")
        wait_until(lambda: set(list_sources(far_uplink.upstream)) == set(far_uplink.addresses.values()), 5)


@mark_known_issue("without an echo address, a gateway's kernel answers for its lost uplink")
def test_gateway_without_an_echo_address_is_left_with_its_uplink(network):
    near, client, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    near_uplink, far_uplink = Uplink(near, 1), Uplink(far, 2)
    rule = f"iifname vento-stable ip6 daddr != {get_stable_address(near)} icmpv6 type echo-request drop"
    near.add_firewall_rule("input", rule)
    start_announcing(near, 'announce = "default"')
    flow = UdpFlow(client, SERVER)
    wait_until(lambda: flow.query_source() and client.get_report("status")["ipv6_gateway"])
    start_announcing(far)
    with repeat_in_background(lambda: flow.query_source(0.01)):
        time.sleep(1)
        near.stop_daemon(signal.SIGKILL)
        near_uplink.upstream.run_command(f"ip link set {near_uplink.device} down")
        with expect_known_issue():
            wait_until(lambda: list_sources(far_uplink.upstream), 5)


def test_other_path_to_the_health_check_host_hides_no_failure(network):
    near, client, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    other_server = "2001:db8:a::1"
    near_uplink, far_uplink = (
        Uplink(node, index, servers=[*SERVERS, other_server]) for index, node in ((1, near), (2, far))
    )
    start_announcing(near)
    flow = UdpFlow(client, other_server)
    wait_until(lambda: flow.query_source() and client.get_report("status")["ipv6_gateway"])
    start_announcing(far, f'announce = ["default", "{FIXED_PREFIX}"]')
    far_uplink.wait_for_flows([UdpFlow(client, SERVER)])
    assert flow.query_source(2) == near_uplink.addresses[SERVER]
    near.add_firewall_rule("prerouting", "drop")
    near.stop_daemon(signal.SIGKILL)
    wait_until(lambda: flow.query_source() == far_uplink.addresses[SERVER], 6)


def test_small_packets_need_no_daemon_on_a_path_with_the_minimum_mtu(network):
    gateway, router = hosts = network.add_chain(2)
    set_link_mtu(gateway, router, 1280)
    start_mesh(hosts, *EQUAL_COST_FLAGS)
    uplink = Uplink(gateway, 1)
    start_announcing(gateway)
    host = add_home(network, router)
    flows = [UdpFlow(sender, SERVER) for sender in (host, router)]
    uplink.wait_for_flows(flows)
    wait_until(lambda: flows[0].query_source() and router.get_report("status")["ipv6_gateway"])
    assert transfer_bytes(host, SERVER, 100_000, 10)
    address = get_stable_address(gateway)
    # A daemon installs the rules within 2.5 s of the route.
    time.sleep(3)
    for node in hosts:
        node.daemon.send_signal(signal.SIGSTOP)
    uplink.wait_for_flows(flows, 3)
    assert router.send_ping(f"-s 1176 {address}")


def test_restored_mark_does_not_send_large_packets_past_the_fragmenter(network):
    client, relay, router = hosts = network.add_chain(3)
    set_link_mtu(client, relay, 1280)
    start_mesh(hosts, *EQUAL_COST_FLAGS)
    host, setting = add_lan(network, router)
    assert router.reload_daemon(setting + 'expose = "::5"') is None
    for hook, kind in (("prerouting", "filter"), ("output", "route")):
        chain = f"chain restore_{hook} {{ type {kind} hook {hook} priority mangle; meta mark set ct mark; }}"
        router.run_command(["nft", f"table inet own {{ {chain}; }}"])
    addresses = [get_stable_address(router), get_lan_address(router)]
    for server, address in zip((router, host), addresses, strict=True):
        start_server(server)
        wait_until(partial(transfer_bytes, client, address))
    transfer_bytes(client, addresses[0], 100_000, 5)
    wait_until(lambda: "vento_small" in router.run_command("nft list tables").stdout)
    assert [transfer_bytes(client, address, 100_000, 10) for address in addresses] == [True, True]


def test_restored_mark_does_not_send_packets_for_an_announced_prefix_to_the_gateway(network):
    gateway, router, peer = hosts = network.add_chain(3)
    set_link_mtu(gateway, router, 1280)
    start_mesh(hosts, *EQUAL_COST_FLAGS)
    Uplink(gateway, 1)
    start_announcing(gateway)
    host, setting = add_lan(network, router)
    server, address = network.add_host(), "2001:db8:700::5"
    network.add_link(router, server, "dmz")
    router.run_command(f"ip address add 2001:db8:700::1/64 dev dmz-{server.name} nodad")
    run_script(
        server,
        f"ip address add {address}/64 dev dmz-{router.name} nodad",
        "ip route add default via 2001:db8:700::1",
    )
    start_announcing(router, setting + 'announce = "2001:db8:700::/64"')

    def has_fragmented_session():
        host.send_ping(f"-s 1232 {SERVER}")
        return "2000::/3" in router.run_command("ip -6 route show table 128", check=False).stdout

    wait_until(has_fragmented_session)
    wait_until(lambda: peer.send_ping(address))
    chain = "chain restore { type filter hook prerouting priority mangle; meta mark set ct mark; }"
    router.run_command(["nft", f"table inet own {{ {chain}; }}"])
    # The connection has its mark from the second packet on.
    result = peer.run_command(f"ping -c 5 -i 0.2 -w 3 {address}", check=False)
    assert result.returncode == 0


def test_small_packet_rules_keep_the_marks_of_packets_outside_the_tunnel(network):
    peer, router = hosts = network.add_chain(2)
    set_link_mtu(peer, router, 1280)
    start_mesh(hosts, *EQUAL_COST_FLAGS)
    host, setting = add_lan(network, router)
    assert router.reload_daemon(setting) is None
    add_home_uplink(network, router)
    start_server(peer)
    address = get_stable_address(peer)
    wait_until(lambda: transfer_bytes(router, address))
    transfer_bytes(router, address, 100_000, 5)
    wait_until(lambda: "vento_small" in router.run_command("nft list tables").stdout)
    wait_until(lambda: send_datagram(host, SERVER))
    mark = 0x6D6F6C65  # The mark of a VPN client. It has bit 27.
    for hook in ("prerouting", "output"):
        for name, priority, action in (
            ("set", -1, f"meta mark set {mark}"),
            ("check", 1, f"meta mark != {mark} drop"),
        ):
            chain = f"type filter hook {hook} priority {priority}; meta l4proto udp {action};"
            router.run_command(["nft", f"table inet own {{ chain {name}_{hook} {{ {chain} }}; }}"])
    for sender, server in ((router, SERVER), (router, IPV4_SERVER), (host, SERVER)):
        assert send_datagram(sender, server, 5)


def test_gateway_announces_a_route_that_has_only_a_next_hop_object(network):
    [gateway] = network.start_chain(1)
    device = f"wan-{add_home_uplink(network, gateway).name}"
    run_script(
        gateway,
        f"ip nexthop add id 1 via 203.0.113.1 dev {device}",
        "ip route replace default nhid 1",
    )
    start_announcing(gateway, 'announce = "default"')
    wait_until(lambda: gateway.get_report("status")["ipv4_announcement"] == "announced")
    gateway.stop_daemon()
    gateway.run_command("sysctl net.ipv4.nexthop_compat_mode=0")
    gateway.start_daemon()
    wait_until(lambda: gateway.get_report("status")["ipv4_announcement"] in ("announced", "no_route"))
    wait_until(lambda: gateway.get_report("status")["ipv4_announcement"] == "announced", 5)


@pytest.mark.parametrize("is_group", [False, True])
def test_gateway_follows_the_next_hop_objects_of_its_default_routes(network, pair, is_group):
    gateway, router = pair
    upstream = add_home_uplink(network, gateway)
    device = f"wan-{upstream.name}"
    host = add_home(network, router)

    def wait_for_state(state):
        wait_until(lambda: set(get_states(gateway).values()) == {state})

    def wait_for_replies():
        wait_until(lambda: send_datagram(host, SERVER) and send_datagram(host, IPV4_SERVER))

    start_announcing(gateway, 'announce = "default"')
    run_script(
        gateway, "sysctl net.ipv4.nexthop_compat_mode=0", "ip route del default", "ip -6 route del default"
    )
    wait_for_state("no_route")
    for version, index, address in (("-4", 4, "203.0.113.1"), ("-6", 6, "fe80::1")):
        run_script(
            gateway,
            f"ip nexthop add id {index} via {address} dev {device}",
            f"ip nexthop add id 1{index} group {index}",
            f"ip {version} route add default nhid {index + 10 * is_group}",
        )
    wait_for_state("announced")
    wait_for_replies()

    # The firewall admits only the routers of the default routes.
    for index, address in ((4, "203.0.113.7"), (6, "fe80::7")):
        upstream.run_command(f"ip address add {address} dev wan-{gateway.name}" + " nodad" * (index == 6))
        gateway.run_command(f"ip nexthop replace id {index} via {address} dev {device}")
    wait_for_replies()
    run_script(gateway, "ip nexthop del id 4", "ip nexthop del id 6")
    wait_for_state("no_route")


def test_small_transit_packets_ignore_the_fragmented_session_of_a_relay(network):
    client, relay, hop, far = hosts = network.add_chain(4)
    near = network.add_host()
    network.add_link(relay, near)
    set_link_mtu(relay, hop, 1280)
    start_mesh([*hosts, near], *EQUAL_COST_FLAGS)
    assert client.reload_daemon("no-stable-address = true") is None
    near_uplink, far_uplink = Uplink(near, 1), Uplink(far, 2)
    start_announcing(far)
    far_uplink.wait_for_flows([UdpFlow(relay, SERVER)])
    wait_until(
        lambda: transfer_bytes(relay, SERVER, 10_000, 5) and relay.get_report("status")["ipv6_gateway"]
    )
    wait_until(lambda: "2000::/3" in relay.run_command("ip -6 route show table 128", check=False).stdout)
    wait_until(lambda: "vento_small" in relay.run_command("nft list tables").stdout)
    start_announcing(near)
    wait_until(lambda: send_datagram(client, SERVER, size=1200) == near_uplink.addresses[SERVER])
    assert send_datagram(client, SERVER, 2) == near_uplink.addresses[SERVER]
    assert send_datagram(relay, SERVER, 2) == far_uplink.addresses[SERVER]


def test_restarted_gateway_keeps_announcing_until_its_first_probes_time_out(network):
    [gateway] = network.start_chain(1)
    uplink = Uplink(gateway, 1)
    start_announcing(gateway)
    gateway.stop_daemon()
    event_count = len(gateway.get_events("gateway"))
    uplink.upstream.add_firewall_rule("input", "drop")
    gateway.start_daemon()
    wait_until(lambda: set(get_states(gateway).values()) == {"no_reply"})
    assert gateway.get_events("gateway")[event_count:][:2] == ["::/0 announced", "0.0.0.0/0 announced"]


def test_traffic_through_another_gateway_does_not_hide_a_failure(network):
    near, client, _, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    near_uplink, far_uplink = Uplink(near, 1), Uplink(far, 2)
    far_uplink.upstream.run_command(f"ip route add fc00::/7 via {far_uplink.addresses[SERVER]}")
    start_announcing(near)
    flow = UdpFlow(client, SERVER)
    wait_until(lambda: flow.query_source() and client.get_report("status")["ipv6_gateway"])
    start_announcing(far, 'announce = "::/0"\nno-masquerade = true')
    address = get_stable_address(client)
    stream = UdpFlow(far_uplink.upstream, address)
    with repeat_in_background(lambda: stream.query_source(0.01)):
        wait_until(lambda: far_uplink.upstream.send_ping(get_stable_address(far)) and far.send_ping(address))
        near_uplink.wait_for_flows([flow])
        near.add_firewall_rule("prerouting", "drop")
        near.stop_daemon(signal.SIGKILL)
        wait_until(lambda: flow.query_source() == address, RECOVERY_TIMEOUT_S)


def test_home_with_the_lan_address_of_its_gateway_gets_mtu_errors(network, pair):
    router, gateway = pair
    _, setting = add_lan(network, gateway)
    uplink = Uplink(gateway, 1)
    gateway.run_command("ip link set wan1 mtu 1400")
    start_announcing(gateway, f'{setting}announce = "default"')
    host = add_home(network, router)
    uplink.wait_for_flows([UdpFlow(host, IPV4_SERVER)])
    wait_until(lambda: send_datagram(host, IPV4_SERVER, size=1400), RECOVERY_TIMEOUT_S)


def test_ipv4_routes_follow_the_path_mtu_without_session_messages(network):
    router, first_relay, second_relay, gateway = nodes = network.add_chain(4)
    for node, peer in ((first_relay, second_relay), (second_relay, first_relay)):
        node.run_command(f"ip link set mesh-{peer.name} mtu 1400")
    start_mesh(nodes, *EQUAL_COST_FLAGS)
    uplink = Uplink(gateway, 1)
    start_announcing(gateway)
    host = add_home(network, router)
    uplink.wait_for_flows([UdpFlow(host, IPV4_SERVER)])
    router.add_firewall_rule("output", "udp dport 26904 drop")
    wait_until(lambda: host.send_ping(f"-s 1350 {IPV4_SERVER}"), RECOVERY_TIMEOUT_S)


@pytest.mark.parametrize("setting", ["accept-gateways", "accept-prefixes"])
def test_accept_list_of_a_relay_does_not_restrict_the_home_behind_it(network, setting):
    router, relay, near, far = network.start_chain(4, *EQUAL_COST_FLAGS)
    value = get_stable_address(near) if setting == "accept-gateways" else "2001:db8:8::/48"
    assert relay.reload_daemon(f'{setting} = "{value}"') is None
    near_uplink, far_uplink = Uplink(near, 1), Uplink(far, 2)
    start_announcing(near)
    host = add_home(network, router)
    flows = [UdpFlow(host, server) for server in SERVERS]
    near_uplink.wait_for_flows(flows)
    start_announcing(far)
    near_uplink.upstream.run_command("ip link set wan1 down")
    far_uplink.wait_for_flows(flows)
    assert UdpFlow(relay, SERVER).query_source(1) is None


def test_gateway_that_replaced_a_cloned_key_keeps_its_leases_in_a_restart(network):
    router, relay, gateway = nodes = network.add_chain(3)
    start_mesh([router, relay])
    shutil.copy(relay.state_directory / "state", gateway.state_directory)
    gateway.start_daemon()
    wait_until(lambda: get_stable_address(gateway) not in (None, get_stable_address(relay)), 60)
    wait_until_settled(nodes)
    Uplink(gateway, 1)
    start_announcing(gateway)
    add_home(network, router)
    lease = wait_until(lambda: router.get_report("status")["ipv4_address"])
    gateway.stop_daemon()
    gateway.start_daemon()
    wait_until(lambda: gateway.get_report("status")["ipv4_lease_count"])
    time.sleep(1)
    assert router.get_report("status")["ipv4_address"] == lease


def test_own_route_to_a_learned_prefix_is_masqueraded(network, pair):
    router, gateway = pair
    uplink = Uplink(router, 1, [FIXED_PREFIX])
    Uplink(gateway, 2)
    start_announcing(gateway, FIXED_GATEWAY)
    uplink.wait_for_flows([UdpFlow(add_home(network, router), SERVER)], RECOVERY_TIMEOUT_S)


@pytest.mark.parametrize("hook", ["prerouting", "output"])
def test_firewall_that_overwrites_packet_marks_keeps_the_announcements(pair, hook):
    client, gateway = pair
    uplink = Uplink(gateway, 1)
    chain = f"chain marks {{ type filter hook {hook} priority mangle; meta mark set ct mark; }}"
    gateway.run_command(["nft", f"table inet own {{ {chain}; }}"])
    start_announcing(gateway)
    uplink.wait_for_flows([UdpFlow(client, SERVER)])


def test_late_forwarding_probe_after_a_pause_keeps_the_announcements(network):
    [gateway] = network.start_chain(1)
    Uplink(gateway, 1)
    start_announcing(gateway)
    event_count = len(gateway.get_events("gateway"))
    gateway.daemon.send_signal(signal.SIGSTOP)
    # A busy kernel forwards the probes only after the daemon has read their counter.
    gateway.add_firewall_rule("prerouting", "iif lo udp dport 26903 counter drop")
    time.sleep(5)
    gateway.daemon.send_signal(signal.SIGCONT)
    wait_until(lambda: "packets 0 " not in gateway.run_command("nft list table inet test").stdout)
    gateway.run_command("nft delete table inet test")
    wait_until(lambda: set(get_states(gateway).values()) == {"announced"})
    assert not [event for event in gateway.get_events("gateway")[event_count:] if "no_forwarding" in event]


def test_local_process_without_the_probe_mark_cannot_send_into_the_tunnel(pair):
    router = pair[0]
    wait_until(lambda: "vento-stable" in router.run_command("ip link").stdout)
    router.add_firewall_rule("prerouting", "iif lo udp dport 26903 counter")
    with open_socket(router, "::1") as sender, suppress(PermissionError):
        sender.sendto(bytes(8), ("::1", 26903))
    assert "packets 0 " in router.run_command("nft list table inet test").stdout


def test_doctor_fails_if_a_firewall_blocks_only_ipv4(network, pair):
    gateway = pair[0]
    Uplink(gateway, 1)
    gateway.run_command(
        ["nft", "table ip own { chain transit { type filter hook forward priority 0; policy drop; }; }"]
    )
    gateway.reload_daemon('announce = "default"')
    wait_until(lambda: get_states(gateway) == {"::/0": "announced", "0.0.0.0/0": "no_forwarding"})
    result = gateway.run_ventoctl("doctor")
    assert result.returncode == 1 and "own transit" in result.stdout


@pytest.mark.parametrize("has_second_gateway", [False, True])
@pytest.mark.parametrize("role", ["relay", "gateway"])
def test_restart_loses_no_traffic_to_a_fixed_prefix(network, role, has_second_gateway):
    gateway, relay, client, _, _, far = nodes = network.start_chain(6, *EQUAL_COST_FLAGS)
    uplink = Uplink(gateway, 1)
    Uplink(far, 2)
    start_announcing(gateway, FIXED_GATEWAY)
    start_announcing(far, FIXED_GATEWAY if has_second_gateway else CHECKED_GATEWAY)
    flow = UdpFlow(client, SERVER)
    uplink.wait_for_flows([flow])
    node = relay if role == "relay" else gateway
    with repeat_in_background(lambda: flow.query_source(5)) as sources:
        time.sleep(2)
        node.stop_daemon()
        time.sleep(1.5)
        node.start_daemon(*EQUAL_COST_FLAGS)
        wait_until_settled(nodes)
        time.sleep(4)
    assert set(sources) == {uplink.addresses[SERVER]}


def test_learned_prefix_changes_no_source_towards_an_own_subnet_inside_it(network, pair):
    router, gateway = pair
    uplink = Uplink(router, 1, ["2001:db8:9::/64"])
    uplink.upstream.run_command("ip route add default via fe80::2 dev wan1")
    Uplink(gateway, 2)
    start_announcing(gateway, FIXED_GATEWAY)
    wait_until(lambda: router.query_ip(f"route show {FIXED_PREFIX}"))
    assert wait_until(UdpFlow(add_home(network, router), SERVER).query_source).startswith("fc")


@pytest.mark.parametrize("address_count", [1, 5])
def test_flow_through_an_unnumbered_uplink_follows_a_prefix_change(pair, address_count):
    client, gateway = pair
    uplink = Uplink(gateway, 1)
    uplink.upstream.run_command("ip route add 2001:db8:a00::/40 via fe80::2 dev wan1")
    run_script(gateway, "ip -6 address flush dev wan1 scope global", "ip address add 2001:db8:a00::1 dev lo")
    start_announcing(gateway, 'announce = "::/0"')
    flow = UdpFlow(client, SERVER)
    wait_until(flow.query_source)
    run_script(
        gateway,
        *(f"ip address add 2001:db8:a01::1:{index} dev lo" for index in range(address_count)),
        "ip address delete 2001:db8:a00::1/128 dev lo",
    )
    wait_until(lambda: (flow.query_source() or "").startswith("2001:db8:a01:"), RECOVERY_TIMEOUT_S)


def test_health_check_follows_routing_rules(network):
    [gateway] = network.start_chain(1)
    plain, vpn = Uplink(gateway, 1), Uplink(gateway, 2, ["::/0 table 9", "0.0.0.0/0 table 9"])
    for rule in ("not fwmark 9 table 9", "table main suppress_prefixlength 0"):
        run_script(gateway, *(f"ip -{version} rule add {rule}" for version in (4, 6)))
    plain.upstream.add_firewall_rule("input", "drop")
    start_announcing(gateway)
    plain.upstream.run_command("nft flush ruleset")
    vpn.upstream.add_firewall_rule("input", "drop")
    wait_until(lambda: set(get_states(gateway).values()) == {"no_reply"}, RECOVERY_TIMEOUT_S)


def test_translation_to_the_locator_outlasts_its_route_and_a_restart(chain):
    client, relay, gateway = chain
    uplink = Uplink(gateway, 1)
    start_announcing(gateway, 'announce = "::/0"\nno-stable-address = true')
    flow = UdpFlow(client, SERVER, get_stable_address(client))
    uplink.wait_for_flows([flow])
    [route] = client.query_ip("route show default")
    client.run_command(f"ip route add {SERVER} via {route['gateway']} dev {route['dev']}")
    client.stop_daemon()
    relay.add_firewall_rule("output", f'oifname "mesh-{client.name}" udp dport 26901 drop')
    client.start_daemon()
    assert flow.query_source(5) == uplink.addresses[SERVER]


def test_flush_of_the_ruleset_keeps_connections_on_the_former_gateway(chain):
    near, client, far = chain
    _, far_uplink = Uplink(near, 1), Uplink(far, 2)
    start_announcing(near)
    flow = UdpFlow(client, SERVER)
    wait_until(lambda: flow.query_source() and client.get_report("status")["ipv6_gateway"])
    start_announcing(far)
    downloads = start_downloads(client, [SERVER])
    for hook, key in (("prerouting", "iifname"), ("postrouting", "oifname")):
        near.add_firewall_rule(hook, f'{key} "mesh*" drop')
    far_uplink.wait_for_flows([flow])
    near.run_command("nft delete table inet test")
    wait_until_settled(chain)
    client.daemon.send_signal(signal.SIGSTOP)
    client.run_command("nft flush ruleset")
    time.sleep(3)
    client.daemon.send_signal(signal.SIGCONT)
    finish_downloads(downloads)
