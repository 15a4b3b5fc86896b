"""VLANs and WireGuard."""

import time

import pytest
from daemon_network import wait_until
from edge_network import get_stable_address, run_script
from radio_network import EchoFlow, start_daemons

pytestmark = pytest.mark.long_radio


def measure_failover(first, second, device):
    """Returns the outage of a flow between two hosts with two links, when `device` silently fails."""
    wait_until(lambda: len(first.get_report("neighbors")) == len(second.get_report("neighbors")) == 2)
    flow = EchoFlow(first, get_stable_address(second))
    time.sleep(5)
    for host in (first, second):
        host.run_command(f"tc qdisc add dev {device} root netem loss 100%")
    time.sleep(1)
    return flow.stop_and_measure_outage()


def test_vlans_of_one_trunk_are_separate_links(network):
    hosts = [network.add_host(), network.add_host()]
    network.add_vlans(*hosts, [10, 20])
    start_daemons(hosts, "--interface-cost", "mesh-vlan10=16,mesh-vlan20=64")
    assert 0 < measure_failover(*hosts, "mesh-vlan10") < 1


def test_wireguard_link_fails_over_to_a_radio(network):
    hosts = network.add_mesh_points(2, [(0, 1)])
    network.add_wireguard_link(*hosts)
    start_daemons(hosts, "--interface-cost", "mesh-wg=16,mesh-radio=64")
    assert hosts[0].list_doctor_problems() == []
    assert 0 < measure_failover(*hosts, "mesh-wg") < 1


def test_doctor_names_wireguard_peers_that_cannot_be_neighbors(network):
    hub, first, second, third = [network.add_host() for _ in range(4)]
    network.add_wireguard_link(hub, first)
    network.add_wireguard_link(hub, second)
    network.add_wireguard_link(hub, third, "mesh-unicast", "fc00::/7,fe80::/64")
    hub.start_daemon()
    problems = "\n".join(hub.list_doctor_problems())
    assert "mesh-wg has several WireGuard peers" in problems
    assert "mesh-unicast has no WireGuard peer with allowed-ips ::/0" in problems
    assert hub.run_ventoctl("doctor").returncode == 1


def test_wireguard_hub_with_one_device_for_each_peer(network):
    hub, *leaves = [network.add_host() for _ in range(3)]
    for leaf in leaves:
        network.add_wireguard_link(hub, leaf, f"mesh-wg{leaf.name}")
    start_daemons([*leaves, hub])
    wait_until(lambda: leaves[0].send_ping(get_stable_address(leaves[1])))
    assert hub.list_doctor_problems() == []


def test_vxlan_makes_every_peer_of_a_wireguard_device_a_neighbor(network):
    hub, *leaves = hosts = [network.add_host() for _ in range(3)]
    addresses = {host: f"10.9.0.{1 + index}" for index, host in enumerate(hosts)}
    for leaf in leaves:
        network.add_wireguard_link(hub, leaf, "wg0", f"{addresses[hub]}/32,{addresses[leaf]}/32")
    for host in hosts:
        run_script(
            host,
            f"ip address add {addresses[host]}/24 dev wg0",
            "ip link add mesh-wg up type vxlan id 1 dev wg0 dstport 4789",
            *(
                f"bridge fdb append 00:00:00:00:00:00 dev mesh-wg dst {addresses[peer]}"
                for peer in (leaves if host is hub else [hub])
            ),
        )
    start_daemons(hosts)
    assert [len(host.get_report("neighbors")) for host in hosts] == [2, 1, 1]
    wait_until(lambda: leaves[0].send_ping(get_stable_address(leaves[1])))
    assert hub.list_doctor_problems() == []
