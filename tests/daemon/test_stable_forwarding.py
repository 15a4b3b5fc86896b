"""Stable addresses in the kernel: devices, routes, the ingress filter and what happens without them."""

import re
import shutil
import signal
import time

import pytest
from daemon_network import start_mesh, wait_for_tunnels, wait_until, wait_until_settled


def get_stable_address(host):
    return host.get_report("status")["stable_address"]


def wait_until_reachable(source, target):
    wait_until(lambda: source.send_ping(get_stable_address(target)))


def test_only_first_packets_reach_the_daemon(chain):
    wait_until_reachable(chain[0], chain[2])
    captured_count = chain[0].get_counter("captured_packets")
    assert " 0% packet loss" in chain[0].run_command(f"ping -Ac 20 {get_stable_address(chain[2])}").stdout
    assert chain[0].get_counter("captured_packets") == captured_count > 0


def test_lookup_succeeds_although_a_lossy_path_drops_every_datagram(chain):
    client, relay, server = chain
    address = get_stable_address(server)
    relay.add_firewall_rule("prerouting", "udp dport 26901 numgen random mod 100 < 40 drop")
    for hook in ("prerouting", "output"):
        client.add_firewall_rule(hook, "udp dport 26902 drop")
    client.start_process(["ping", "-q", "-i", "0.05", server.get_locator()])
    wait_until(lambda: client.send_ping(address), timeout_s=60)


def test_stable_address_is_the_source_except_towards_locators(pair):
    def get_source(destination):
        return pair[0].query_ip(f"route get {destination}")[0]["prefsrc"]

    wait_until_reachable(*pair)
    pair[0].run_command("ip route add 2001:db8::/32 dev mesh-1")
    assert get_source(get_stable_address(pair[1])) == get_source("2001:db8::1") == get_stable_address(pair[0])
    assert get_source(pair[1].get_locator()) == pair[0].get_locator()


def test_a_stable_address_is_usable_whenever_the_stable_space_is_routed(network):
    host, _ = network.add_chain(2)
    events_path = host.directory / "events"
    with events_path.open("w") as events_file:
        host.start_process(["ip", "-oneline", "-6", "monitor", "address", "route"], stdout=events_file)

    def is_monitor_running():
        host.run_command("ip route replace unreachable 2001:db8::/32")
        return "2001:db8::" in events_path.read_text()

    def find_event(pattern):
        return wait_until(lambda: re.search(pattern, events_path.read_text(), re.MULTILINE)).start()

    wait_until(is_monitor_running)
    host.start_daemon()
    wait_for_tunnels([host])
    old_address = get_stable_address(host)
    # The kernel announces an address from a work queue, but its prefix route at once.
    assert find_event(f"^{old_address} dev ") < find_event(r"^fc00::/8 via \S+ dev vento")
    assert not re.search(f"{old_address}.*tentative", events_path.read_text())

    host.stop_daemon()
    (host.state_directory / "state").unlink()
    host.start_daemon()
    assert find_event(f"^{get_stable_address(host)} dev ") < find_event(f"^Deleted .*{old_address}")


def test_resolve_and_unknown_destination(chain):
    wait_until_reachable(chain[0], chain[2])
    assert chain[0].get_report("resolve", get_stable_address(chain[2]))["locator"] == chain[2].get_locator()
    unknown = chain[0].run_ventoctl("resolve", "fc11::1")
    assert unknown.returncode == 1 and "unknown" in unknown.stdout
    invalid = chain[0].run_ventoctl("resolve", "fd76::1")
    assert invalid.returncode == 2 and "ADDRESS: expected a stable address" in invalid.stderr
    assert "Address unreachable" in chain[0].run_command("ping -c 1 fc12::1", check=False).stdout


@pytest.mark.parametrize("link_index", [0, 1])
def test_path_mtu_is_discovered(chain, link_index):
    chain[link_index].run_command(f"ip link set mesh-{link_index + 1} mtu 1400")
    chain[link_index + 1].run_command(f"ip link set mesh-{link_index} mtu 1400")
    wait_until_reachable(chain[0], chain[2])
    address = get_stable_address(chain[2])
    wait_until(lambda: chain[0].send_ping(f"-s 1390 {address}"))
    assert "mtu 1344" in chain[0].run_command(f"ip route get {address}").stdout


def test_encapsulated_packets_are_accepted_only_from_neighbors(network, pair):
    for host in pair:
        wait_until(lambda: host.send_ping(get_stable_address(host)))
    external_host = network.add_host()
    network.add_link(pair[0], external_host, "wan")
    pair[0].run_command("ip address add 2001:db8::1/64 dev wan-2 nodad")
    external_host.run_command("ip address add 2001:db8::2/64 dev wan-0 nodad")
    external_host.run_command("ip route add fd76::/16 via 2001:db8::1")
    external_host.run_command("ip link add name tunnel up type vxlan external gpe dstport 26903")
    wait_until(lambda: external_host.send_ping(pair[0].get_locator()))

    addresses = {host: (get_stable_address(host), host.get_locator()) for host in pair}

    def count_accepted_packets(target):
        address, locator = addresses[target]
        encapsulation = f"encap ip6 id 1 dst {locator} hoplimit 9"
        external_host.run_command(f"ip route replace {address} {encapsulation} dev tunnel")
        external_host.send_ping(address)
        return target.query_ip("-s link show vento-stable")[0]["stats64"]["rx"]["packets"]

    assert [count_accepted_packets(host) for host in pair] == [0, 0]
    pair[0].stop_daemon()
    pair[0].start_daemon("wan*")
    assert [count_accepted_packets(host) for host in pair] == [0, 0]
    pair[0].stop_daemon()
    mac_address = external_host.query_ip("link show wan-0")[0]["address"]
    pair[0].run_command(["nft", f"add element inet vento neighbors {{ wan-2 . {mac_address} }}"])
    wait_until(lambda: all(count_accepted_packets(host) for host in pair))


@pytest.mark.parametrize(
    "command",
    [
        "ip -6 route flush proto 119",
        "ip address flush dev vento-stable",
        "ip link set vento-stable down",
        "ip link delete vento-stable",
        "ip link delete vento-lookup",
    ],
)
def test_removed_kernel_state_is_restored(pair, command):
    wait_until_reachable(*pair)
    pair[0].run_command(command)
    wait_until_reachable(pair[1], pair[0])


def test_flushed_ingress_filter_is_restored(pair):
    pair[0].run_command("nft flush ruleset")
    wait_until(lambda: "mesh-1" in pair[0].run_command("nft list ruleset").stdout)


def test_missing_tun_device_is_reported_and_locators_work(network):
    hosts = network.add_chain(2)
    hosts[0].run_command("mount -t tmpfs none /dev/net")
    start_mesh(hosts)
    wait_until(lambda: get_stable_address(hosts[0]) is None)
    status = hosts[0].get_report("status")
    assert "CONFIG_TUN" in status["stable_address_error"]
    assert "CONFIG_TUN" in hosts[0].run_ventoctl("doctor").stdout
    assert any("CONFIG_TUN" in warning for warning in hosts[0].get_events("warning"))


def test_layer_is_switched_off_and_on_by_reload(pair):
    assert pair[0].reload_daemon("no-stable-address = true") is None
    wait_until(lambda: "vento" not in pair[0].run_command("ip link").stdout)
    assert get_stable_address(pair[0]) is None
    assert pair[0].reload_daemon() is None
    wait_until_reachable(*pair)


def start_correspondence(client, server):
    """Returns the server's stable address, once its replicas know the client."""
    wait_until_reachable(client, server)
    time.sleep(3)  # No report shows the publication, which takes at most 1 s once the routes are stable.
    return get_stable_address(server)


def test_correspondent_learns_the_new_locator_of_a_rebooted_node(chain):
    client, _, server = chain
    address = start_correspondence(client, server)
    old_locator = server.get_locator()
    server.stop_daemon(signal.SIGKILL)
    server.run_command("ip link delete vento-stable")
    server.run_command(f"ip address delete {old_locator}/128 dev lo")
    server.start_daemon()
    assert server.get_locator() != old_locator
    # The client's own confirmation is due only after about 30 s.
    wait_until(lambda: client.send_ping(address), timeout_s=10)


def test_sender_finds_a_rebooted_node_that_recovers_no_correspondent(network):
    client, middle, server = network.add_chain(3)
    # The founder stays the coordinator, so it has the unreachable route and the client has a next hop.
    start_mesh([middle])
    client.start_daemon()
    server.start_daemon()
    wait_for_tunnels([client, server])
    address = start_correspondence(client, server)
    time.sleep(4)  # After the first confirmation, the next is due in about 30 s.
    old_locator = server.get_locator()
    server.stop_daemon(signal.SIGKILL)
    server.run_command("ip link delete vento-stable")
    server.run_command(f"ip address delete {old_locator}/128 dev lo")
    # Drops the datagrams that start with DirectMessage.correspondents, as if the replicas had rebooted too.
    server.add_firewall_rule("input", "udp dport 26902 @th,64,8 0x3a counter drop")
    server.start_daemon()
    assert server.get_locator() != old_locator
    wait_until(lambda: client.send_ping(address), timeout_s=12)
    assert "counter packets 0 " not in server.run_command("nft list table inet test").stdout


def test_daemon_that_restarts_with_its_replicas_remembers_a_one_way_sender(chain):
    client, _, server = chain
    wait_until(lambda: client.get_report("resolve", get_stable_address(server))["state"] == "resolved")
    server.stop_daemon(signal.SIGKILL)
    # Neither a replica nor the client tells the new daemon.
    server.add_firewall_rule("input", "udp dport 26902 drop")
    server.start_daemon()
    wait_until(lambda: server.get_report("status")["correspondent_count"] == 1, timeout_s=10)


def test_directory_receives_the_datagrams_that_a_node_sends_to_itself(pair):
    """A node that is a replica of its own record sends itself its correspondents and the clone hints."""
    host = pair[0]
    assert host.get_counter("directory_refused_messages") == 0
    host.run_command(["bash", "-c", f"echo > /dev/udp/{host.get_locator()}/26902"])
    wait_until(lambda: host.get_counter("directory_refused_messages") == 1, timeout_s=10)


def test_clone_does_not_keep_the_correspondents_of_the_original(network):
    original, client, clone = network.add_chain(3)
    start_mesh([original, client])
    address = start_correspondence(client, original)
    shutil.copy(original.state_directory / "state", clone.state_directory)
    clone.start_daemon()
    wait_until(lambda: clone.get_events("clone_detected"))
    wait_until(
        lambda: client.get_report("resolve", address)["locator"] == original.get_locator(), timeout_s=10
    )


def test_clone_gets_its_own_stable_address_and_keeps_it(network):
    original, middle, clone = hosts = network.add_chain(3)
    start_mesh([original, middle])
    address = get_stable_address(original)
    shutil.copy(original.state_directory / "state", clone.state_directory)
    clone.start_daemon()
    wait_for_tunnels([clone])
    assert address in wait_until(lambda: clone.get_events("clone_detected"))[0]
    new_address = get_stable_address(clone)
    assert get_stable_address(original) == address != new_address
    wait_until_reachable(original, clone)
    clone.stop_daemon(signal.SIGKILL)
    clone.start_daemon()
    wait_until_settled(hosts)
    assert get_stable_address(clone) == new_address


def test_clone_that_started_in_another_partition_is_detected_after_the_merge(network):
    original, middle, clone = network.add_chain(3)
    start_mesh([original, middle])
    address = get_stable_address(original)
    original.stop_daemon()
    shutil.copy(original.state_directory / "state", clone.state_directory)
    original.start_daemon()
    middle.run_command("ip link set mesh-2 down")
    start_mesh([clone])
    wait_until(lambda: clone.get_counter("directory_searches") > 0)
    # The records of different level 2 groups share no replica. Dropping the replicas' hints has that effect.
    for host in (original, clone):
        host.add_firewall_rule("input", "udp dport 26902 drop")
    middle.run_command("ip link set mesh-2 up")
    wait_until_settled([original, middle, clone])
    time.sleep(7)  # Each publication is repeated after 4 s.
    for host in (original, clone):
        host.run_command("nft delete table inet test")
    assert address in wait_until(lambda: clone.get_events("clone_detected"), timeout_s=90)[0]


def test_clones_of_a_state_file_without_a_restart_hint_are_detected(network):
    original, middle, clone = hosts = network.add_chain(3)
    # A node without neighbors stores its key at once, and has no locator for 3 s.
    original.start_daemon()
    wait_until((original.state_directory / "state").exists)
    original.stop_daemon(signal.SIGKILL)
    shutil.copy(original.state_directory / "state", clone.state_directory)
    for host in (original, clone):
        host.add_firewall_rule("input", "udp dport 26902 drop")
    start_mesh(hosts)
    time.sleep(7)  # The replicas send their last hints after the repeated publication.
    assert get_stable_address(original) == get_stable_address(clone)
    for host in (original, clone):
        host.run_command("nft delete table inet test")
    wait_until(lambda: get_stable_address(original) != get_stable_address(clone), timeout_s=90)


def test_node_without_a_locator_sends_nothing_to_locators(network):
    host, peer = network.add_chain(2)
    # Without IPv6 on the loopback interface, the daemon cannot install a locator.
    with host.force_ipv6_setting("lo/disable_ipv6", 1):
        host.start_daemon()
        address = wait_until(lambda: get_stable_address(host))
        host.run_command("ip route add fd76::1 dev mesh-1")
        wait_until(lambda: host.query_ip("route get fd76::1")[0].get("prefsrc") == address)
        result = host.run_command(["bash", "-c", "echo > /dev/udp/fd76::1/9"], check=False)
        assert "Operation not permitted" in result.stderr

    host.run_command(["sh", "-c", "echo 0 > /proc/sys/net/ipv6/conf/lo/disable_ipv6"])
    peer.start_daemon()
    wait_until_settled([host, peer])
    wait_until(lambda: host.send_ping(f"-I {address} {peer.get_locator()}"))


def test_nothing_is_sent_to_locators_after_the_locator_of_a_killed_daemon_expires(network):
    host, peer = network.start_chain(2, "--lease-seconds", "8")
    address = get_stable_address(host)
    wait_until(lambda: host.send_ping(f"-I {address} {peer.get_locator()}"))
    host.stop_daemon(signal.SIGKILL)
    host.run_command("ip route add fd76::1 dev mesh-1")
    wait_until(lambda: host.query_ip("route get fd76::1")[0].get("prefsrc") == address, timeout_s=60)
    result = host.run_command(["bash", "-c", "echo > /dev/udp/fd76::1/9"], check=False)
    assert "Operation not permitted" in result.stderr


def test_nothing_is_sent_to_locators_while_the_only_locator_is_deprecated(network):
    host, _ = network.add_chain(2)

    def pause_with_two_locators():
        """Returns None if the daemon has replaced a locator first, as it does after 3 s."""
        if host.daemon:
            host.stop_daemon(signal.SIGKILL)
        host.run_command("ip -6 address flush dev lo scope global")
        host.run_command("ip address add fd76:1::1/128 dev lo valid_lft 6 preferred_lft 6")
        host.run_command("ip address add fd76:2::1/128 dev lo valid_lft 300 preferred_lft 0")
        host.start_daemon()
        # While the daemon waits for its first interface, it reports an address that is not installed yet.
        wait_for_tunnels([host])
        stable_address = wait_until(lambda: get_stable_address(host))
        host.daemon.send_signal(signal.SIGSTOP)
        return stable_address if sorted(host.get_kernel_locators()) == ["fd76:1::1", "fd76:2::1"] else None

    address = wait_until(pause_with_two_locators, timeout_s=70)
    host.run_command("ip route add fd76::1 dev mesh-1")
    wait_until(lambda: host.query_ip("route get fd76::1")[0].get("prefsrc") == address, timeout_s=60)
    result = host.run_command(["bash", "-c", "echo > /dev/udp/fd76::1/9"], check=False)
    assert "Operation not permitted" in result.stderr


def test_restarted_daemon_prefers_its_only_inherited_locator(network):
    host, _ = network.add_chain(2)
    host.run_command("ip address add fd76:2::1/128 dev lo valid_lft 300 preferred_lft 0")
    host.start_daemon()
    assert "fd76:" not in host.run_command("ip -6 address show deprecated").stdout


def test_packets_that_waited_for_a_paused_daemon_are_not_delivered(pair):
    client, server = pair
    address = get_stable_address(server)
    server.add_firewall_rule("input", "udp dport 9 counter")
    client.daemon.send_signal(signal.SIGSTOP)
    client.run_command(["bash", "-c", f"echo > /dev/udp/{address}/9"])
    time.sleep(4)
    client.daemon.send_signal(signal.SIGCONT)
    wait_until_reachable(client, server)
    client.run_command(["bash", "-c", f"echo > /dev/udp/{address}/9"])
    wait_until_reachable(client, server)
    assert "counter packets 1 " in server.run_command("nft list table inet test").stdout


def test_wait_for_a_paused_daemon_counts_towards_the_age_of_a_packet(pair):
    client, server = pair
    address = get_stable_address(server)
    server.add_firewall_rule("input", "udp dport 9 counter")
    for host in pair:
        host.daemon.send_signal(signal.SIGSTOP)
    client.run_command(["bash", "-c", f"echo > /dev/udp/{address}/9"])
    for host, pause_s in ((client, 1), (server, 2.3)):
        time.sleep(pause_s)
        host.daemon.send_signal(signal.SIGCONT)
    wait_until(lambda: client.send_ping(address))
    assert "counter packets 0 " in server.run_command("nft list table inet test").stdout


def test_clone_returns_the_correspondents_that_it_took_during_a_partition(network):
    original, client, clone = network.add_chain(3)
    witness = network.add_host()
    network.add_link(client, witness)
    start_mesh([original, client, witness])
    address = start_correspondence(client, original)
    time.sleep(4)  # After the first confirmations, the next are due in about 30 s.
    # The adjacency stays up, so no route changes when the partition ends.
    for hook in ("input", "output"):
        original.add_firewall_rule(hook, "udp dport 26902-26903 drop")
    shutil.copy(original.state_directory / "state", clone.state_directory)
    clone.start_daemon()
    wait_until(lambda: client.get_report("resolve", address)["locator"] == clone.get_locator())
    time.sleep(7)  # The replicas send their last hints after the repeated publication.
    original.run_command("nft delete table inet test")
    wait_until(
        lambda: client.get_report("resolve", address)["locator"] == original.get_locator(), timeout_s=5
    )
