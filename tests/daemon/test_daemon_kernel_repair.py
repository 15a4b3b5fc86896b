"""Traffic recovers within 3 s of a foreign change to the kernel, and settings are right at the start."""

import signal
import sys

import pytest
from daemon_network import start_mesh, wait_until

REPAIR_TIMEOUT_S = 3
SERVER = "2001:db8:9::1"
SEND_ADVERTISEMENT = """
import socket, struct, sys
sender = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)
sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255)
packet = struct.pack("!BBHBBHII", 134, 0, 0, 0, 0, 1800, 0, 0)
sender.sendto(packet, ("ff02::1", 0, 0, socket.if_nametoindex(sys.argv[1])))
"""


def change_kernel(host, command):
    """Pauses the daemon, so that no repair starts before `command` has finished."""
    host.daemon.send_signal(signal.SIGSTOP)
    host.run_command(["sh", "-ec", command])
    host.daemon.send_signal(signal.SIGCONT)


def add_router(network, host, name_prefix="wan"):
    """Returns a new neighbor of `host` that has the address SERVER."""
    router = network.add_host()
    network.add_link(host, router, name_prefix)
    router.run_command("ip link set lo up")
    router.run_command("sysctl net.ipv6.conf.all.forwarding=1")
    for address in ("fe80::1/64", "2001:db8::1/64", f"{SERVER}/128"):
        router.run_command(f"ip address add {address} dev {name_prefix}-{host.name} nodad")
    router.run_command("ip route add fc00::/7 via 2001:db8::2")
    host.run_command(f"ip address add 2001:db8::2/64 dev {name_prefix}-{router.name} nodad")
    return router


def is_advertisement_accepted(host, router, name_prefix="wan"):
    router.run_command([sys.executable, "-c", SEND_ADVERTISEMENT, f"{name_prefix}-{host.name}"])
    return host.send_ping(SERVER)


def add_lan_host(network, router):
    lan_host = network.add_host()
    lan_host.run_command("sysctl net.ipv6.conf.default.accept_dad=0")
    router.run_command("sysctl net.ipv6.conf.default.accept_dad=0")
    network.add_link(router, lan_host, "lan")
    assert router.reload_daemon(f'lan-interface = "lan-{lan_host.name}"') is None
    wait_until(lambda: lan_host.query_ip("route show default"))
    return lan_host


def test_deleted_rules_are_restored(network, chain):
    client, transit, gateway = chain
    add_router(network, transit).add_firewall_rule("input", "icmpv6 type echo-request drop")
    add_router(network, gateway)
    for host in (transit, gateway):
        host.run_command("ip -6 route add default via 2001:db8::1")
    gateway.reload_daemon('announce = "default"')
    wait_until(lambda: client.send_ping(SERVER))
    expected_rules = sorted(transit.run_command("ip -6 rule").stdout.splitlines())
    # The repetitions drive the reconciliation delay to its limit.
    for command in ["flush", "delete priority 0", "delete priority 32764", *["flush protocol 118"] * 6]:
        change_kernel(transit, f"ip -6 rule {command}")
        wait_until(
            lambda: sorted(transit.run_command("ip -6 rule").stdout.splitlines()) == expected_rules
            and client.send_ping(SERVER),
            REPAIR_TIMEOUT_S,
        )


def test_stale_rule_is_removed_at_the_start(network):
    host = network.add_host()
    host.run_command("ip -6 rule add priority 32765 from fc00::/7 iif old table 118 protocol 118")
    host.start_daemon()
    assert "iif old" not in host.run_command("ip -6 rule").stdout


FOREIGN_CHANGES = {
    "settings": [
        "sysctl net.ipv6.conf.all.forwarding=0",
        "sysctl net.ipv6.conf.lan-2.forwarding=0",
        "ip addrlabel del prefix fc00::/8 label 1",
        *(
            f"sysctl net.ipv6.conf.{name}.disable_ipv6=1"
            for name in ("lo", "vento-stable", "lan-2", "mesh-1")
        ),
    ],
    "devices": [
        "ip link set vento-lookup mtu 9000",
        "ip link set vento-stable mtu 1300",
        "ip link set vento-stable mtu 1000",
        "ip link set vento-stable down; ip link set vento-stable name renamed up",
    ],
    "routes": [
        "ip -6 route flush dev lan-2 root fc00::/8",
        "ip -6 route flush table local root fc00::/8",
        "ip -6 route replace blackhole fc00::/8 metric 512",
        "ip -6 route replace fd76::/16 dev lan-2",
        "ip address change {stable_address} dev vento-stable preferred_lft 0",
        "ip neighbor replace {neighbor} dev mesh-1 lladdr 02:00:00:00:00:99",
    ],
}


def read_kernel_state(host):
    """Returns the objects of FOREIGN_CHANGES that a single ping does not depend on."""
    return (
        host.run_command("sysctl net.ipv6.conf.lan-2.forwarding").stdout,
        sorted(host.run_command("ip addrlabel").stdout.splitlines()),
        {link["ifname"]: link["mtu"] for link in host.query_ip("link")},
        [
            [route["protocol"] for route in host.query_ip(f"-details route show {prefix}")]
            for prefix in ("fc00::/8", "fd76::/16")
        ],
        host.query_ip("neighbor show nud permanent"),
        "inet6 fc" in host.run_command("ip -6 address show deprecated").stdout,
    )


@pytest.mark.parametrize("kind", FOREIGN_CHANGES)
def test_lan_traffic_recovers(network, pair, kind):
    router, peer = pair
    lan_host = add_lan_host(network, router)
    stable_address, peer_address = (host.get_report("status")["stable_address"] for host in pair)
    destinations = [stable_address, router.get_locator(), peer_address, peer.get_locator()]
    neighbor = router.get_report("neighbors")[0]["address"]
    wait_until(lambda: all(map(lan_host.send_ping, destinations)))
    expected_state = read_kernel_state(router)
    for command in FOREIGN_CHANGES[kind]:
        print(command)
        change_kernel(router, command.format(stable_address=stable_address, neighbor=neighbor))
        wait_until(
            lambda: read_kernel_state(router) == expected_state
            and all(map(lan_host.send_ping, destinations)),
            REPAIR_TIMEOUT_S,
        )


def test_locator_lifetimes_are_restored(pair):
    host, peer = pair
    locator = host.get_locator()
    for lifetimes in [
        "{lease} preferred_lft 0",
        "{lease} preferred_lft 9",
        "9 preferred_lft 9",
        "999999 preferred_lft 999999",
    ]:
        lease_s = host.get_report("status")["lease_remaining_s"]

        def is_restored():
            [address] = [
                entry
                for entry in host.query_ip("address show dev lo")[0]["addr_info"]
                if entry["local"] == locator
            ]
            lease_s = host.get_report("status")["lease_remaining_s"]
            return all(0.9 < address[f"{kind}_life_time"] / lease_s < 1.1 for kind in ("valid", "preferred"))

        change_kernel(host, f"ip address change {locator} dev lo valid_lft {lifetimes.format(lease=lease_s)}")
        wait_until(lambda: is_restored() and host.send_ping(peer.get_locator()), REPAIR_TIMEOUT_S)


@pytest.mark.parametrize("metrics", ["", "hoplimit 255 mtu 1280"])
def test_route_metrics_are_restored(pair, metrics):
    host, peer = pair
    peer.add_firewall_rule("input", "icmpv6 type echo-request ip6 hoplimit < 70 drop")
    [route] = host.query_ip(f"route get fibmatch {peer.get_locator()}")
    next_hop = f"via {route['gateway']} dev mesh-1"
    change_kernel(host, f"ip -6 route replace {route['dst']} {next_hop} proto 118 {metrics}")
    wait_until(lambda: host.send_ping(f"-M do -s 1452 {peer.get_locator()}"), REPAIR_TIMEOUT_S)


def test_tunnel_port_becomes_free_after_the_start(network):
    first, second = hosts = network.add_chain(2)
    first.run_command("ip link add name foreign up type vxlan external dstport 26903")
    start_mesh(hosts)
    wait_until(lambda: first.get_report("status")["stable_address_error"])
    first.run_command("ip link delete foreign")
    wait_until(lambda: first.send_ping(second.get_report("status")["stable_address"]), REPAIR_TIMEOUT_S)


def test_start_with_ipv6_disabled(network):
    first, second = hosts = network.add_chain(2)
    network.add_link(first, second, "other")
    first.run_command("sysctl net.ipv6.conf.all.disable_ipv6=1")
    start_mesh(hosts)
    wait_until(lambda: first.send_ping(second.get_report("status")["stable_address"]))
    assert first.run_command("sysctl -n net.ipv6.conf.other-1.disable_ipv6").stdout == "1\n"


@pytest.mark.parametrize("case", ["existing_uplink", "new_uplink", "restart", "reset_accept_ra"])
def test_first_advertisement_arrives_after_the_start(network, case):
    host = network.add_host()
    host.run_command("sysctl net.ipv6.conf.all.forwarding=0")
    if case != "existing_uplink":
        host.start_daemon()
    if case == "restart":
        host.stop_daemon()
    router = add_router(network, host)
    if case in ("existing_uplink", "restart"):
        host.start_daemon()
    wait_until(lambda: host.send_ping("2001:db8::1"))
    if case == "reset_accept_ra":
        host.run_command("sysctl net.ipv6.conf.wan-1.accept_ra=1")
    wait_until(lambda: is_advertisement_accepted(host, router), REPAIR_TIMEOUT_S)


@pytest.mark.parametrize(
    "name_prefix, setting",
    [
        ("mesh", "all.forwarding=0"),
        ("lan", "all.forwarding=0"),
        ("wan", "all.forwarding=1"),
        ("wan", "wan-1.accept_ra=0"),
    ],
)
def test_advertisement_is_ignored(network, name_prefix, setting):
    host = network.add_host()
    router = add_router(network, host, name_prefix)
    host.run_command(f"sysctl net.ipv6.conf.{setting}")
    host.start_daemon()
    host.reload_daemon('lan-interface = "lan-1"')
    wait_until(lambda: host.send_ping("2001:db8::1"))
    assert not is_advertisement_accepted(host, router, name_prefix)
    assert host.query_ip("route show default") == []


def test_lan_host_reaches_a_locator_70_hops_away(network, pair):
    lan_host = add_lan_host(network, pair[0])
    # The rule drops the requests that 69 more routers would have dropped.
    pair[1].add_firewall_rule("input", "icmpv6 type echo-request ip6 hoplimit < 70 drop")
    wait_until(lambda: lan_host.send_ping(pair[1].get_locator()))


def test_routes_of_the_correspondent_table_are_restored(pair):
    router, peer = pair
    wait_until(lambda: router.send_ping(peer.get_report("status")["stable_address"]))
    expected_routes = router.query_ip("route show table 119")
    assert expected_routes
    # An unrelated reconciliation may restore them once.
    for _ in range(3):
        router.run_command("ip -6 route flush table 119")
        wait_until(lambda: router.query_ip("route show table 119") == expected_routes, REPAIR_TIMEOUT_S)


def test_set_of_forwarding_interfaces_is_restored(network):
    [router] = network.start_chain(1)
    add_lan_host(network, router)

    def has_elements():
        return "elements" in router.run_command("nft list set inet vento_edge ipv4_forwarding").stdout

    wait_until(has_elements)
    for _ in range(3):
        router.run_command("nft flush set inet vento_edge ipv4_forwarding")
        wait_until(has_elements, REPAIR_TIMEOUT_S)


def test_saved_ruleset_disables_no_forwarding_after_a_boot(network):
    [router] = network.start_chain(1)
    lan_host = add_lan_host(network, router)
    index = router.query_ip(f"link show lan-{lan_host.name}")[0]["ifindex"]
    rebooted_router = network.add_host()
    rebooted_router.run_command(f"ip link add name operator index {index} up type bridge")
    rebooted_router.run_command("sysctl net.ipv4.conf.operator.forwarding=1")
    rebooted_router.run_command(
        "nft -f -", stdin_text=router.run_command("nft list table inet vento_edge").stdout
    )
    rebooted_router.start_daemon()
    rebooted_router.get_locator()
    assert rebooted_router.run_command("sysctl -n net.ipv4.conf.operator.forwarding").stdout == "1\n"
