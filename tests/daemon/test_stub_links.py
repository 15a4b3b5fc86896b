"""The links between a hub and its leaves are probed slowly."""

import time

from daemon_network import wait_until

LEAF_COUNT = 8
# An idle stub link is not measured, and an MTU search at the default rate takes 15 s.
RATE_FLAG = "--interface-rate=mesh*=100000"


def start_star(network):
    hub, *leaves = (network.add_host() for _ in range(1 + LEAF_COUNT))
    for leaf in leaves:
        network.add_link(hub, leaf)
    for host in (hub, *leaves):
        host.start_daemon(RATE_FLAG)
    for leaf in leaves:
        wait_until(lambda: leaf.send_ping(hub.get_locator()))
    return hub, leaves


def count_sent_packets(host, duration_s):
    initial_count = host.get_counter("sent_packets")
    time.sleep(duration_s)
    return host.get_counter("sent_packets") - initial_count


def test_busy_leaf_probes_often_only_while_it_has_a_second_neighbor(network):
    hub, (leaf, other, *_) = start_star(network)
    leaf.start_process(["ping", "-q", "-i", "0.05", hub.get_locator()])
    wait_until(lambda: leaf.get_report("neighbors")[0]["is_busy"])
    # An ordinary leaf link has over 12 packets in that time.
    wait_until(lambda: count_sent_packets(leaf, 3) <= 3)
    network.add_link(leaf, other)
    wait_until(lambda: len(leaf.get_report("neighbors")) == 2)
    time.sleep(1)
    wait_until(lambda: count_sent_packets(leaf, 2) >= 12)
    assert not hub.get_events("neighbor_lost") and not leaf.get_events("neighbor_lost")


def test_both_ends_of_a_stub_link_find_its_mtu(network):
    hub, leaves = start_star(network)
    leaf = network.add_host()
    switch = network.add_segment([hub, leaf])
    for index, host in enumerate((hub, leaf)):
        switch.run_command(f"ip link set mesh{index}-{host.name} mtu 1400")
    leaf.start_daemon(RATE_FLAG)
    wait_until(lambda: hub.get_events("link_mtu") and leaf.get_events("link_mtu"))
    assert hub.get_events("link_mtu")[0].split()[-2] == leaf.get_events("link_mtu")[0].split()[-2]
    wait_until(lambda: leaves[0].send_ping(f"-s 1452 {leaf.get_locator()}"))
