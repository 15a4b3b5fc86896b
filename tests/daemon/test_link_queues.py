"""User traffic fills the first-in, first-out queue of a loss-free bridge."""

import socket
import time

import pytest
from daemon_network import start_mesh


@pytest.mark.parametrize("other_host_count", [0, 2], ids=["point_to_point", "shared_segment"])
def test_burst_of_user_traffic_does_not_end_the_adjacency(network, other_host_count):
    source, sender = network.add_chain(2)
    receiver, *others = (network.add_host() for _ in range(1 + other_host_count))
    switch = network.add_segment([sender, receiver, *others])
    for index, host in enumerate(others, 2):
        switch.run_command(f"bridge link set dev mesh{index}-{host.name} isolated on")
    switch.run_command(f"bridge link set dev mesh0-{sender.name} isolated on")
    interface = f"mesh0-{switch.name}"
    sender.run_command(f"tc qdisc add dev {interface} root handle 1: tbf rate 512kbit burst 4000 latency 1s")
    sender.run_command(f"tc qdisc add dev {interface} parent 1:1 pfifo limit 1000")
    start_mesh([source, sender, receiver, *others])
    destination = (receiver.get_locator(), 9)
    # Replies would make the receiver probe sooner.
    receiver.add_firewall_rule("input", "udp dport 9 counter drop")
    with source.namespace.enter(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as client:
        # 8 s at 512 kbit/s, which exceeds the failure timeout of both a busy and an idle link.
        for _ in range(400):
            client.sendto(bytes(1200), destination)
    time.sleep(12)
    assert "packets 400 " in receiver.run_command("nft list table inet test").stdout
    assert not sender.get_events("neighbor_lost") + receiver.get_events("neighbor_lost")
