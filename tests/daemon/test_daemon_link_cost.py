"""Traffic leaves a slow or lossy direct link for two fast hops."""

import subprocess

import pytest
from daemon_network import start_mesh, wait_until


def build_triangle(network, direct_rate):
    """Returns the two ends of the direct link, after the daemons have settled."""
    first, middle, last = hosts = network.add_chain(3)
    network.add_link(first, last)
    for host in hosts:
        for peer in set(hosts) - {host}:
            rate = "100mbit" if middle in (host, peer) else direct_rate
            host.run_command(f"tc qdisc add dev mesh-{peer.name} root tbf rate {rate} burst 4k latency 200ms")
    start_mesh(hosts)
    return first, last


def get_route_device(source, target):
    return source.query_ip(f"route get {target.get_locator()}")[0]["dev"]


def uses_direct_link(source, target):
    return get_route_device(source, target) == f"mesh-{target.name}"


def wait_for_detour(first, last):
    wait_until(lambda: not uses_direct_link(first, last) and not uses_direct_link(last, first))


@pytest.mark.parametrize("direct_rate", ["256kbit", "10mbit"])
def test_slow_link_is_avoided(network, direct_rate):
    wait_for_detour(*build_triangle(network, direct_rate))


@pytest.mark.parametrize("fast_name", ["mesha", "meshb"])
def test_both_directions_use_the_faster_parallel_link(network, fast_name):
    first, last = network.add_host(), network.add_host()
    directions = [(first, last), (last, first)]
    for name in ("mesha", "meshb"):
        network.add_link(first, last, name)
        rate = "300mbit" if name == fast_name else "10mbit"
        for host, peer in directions:
            host.run_command(
                f"tc qdisc add dev {name}-{peer.name} root tbf rate {rate} burst 4k latency 200ms"
            )
    start_mesh([first, last])

    def uses_fast_link(host, peer):
        rates = [neighbor["rate_kbit"] for neighbor in host.get_report("neighbors")]
        return len(rates) == 2 and all(rates) and get_route_device(host, peer) == f"{fast_name}-{peer.name}"

    wait_until(lambda: all(uses_fast_link(*direction) for direction in directions))


@pytest.mark.parametrize(
    "match",
    ["numgen random mod 100 < 30", "ip6 daddr ff00::/8 numgen random mod 100 < 80"],
    ids=["unicast", "multicast"],
)
def test_degraded_link_is_left(network, match):
    first, last = build_triangle(network, "100mbit")
    first.start_process(["ping", "-q", "-i", "0.05", last.get_locator()], stdout=subprocess.DEVNULL)
    wait_until(lambda: uses_direct_link(first, last))
    for host, peer in ((first, last), (last, first)):
        host.add_firewall_rule("prerouting", f"iifname mesh-{peer.name} {match} drop")
    wait_for_detour(first, last)
