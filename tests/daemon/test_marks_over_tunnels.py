"""The daemon's packet marks do not reroute the outer packets of a mesh link that is a tunnel."""

import pytest
from daemon_network import start_mesh, wait_until
from edge_network import IPV4_SERVER, SERVER, run_script, send_datagram, transfer_bytes
from test_daemon_sessions import add_gateway, add_home


def add_vxlan_link(network, first, second, underlay, mtu=1500):
    """`underlay` is the format of the outer addresses."""
    network.add_link(first, second, "lower")
    for host, peer, suffix in ((first, second, 1), (second, first, 2)):
        address, remote, device = underlay.format(suffix), underlay.format(3 - suffix), f"lower-{peer.name}"
        run_script(
            host,
            f"ip link set {device} mtu 1600",
            f"ip address add {address}/{'64 nodad' if ':' in address else 24} dev {device}",
            f"ip link add mesh-tunnel up mtu {mtu} type vxlan id 5 dstport 4789 remote {remote}",
        )


@pytest.mark.parametrize(
    "underlay, server, far_setting",
    [
        ("2001:db8:77::{}", SERVER, 'announce = "::/0"\nno-stable-address = true'),
        ("2001:db8:77::{}", SERVER, 'announce = "default"'),
        ("192.0.2.{}", IPV4_SERVER, 'announce = "default"'),
    ],
    ids=["bypass", "ipv6_slot", "ipv4_slot"],
)
def test_next_gateway_is_reachable_across_a_vxlan_link(network, underlay, server, far_setting):
    near, router = network.add_chain(2)
    relay, far = network.add_chain(2)
    add_vxlan_link(network, router, relay, underlay)
    start_mesh([near, router, relay, far])
    add_gateway(network, near)
    host = add_home(network, router)
    wait_until(lambda: send_datagram(host, server) and router.get_report("status")["ipv6_gateway"])
    add_gateway(network, far, 1)
    assert far.reload_daemon(far_setting) is None
    assert transfer_bytes(host, server, 1, 10)
    near.add_firewall_rule("prerouting", 'iifname "mesh*" drop')
    near.add_firewall_rule("postrouting", 'oifname "mesh*" drop')
    rule_command = f"ip -{6 if server == SERVER else 4} rule"

    def has_mark_rule():
        send_datagram(host, server, 0.1)
        return any(mark in router.run_command(rule_command).stdout for mark in ("0x1000000/", "0x20000000/"))

    wait_until(has_mark_rule)
    assert transfer_bytes(host, server, 100_000, 10)
    assert has_mark_rule()


def test_small_packets_reach_the_gateway_across_a_narrow_vxlan_link(network):
    router, gateway = hosts = [network.add_host() for _ in range(2)]
    add_vxlan_link(network, router, gateway, "2001:db8:77::{}", 1280)
    start_mesh(hosts)
    add_gateway(network, gateway)

    def has_small_packet_route():
        send_datagram(router, SERVER, 0.1)
        return "2000::/3" in router.run_command("ip -6 route show table 128", check=False).stdout

    wait_until(has_small_packet_route)
    wait_until(lambda: "vento_small" in router.run_command("nft list tables").stdout)
    assert transfer_bytes(router, SERVER, 100_000, 10)
