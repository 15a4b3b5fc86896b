"""What LAN hosts see when the router's key, configuration or LAN interface changes."""

import signal
import socket
import struct
import time

import pytest
from daemon_network import start_mesh, wait_until
from edge_network import add_home_uplink, add_lan, get_lan_address, get_stable_address, run_script
from known_issues import expect_known_issue, mark_known_issue


@pytest.fixture
def home(network, pair):
    """A router, a host on its interface lan-2, and another router that the host reaches."""
    router, peer = pair
    host, setting = add_lan(network, router)
    router.reload_daemon(setting)
    wait_until(lambda: host.send_ping(get_stable_address(peer)))
    return router, host, peer


def list_preferred_addresses(host):
    lines = host.run_command("ip -6 -o address show scope global -deprecated").stdout.splitlines()
    return [line.split()[3].partition("/")[0] for line in lines]


def restart_router(router, method, change_files):
    router.stop_daemon(signal.SIGKILL)
    change_files()
    if method == "reboot":
        run_script(
            router,
            "ip link delete vento-stable",
            "ip link delete vento-lookup",
            "ip -6 address flush scope global",
        )
    else:
        (router.state_directory / "lan-prefixes").unlink(missing_ok=True)
    router.start_daemon()


def receive_advertisement(listener):
    while (packet := listener.recv(1500))[0] != 134:
        pass
    return packet


def receive_resolver_lifetimes(listener):
    """Returns the lifetime of each resolver in the next router advertisement."""
    return parse_resolver_lifetimes(receive_advertisement(listener))


def parse_resolver_lifetimes(packet):
    lifetimes, options = {}, packet[16:]
    while options:
        if options[0] == 25:
            lifetime, address = struct.unpack("!4xI16s", options[:24])
            lifetimes[socket.inet_ntop(socket.AF_INET6, address)] = lifetime
        options = options[8 * options[1] :]
    return lifetimes


@pytest.mark.parametrize("method", ["restart", "reboot"])
def test_prefix_of_a_former_key_is_deprecated(home, method):
    router, host, peer = home
    former_address = get_stable_address(router)
    with host.namespace.enter():
        listener = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)
    with listener:
        listener.settimeout(15)
        restart_router(router, method, (router.state_directory / "state").unlink)
        wait_until(lambda: list_preferred_addresses(host) == [get_lan_address(router)], 10)
        expected_lifetimes = {get_stable_address(router): 1800, former_address: 0}
        wait_until(lambda: receive_resolver_lifetimes(listener) == expected_lifetimes)
    wait_until(lambda: host.send_ping(get_stable_address(peer)))


@pytest.mark.parametrize("is_stopped", [True, False], ids=["stopped", "running"])
def test_restored_prefix_file_is_merged_with_the_advertised_prefix(home, is_stopped):
    router, host, _ = home
    prefix_path = router.state_directory / "lan-prefixes"
    expected_lines = {prefix_path.read_text().strip(), f"lan-{host.name} fc12:3456:789a:bcde::"}
    backup_path = router.directory / "backup"
    backup_path.write_text(f"lan-{host.name} fc12:3456:789a:bcde::\n")
    backup_path.replace(prefix_path)
    if is_stopped:
        router.stop_daemon()
    wait_until(lambda: set(prefix_path.read_text().splitlines()) == expected_lines, 15)


def test_unreadable_prefix_file_is_replaced(home):
    prefix_path = home[0].state_directory / "lan-prefixes"
    expected_text = prefix_path.read_text()
    # A file that exceeds the size limit is unreadable for root too.
    prefix_path.write_text("x" * 10_000)
    wait_until(lambda: prefix_path.read_text() == expected_text, 15)


def list_advertised_default_routes(router, upstream):
    """Restores a `lan-prefixes` that names the uplink. Returns the routes that `upstream` learns from it."""
    upstream.run_command(f"sysctl net.ipv6.conf.wan-{router.name}.accept_ra=2")
    router.stop_daemon()
    (router.state_directory / "lan-prefixes").write_text(f"wan-{upstream.name} fc12:3456:789a:bcde::\n")
    with upstream.namespace.enter():
        listener = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)
    with listener:
        listener.settimeout(30)
        router.start_daemon()
        # The kernel passes an advertisement to raw sockets before it processes it.
        for _ in range(2):
            assert receive_resolver_lifetimes(listener) == {"fc12:3456:789a:bcde::1": 0}
    return upstream.run_command("ip -6 route show default proto ra").stdout.splitlines()


@pytest.mark.parametrize("route", ["default", "default from 2001:db8:5::/56", "2000::/3 table 7"])
def test_restored_prefix_file_makes_no_default_route_on_an_uplink(network, pair, route):
    router, _ = pair
    assert list_advertised_default_routes(router, add_home_uplink(network, router, route)) == []


@mark_known_issue("only an IPv6 default route distinguishes an uplink from a former LAN")
def test_restored_prefix_file_makes_no_default_route_on_a_site_link(network, pair):
    router, _ = pair
    routes = list_advertised_default_routes(router, add_home_uplink(network, router, "2001:db8:5::/48"))
    with expect_known_issue():
        assert routes == []


@mark_known_issue("the search for a former LAN's default route does not resolve nexthop objects")
def test_restored_prefix_file_makes_no_default_route_on_an_uplink_with_a_next_hop_object(network, pair):
    router, _ = pair
    upstream = add_home_uplink(network, router)
    run_script(
        router,
        "sysctl net.ipv4.nexthop_compat_mode=0",
        "ip -6 route delete default",
        f"ip nexthop add id 6 via fe80::1 dev wan-{upstream.name}",
        "ip -6 route add default nhid 6",
    )
    routes = list_advertised_default_routes(router, upstream)
    with expect_known_issue():
        assert routes == []


def test_failed_write_of_the_prefix_file_is_repeated(network, pair):
    router, peer = pair
    host, setting = add_lan(network, router)
    # A directory in place of the temporary file makes the write fail.
    blocking_path = router.state_directory / "lan-prefixes.new"
    blocking_path.mkdir()
    router.reload_daemon(setting)
    wait_until(lambda: host.send_ping(get_stable_address(peer)))
    former_address = get_lan_address(router)
    blocking_path.rmdir()
    router.stop_daemon()
    (router.state_directory / "state").unlink()
    run_script(router, "ip -6 address flush scope global")
    router.start_daemon()
    wait_until(lambda: former_address not in list_preferred_addresses(host), 10)


@pytest.mark.parametrize("method", ["reload", "restart", "reboot"])
@pytest.mark.parametrize("setting", ["", 'lan-interface = "lan-3"', "no-stable-address = true"])
def test_former_lan_loses_the_prefix_and_the_default_route(network, home, method, setting):
    router, host, _ = home
    network.add_link(router, network.add_host(), "lan")
    if method == "reload":
        router.reload_daemon(setting)
    else:
        restart_router(router, method, lambda: router.config_path.write_text(setting))
    wait_until(lambda: not list_preferred_addresses(host) and not host.query_ip("route show default"), 10)


def test_clone_on_the_same_lan_does_not_deprecate_the_prefix_of_the_original(network):
    original, middle, clone = network.add_chain(3)
    host = network.add_host()
    host.run_command("ip link add lan up type bridge mcast_snooping 0")
    host.run_command("ip token set ::5 dev lan")
    for router in (original, clone):
        network.add_link(router, host, "lan")
        host.run_command(f"ip link set lan-{router.name} master lan")
        router.config_path.write_text(f'lan-interface = "lan-{host.name}"')
    start_mesh([original, middle])
    address = get_lan_address(original)
    wait_until(lambda: address in list_preferred_addresses(host))
    (clone.state_directory / "state").write_bytes((original.state_directory / "state").read_bytes())
    clone.start_daemon()
    wait_until(lambda: clone.get_events("clone_detected"))
    expected_addresses = {address, get_lan_address(clone)}
    wait_until(lambda: set(list_preferred_addresses(host)) == expected_addresses)
    # This covers the clone's next advertisement.
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        assert set(list_preferred_addresses(host)) == expected_addresses
        time.sleep(0.2)


@pytest.mark.parametrize("has_uplink", [False, True])
def test_former_lan_with_another_subnet_keeps_the_default_route(network, home, has_uplink):
    router, host, _ = home
    if has_uplink:
        add_home_uplink(network, router)
    router.run_command("ip address add 2001:db8::1/64 dev lan-2")
    router.reload_daemon()
    wait_until(lambda: not list_preferred_addresses(host), 10)
    assert host.query_ip("route show default")


@pytest.mark.parametrize(("method", "accept_ra"), [("reload", 2), ("restart", 0)])
def test_former_lan_with_another_subnet_and_router_keeps_the_default_route(network, pair, method, accept_ra):
    router, host = pair[0], network.add_host()
    host.run_command("ip link add lan up type bridge mcast_snooping 0")
    interface_name = f"lan-{host.name}"
    for node in pair:
        network.add_link(node, host, "lan")
        host.run_command(f"ip link set lan-{node.name} master lan")
    router.run_command(f"ip address add 2001:db8::1/64 dev {interface_name} nodad")
    setting = f'lan-interface = "{interface_name}"'
    router.reload_daemon(setting)
    # The daemon has raised the value while the interface was no LAN.
    sysctl_name = f"net.ipv6.conf.{interface_name}.accept_ra"
    wait_until(lambda: router.run_command(f"sysctl -n {sysctl_name}").stdout == "1\n")
    router.run_command(f"sysctl {sysctl_name}={accept_ra}")
    pair[1].reload_daemon(setting)
    command = f"ip -6 route show default {'proto ra' if accept_ra else 'table 124'}"
    wait_until(lambda: router.run_command(command, check=False).stdout)
    final_lifetimes = {get_stable_address(router): 0}
    with host.namespace.enter():
        listener = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)

    def receive_final_advertisement():
        packet = receive_advertisement(listener)
        return parse_resolver_lifetimes(packet) == final_lifetimes and packet

    with listener:
        listener.settimeout(30)
        if method == "reload":
            router.reload_daemon()
        else:
            restart_router(router, method, lambda: router.config_path.write_text(""))
        [router_lifetime] = struct.unpack_from("!H", wait_until(receive_final_advertisement), 6)
    assert router_lifetime == 1800


@pytest.mark.parametrize("selector", ["", "scope link"])
def test_lan_recovers_from_an_address_flush(home, selector):
    router, host, peer = home
    [route] = host.query_ip("route show default")
    router.run_command(f"ip -6 address flush dev lan-2 {selector}")
    wait_until(lambda: route["gateway"] in router.run_command("ip address show dev lan-2").stdout, 10)
    run_script(host, "ip -6 address flush scope global", "ip -6 route flush proto ra")
    wait_until(lambda: host.send_ping(get_stable_address(peer)))


def test_small_lan_mtu_affects_only_the_lan(home):
    router, host, peer = home
    router.run_command("ip link set lan-2 mtu 1200")
    wait_until(lambda: "lan-2 has MTU 1200" in router.run_ventoctl("doctor").stdout, 10)
    wait_until(lambda: peer.send_ping(get_stable_address(router)), 10)
    router.run_command("ip link set lan-2 mtu 1500")
    wait_until(lambda: host.send_ping(get_stable_address(peer)))
    assert router.get_report("status")["lan_error"] is None


@pytest.mark.parametrize("is_added_later", [False, True])
def test_lan_interface_may_be_an_alternative_name(network, pair, is_added_later):
    router, peer = pair
    add_lan(network, router)
    steps = [
        lambda: router.run_command("ip link property add dev lan-2 altname enp2s0"),
        lambda: router.reload_daemon('lan-interface = "enp2s0"'),
    ]
    for step in reversed(steps) if is_added_later else steps:
        step()
    wait_until(lambda: peer.send_ping(get_lan_address(router)), 15)
    wait_until(lambda: router.run_command("sysctl -n net.ipv4.conf.lan-2.forwarding").stdout == "1\n", 10)


@pytest.mark.parametrize(
    "name, command, message",
    [
        ("lan0", "ip link set lan0 down", "is administratively down"),
        ("lan0", "ip link set lan0 master bridge0", "is a port of a bridge"),
        ("lo", "true", "cannot have LAN hosts"),
        ("vento-stable", "true", "cannot have LAN hosts"),
    ],
)
def test_doctor_fails_for_an_unusable_lan_interface(network, name, command, message):
    router = network.add_host()
    run_script(
        router, "ip link add bridge0 up type bridge", "ip link add lan0 up type veth peer lan1", command
    )
    router.start_daemon()

    def list_lan_failures():
        details = [row["detail"] for row in router.get_report("doctor") if row["result"] == "failed"]
        return [detail for detail in details if detail.startswith("lan-interface")]

    assert router.reload_daemon(f'lan-interface = "{name}"') is None
    wait_until(lambda: any(f"{name} {message}" in detail for detail in list_lan_failures()))
    router.run_command("ip link set lan0 nomaster up")
    assert router.reload_daemon('lan-interface = "lan0"') is None
    wait_until(lambda: not list_lan_failures())
