"""The priority of link packets, and the tunnels that may carry them."""

import subprocess
import sys
from pathlib import Path

import pytest
from daemon_network import LINK_PORT, wait_until

USER_SPACE_TUNNEL = Path(__file__).with_name("user_space_tunnel.py")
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


def start_user_space_tunnel(host, mode, remote_address):
    """A TUN device is the mesh interface itself, and a TAP device is the port of one."""
    name = "mesh-tunnel" if mode == "tun" else "port"
    command = [sys.executable, USER_SPACE_TUNNEL, mode, name, remote_address]
    assert host.start_process(command, stdout=subprocess.PIPE).stdout.readline() == "ready\n"
    host.run_command(f"ip link set {name} mtu 1340 up")
    if mode == "tap":
        host.run_command("ip link add mesh-tunnel up type bridge")
        host.run_command("ip link set port master mesh-tunnel")


def has_tunnel_neighbor(host):
    return any(neighbor["interface"] == "mesh-tunnel" for neighbor in host.get_report("neighbors"))


@pytest.mark.parametrize("mode, flags", [("tun", []), ("tap", ["--no-stable-address"])], ids=["tun", "tap"])
def test_user_space_tunnel_across_the_mesh_is_no_mesh_link(network, mode, flags):
    first, _, _, last = network.start_chain(4, *flags)
    addresses = {
        host: host.get_report("status")["stable_address"] or host.get_locator() for host in (first, last)
    }
    wait_until(lambda: first.send_ping(addresses[last]))
    for host, peer in [(first, last), (last, first)]:
        start_user_space_tunnel(host, mode, addresses[peer])
        host.run_command(f"ip address add 2001:db8::1:{host.name}/64 dev mesh-tunnel nodad")
    assert " 300 received" in first.run_command(f"ping -q -i 0.01 -c 300 {addresses[last]}").stdout
    wait_until(lambda: any("crosses the mesh" in warning for warning in first.get_events("warning")))
    assert first.get_counter("neighbor_ups") == last.get_counter("neighbor_ups") == 1
    assert first.send_ping(f"2001:db8::1:{last.name}")


def test_tunnel_is_a_mesh_link_only_while_it_has_a_path_of_its_own(network, chain):
    first, _, last = chain
    network.add_link(first, last, "wan")
    first.start_process(["ping", "-q", "-i", "0.01", "-s", "400", last.get_locator()])
    routes = {}
    for host, peer in [(first, last), (last, first)]:
        address = f"2001:db8:1{peer.name}::1"
        host.run_command(f"ip address add 2001:db8:1{host.name}::1/64 dev wan-{peer.name} nodad")
        host.reload_daemon(f'announce = "2001:db8:1{host.name}::/64"\ninterface-cost = "mesh*=16"')
        routes[host] = f"{address} via fe80::1:{peer.name} dev wan-{peer.name}"
        host.run_command(f"ip address add fe80::1:{host.name}/64 dev wan-{peer.name} nodad")
        host.run_command(f"ip route add {routes[host]}")
        start_user_space_tunnel(host, "tun", address)
    wait_until(lambda: "mesh-tunnel" in first.run_command(f"ip route get {last.get_locator()}").stdout)

    for host, route in routes.items():
        host.run_command(f"ip route delete {route}")
    wait_until(lambda: any("crosses the mesh" in warning for warning in first.get_events("warning")))
    wait_until(lambda: not has_tunnel_neighbor(first) and not has_tunnel_neighbor(last))
    assert " 100 received" in first.run_command(f"ping -q -i 0.01 -c 100 {last.get_locator()}").stdout


def test_saved_traffic_meter_loads_after_a_translation_rule(network, pair):
    for host, peer in (pair, pair[::-1]):
        start_user_space_tunnel(host, "tun", peer.get_locator())
    wait_until(lambda: "vento_local" in pair[0].run_command("nft list tables").stdout)
    rule = "type nat hook postrouting priority 100; ct mark set ct mark | 0x20000000 snat ip6 to fd76::1"
    ruleset = f"table inet first {{\nchain translation {{\n{rule}\n}}\n}}\n"
    ruleset += pair[0].run_command("nft list table inet vento_local").stdout
    target = network.add_host()
    target.run_command("nft -f -", stdin_text=ruleset)
    assert "vento_local" in target.run_command("nft list tables").stdout
