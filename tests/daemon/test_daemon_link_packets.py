"""The priority and the firewall mark of link packets."""

import sys

import pytest
from daemon_network import LINK_PORT, wait_until

FLOOD = """
import socket, sys, time
sender = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
while True:
    sender.sendto(bytes(1200), (sys.argv[1], 9))
    time.sleep(0.002)
"""


def test_control_packets_bypass_a_full_queue(pair):
    sender, receiver = pair
    sender.run_command("ip link set mesh-1 txqueuelen 25")
    sender.run_command("tc qdisc add dev mesh-1 root handle 1: tbf rate 256kbit burst 2000 latency 1s")
    sender.run_command("tc qdisc add dev mesh-1 parent 1:1 pfifo_fast")
    sender.start_process([sys.executable, "-c", FLOOD, receiver.get_locator()])
    wait_until(lambda: "dropped 0," not in sender.run_command("tc -s qdisc show dev mesh-1").stdout)
    # The receiver counts from an earlier time, and is read later, than the sender.
    receiver.add_firewall_rule("input", f"udp dport {LINK_PORT} counter")
    sender.add_firewall_rule("output", f"udp dport {LINK_PORT} counter")

    def get_packet_count(host):
        return int(host.run_command("nft list table inet test").stdout.split("packets ")[1].split()[0])

    wait_until(lambda: get_packet_count(sender) >= 20)
    max_in_flight_count = 2
    assert get_packet_count(sender) - max_in_flight_count <= get_packet_count(receiver)


@pytest.mark.parametrize("endpoint, is_bridged", [("stable_address", False), ("locator", True)])
def test_tunnel_across_the_mesh_is_no_mesh_link(network, endpoint, is_bridged):
    first, _, _, last = network.start_chain(4)
    addresses = {
        host: host.get_locator() if endpoint == "locator" else host.get_report("status")[endpoint]
        for host in (first, last)
    }
    wait_until(lambda: first.send_ping(addresses[last]))
    for host, peer in [(first, last), (last, first)]:
        tunnel = f"type vxlan id 5 dstport 4789 local {addresses[host]} remote {addresses[peer]}"
        if is_bridged:
            host.run_command("ip link add mesh-tunnel up type bridge")
            host.run_command(f"ip link add port up master mesh-tunnel {tunnel}")
        else:
            host.run_command(f"ip link add mesh-tunnel up {tunnel}")
        host.run_command(f"ip address add 2001:db8::1:{host.name}/64 dev mesh-tunnel nodad")
    assert " 300 received" in first.run_command(f"ping -q -i 0.01 -c 300 {addresses[last]}").stdout
    assert [neighbor["interface"] for neighbor in first.get_report("neighbors")] == ["mesh-1"]
    assert first.send_ping(f"2001:db8::1:{last.name}")
