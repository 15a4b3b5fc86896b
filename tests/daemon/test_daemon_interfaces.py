"""Interface and link faults that heal without an operator."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from daemon_network import LINK_PORT, start_mesh, wait_until, wait_until_settled

FRAME_REPLAYER = Path(__file__).with_name("replay_frames.py")


def test_interface_appears_late(network):
    hosts = [network.add_host(), network.add_host()]
    for host in hosts:
        start_mesh([host])
    network.add_link(*hosts)
    wait_until_settled(hosts)


def test_interface_is_recreated_with_a_new_index(network, pair):
    [previous] = pair[0].get_report("interfaces")
    pair[0].run_command("ip link delete mesh-1")
    network.add_link(*pair)
    wait_until_settled(pair)
    [current] = pair[0].get_report("interfaces")
    assert current["index"] != previous["index"]


@pytest.mark.parametrize(
    "commands",
    [
        ["ip link set mesh-1 address 02:00:00:00:00:99"],
        ["ip link set mesh-1 down", "ip link set mesh-1 up"],
        ["ip link set mesh-1 down", "ip link set mesh-1 name mesh-new", "ip link set mesh-new up"],
        ["ip link set mesh-1 mtu 1000", "ip link set mesh-1 mtu 1500"],
        ["sysctl net.ipv6.conf.mesh-1.disable_ipv6=1", "sysctl net.ipv6.conf.mesh-1.disable_ipv6=0"],
    ],
    ids=["mac_address", "down_and_up", "rename", "small_mtu", "disable_ipv6"],
)
def test_interface_changes(pair, commands):
    for command in commands:
        pair[0].run_command(command)
    wait_until_settled(pair)


def test_neighbors_share_a_mac_address(network):
    first, second = network.add_chain(2)
    first.run_command("ip link set mesh-1 address 02:00:00:00:00:01")
    second.run_command("ip link set mesh-0 address 02:00:00:00:00:01")
    start_mesh([first, second])


def test_kernel_link_local_address_stays_tentative(network):
    hosts = [network.add_host(), network.add_host()]
    for host in hosts:
        host.run_command("sysctl net.ipv6.conf.default.dad_transmits=200")
    network.add_link(*hosts)
    start_mesh(hosts)
    assert wait_until(lambda: "tentative" in hosts[0].run_command("ip -6 address show dev mesh-1").stdout)


def test_two_interfaces_share_a_segment(network):
    first, second = network.add_host(), network.add_host()
    network.add_segment([first, first, second])
    start_mesh([first, second])
    assert {neighbor["node_id"] for neighbor in first.get_report("neighbors")} == {
        second.get_report("status")["node_id"]
    }
    first.run_command("ip link set mesh0-2 down")
    wait_until_settled([first, second])


def add_slow_segment(network, hosts):
    switch = network.add_segment(hosts)
    for index, host in enumerate(hosts):
        switch.run_command(
            f"tc qdisc add dev mesh{index}-{host.name} root tbf rate 256kbit burst 3000 latency 200ms"
        )
    return switch


def test_40_nodes_share_a_slow_segment(network):
    hosts = [network.add_host() for _ in range(40)]
    add_slow_segment(network, hosts)
    for host in hosts:
        host.start_daemon()
    wait_until_settled(hosts, timeout_s=120)


def test_two_networks_merge_on_a_slow_segment(network):
    hosts = [network.add_host() for _ in range(40)]
    switch = add_slow_segment(network, hosts)
    switch.run_command("ip link add name other up type bridge mcast_snooping 0")

    def move_ports(bridge):
        commands = [f"link set mesh{index}-{hosts[index].name} master {bridge}\n" for index in range(15)]
        switch.run_command("ip -batch -", stdin_text="".join(commands))

    def has_network_count(count):
        statuses = [host.get_report("status") for host in hosts]
        has_single_locators = all(len(status["locators"]) == 1 for status in statuses)
        return has_single_locators and len({status["network_id"] for status in statuses}) == count

    move_ports("other")
    for host in hosts:
        host.start_daemon()
    wait_until(lambda: has_network_count(2), 120)
    move_ports("segment")
    wait_until(lambda: has_network_count(1), 120)
    wait_until_settled(hosts[::8])


@pytest.mark.parametrize(
    "rule",
    ["ip6 daddr ff00::/8 numgen inc mod 10 < 7 drop", "ip6 daddr ff00::/8 meta l4proto icmpv6 drop"],
    ids=["most_multicast", "all_neighbor_discovery"],
)
def test_mesh_forms_despite_multicast_loss(network, rule):
    hosts = network.add_chain(2)
    for host in hosts:
        host.add_firewall_rule("input", rule)
    start_mesh(hosts)


@pytest.mark.parametrize("packet_index", range(5))
@pytest.mark.parametrize("host_index", range(2))
def test_one_handshake_packet_is_lost(network, host_index, packet_index):
    hosts = network.add_chain(2)
    hosts[host_index].add_firewall_rule(
        "input", f"udp dport {LINK_PORT} numgen inc mod 1000000 == {packet_index} counter drop"
    )
    start_mesh(hosts)
    assert "counter packets 1 " in hosts[host_index].run_command("nft list ruleset").stdout


def test_mtu_of_1280(network):
    first, second = network.add_chain(2)
    first.run_command("ip link set mesh-1 mtu 1280")
    second.run_command("ip link set mesh-0 mtu 1280")
    start_mesh([first, second])
    first.run_command(f"ping -c 1 -s 1232 -M do {second.get_locator()}")


@pytest.mark.parametrize(
    "rule", ["drop", "ip6 daddr != ff00::/8 numgen inc mod 10 < 8 drop"], ids=["one_way", "most_unicast"]
)
def test_routes_avoid_a_faulty_link(network, rule):
    first, _, third = hosts = network.add_chain(3)
    network.add_link(first, third)
    start_mesh(hosts)

    def get_output_interfaces():
        pairs = ((first, third), (third, first))
        return "".join(
            source.run_command(f"ip -6 route get {target.get_locator()}", check=False).stdout
            for source, target in pairs
        )

    wait_until(lambda: "mesh-1" not in get_output_interfaces())
    first.add_firewall_rule("prerouting", f"iifname mesh-2 {rule}")
    wait_until(lambda: third.send_ping(first.get_locator()) and get_output_interfaces().count("mesh-1") == 2)


def test_replay_of_packets_from_before_a_restart(network):
    first, second = hosts = network.add_chain(2)
    replayer = first.start_process(
        [sys.executable, FRAME_REPLAYER, "mesh-1"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    replayer.stdout.readline()
    start_mesh(hosts)
    first.stop_daemon()
    first.start_daemon()
    wait_until(lambda: second.get_counter("neighbor_ups") == 2)
    wait_until_settled(hosts)
    previous = second.get_report("status")

    frame_count = json.loads(replayer.communicate("\n")[0])
    assert frame_count > 0
    wait_until(
        lambda: second.get_counter("received_packets")
        >= previous["counters"]["received_packets"] + frame_count
    )
    assert second.get_counter("replayed_packets") > previous["counters"]["replayed_packets"]
    assert second.get_counter("neighbor_downs") == previous["counters"]["neighbor_downs"]
    assert first.send_ping(previous["locators"][0])


def test_malformed_packets_are_counted_and_dropped(pair):
    first, second = pair
    [interface] = second.get_report("interfaces")
    sizes = [0, 1, 40, 1232, 1400]
    script = f"""
import random, socket
destination = ("{interface["address"]}", {LINK_PORT}, 0, socket.if_nametoindex("mesh-1"))
for size in {sizes}:
    socket.socket(socket.AF_INET6, socket.SOCK_DGRAM).sendto(random.Random(size).randbytes(size), destination)
"""
    first.run_command([sys.executable, "-c", script])
    wait_until(
        lambda: second.get_counter("malformed_packets") + second.get_counter("unauthenticated_packets")
        == len(sizes)
    )
    assert second.get_counter("neighbor_downs") == 0
    assert first.send_ping(second.get_locator())
