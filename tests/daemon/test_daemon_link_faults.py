"""Link faults that last through a start or a restart, and packets from before a restart."""

import json
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from daemon_network import LINK_PORT, start_mesh, wait_until, wait_until_settled

DROP_MULTICAST = "ip6 daddr ff00::/8 counter drop"
FRAME_REPLAYER = Path(__file__).with_name("replay_frames.py")


def get_dropped_count(host):
    return int(re.search(r"counter packets (\d+)", host.run_command("nft list ruleset").stdout)[1])


def start_recording(host, interface):
    replayer = host.start_process(
        [sys.executable, FRAME_REPLAYER, interface], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    replayer.stdout.readline()
    return replayer


def test_mesh_forms_with_multicast_in_one_direction_only(network):
    hosts = network.add_chain(2)
    hosts[0].add_firewall_rule("input", DROP_MULTICAST)
    start_mesh(hosts)
    assert get_dropped_count(hosts[0]) > 0


def test_link_that_loses_all_multicast_keeps_its_traffic_and_leases(network):
    first, second = hosts = network.start_chain(2, "--lease-seconds=10")
    for host in hosts:
        host.add_firewall_rule("input", DROP_MULTICAST)
    assert " 60 received" in first.run_command(f"ping -q -c 60 -i 0.2 {second.get_locator()}").stdout
    assert [host.get_counter("neighbor_downs") for host in hosts] == [0, 0]


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
def test_restart_behind_a_link_that_loses_all_multicast(pair, signal_number):
    for host in pair:
        host.add_firewall_rule("input", DROP_MULTICAST)
    pair[0].stop_daemon(signal_number)
    pair[0].start_daemon()
    wait_until(lambda: pair[0].get_counter("neighbor_ups") == 1)
    wait_until_settled(pair)


def test_link_that_starts_one_way_is_used_only_after_its_repair(network):
    hosts = network.add_chain(2)
    hosts[0].add_firewall_rule("input", "iifname mesh-1 drop")
    for host in hosts:
        start_mesh([host])
    assert hosts[1].get_counter("received_packets") > 0
    assert [host.get_counter("neighbor_ups") for host in hosts] == [0, 0]
    hosts[0].run_command("nft flush ruleset")
    wait_until_settled(hosts)


def test_all_interfaces_of_a_chain_share_a_mac_address(network):
    hosts = network.add_chain(3)
    for first, second in zip(hosts, hosts[1:]):
        first.run_command(f"ip link set mesh-{second.name} address 02:00:00:00:00:01")
        second.run_command(f"ip link set mesh-{first.name} address 02:00:00:00:00:01")
    start_mesh(hosts)


@pytest.mark.parametrize("restarted_index", range(2), ids=["sender", "receiver"])
def test_packets_that_first_arrive_after_a_restart_change_nothing(network, restarted_index):
    sender, receiver = hosts = network.add_chain(2)
    replayer = start_recording(sender, "mesh-1")
    start_mesh(hosts)
    # The receiver has not seen these packets, so its replay window cannot reject them.
    receiver.add_firewall_rule("input", f"ip6 daddr fe80::/10 udp dport {LINK_PORT} counter drop")
    wait_until(lambda: get_dropped_count(receiver) > 0)
    hosts[restarted_index].stop_daemon()
    receiver.run_command("nft flush ruleset")
    hosts[restarted_index].start_daemon()
    wait_until(lambda: hosts[restarted_index].get_counter("neighbor_ups") == 1)
    wait_until_settled(hosts)
    previous = receiver.get_report("status")["counters"]

    frame_count = json.loads(replayer.communicate("\n")[0])
    wait_until(lambda: receiver.get_counter("received_packets") >= previous["received_packets"] + frame_count)
    wait_until_settled(hosts)
    for name in ("neighbor_ups", "neighbor_downs"):
        assert receiver.get_counter(name) == previous[name]


def test_both_ends_suspect_a_one_way_cut_before_they_lose_the_adjacency(network):
    first, _, last = hosts = network.add_chain(3)
    network.add_link(first, last)
    start_mesh(hosts)
    first.start_process(["ping", "-q", "-i", "0.05", last.get_locator()])
    wait_until(lambda: any(neighbor["is_busy"] for neighbor in first.get_report("neighbors")))
    last.add_firewall_rule("prerouting", "iifname mesh-0 drop")
    for host in (first, last):
        wait_until(lambda: host.get_events("neighbor_lost"))
        assert host.get_events("neighbor_lost")[0] in host.get_events("neighbor_suspected")
    wait_until(lambda: first.send_ping(last.get_locator()))


def test_echo_replies_do_not_keep_a_lossy_link_busy(pair):
    first, second = pair
    for host in pair:
        host.add_firewall_rule("input", f"udp dport {LINK_PORT} numgen inc mod 2 == 0 drop")
    ping = first.start_process(["ping", "-q", "-i", "0.05", second.get_locator()])
    wait_until(lambda: all(host.get_report("neighbors")[0]["is_busy"] for host in pair))
    ping.kill()
    wait_until(lambda: not any(host.get_report("neighbors")[0]["is_busy"] for host in pair))
