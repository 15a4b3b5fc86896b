"""Gateways, each with a mock upstream that has the same server address:

    client --- near --- far
                 |       |
             upstream  upstream
"""

import signal

import pytest
from daemon_network import wait_until, wait_until_settled

SERVER = "2001:db8::1"
GATEWAY_CONFIG = f'announce = "default"\nhealth-check = "{SERVER}"'


def add_upstream(network, gateway):
    upstream = network.add_host()
    network.add_link(gateway, upstream, "wan")
    upstream.run_command("ip link set lo up")
    upstream.run_command(f"ip address add {SERVER}/64 dev wan-{gateway.name} nodad")
    upstream.run_command("ip route add fc00::/7 via 2001:db8::2")
    upstream.run_command(f"ip address add fe80::1/64 dev wan-{gateway.name} nodad")
    gateway.run_command(f"ip address add 2001:db8::2/128 dev wan-{upstream.name} nodad")
    gateway.run_command(f"ip -6 route add default via fe80::1 dev wan-{upstream.name}")
    return upstream


def identify_upstream(client):
    """Returns "near" or "far", by the hop limit of the server's reply, or None without a reply."""
    output = client.run_command(f"ping -n -c 1 -W 0.2 {SERVER}", check=False).stdout
    if "ttl=" not in output:
        return None
    return "far" if int(output.split("ttl=")[1].split()[0]) > 64 else "near"


@pytest.fixture
def near_upstream(network, chain):
    upstreams = [add_upstream(network, gateway) for gateway in chain[1:]]
    upstreams[1].run_command(f"sysctl net.ipv6.conf.wan-{chain[2].name}.hop_limit=128")
    for gateway in chain[1:]:
        assert gateway.reload_daemon(GATEWAY_CONFIG) is None
        wait_until(lambda: gateway.get_report("status")["announcements"][0]["state"] == "announced")
    wait_until(lambda: identify_upstream(chain[0]) == "near")
    return upstreams[0]


@pytest.mark.parametrize("state", ["no_reply", "no_route"])
def test_failover_through_a_gateway_that_keeps_its_own_default_route(chain, near_upstream, state):
    client, near, _ = chain
    if state == "no_reply":
        near_upstream.add_firewall_rule("input", "drop")
    else:
        near_upstream.run_command(f"ip link set wan-{near.name} down")
    wait_until(lambda: identify_upstream(client) == "far")
    assert near.get_report("status")["announcements"] == [{"prefix": "::/0", "state": state}]
    assert near.query_ip(f"route get {SERVER}")[0]["dev"] == f"wan-{near_upstream.name}"
    if state == "no_reply":
        near_upstream.run_command("nft flush ruleset")
        wait_until(lambda: near.get_report("status")["announcements"][0]["state"] == "announced")
        assert identify_upstream(client) == "far"
        chain[2].reload_daemon()
        wait_until(lambda: identify_upstream(client) == "near")


def test_default_route_captures_no_mesh_address(chain, near_upstream):
    for host in chain:
        assert host.run_command("ip -6 route get fd76:1::1", check=False).returncode != 0
        assert "dev mesh" not in host.run_command("ip -6 route get fc01::1", check=False).stdout
    wait_until_settled(chain)


def test_fixed_prefix_replaces_the_default_route(chain, near_upstream):
    client, near, far = chain
    far.reload_daemon()
    near.reload_daemon('announce = "2001:db8::/48"')
    wait_until(lambda: not client.query_ip("route show default") and identify_upstream(client) == "near")
    assert "118" not in client.run_command("ip -6 rule").stdout
    assert client.query_ip("route show table 118") == []


def test_replies_reach_a_lan_host_before_and_after_a_failover(network, chain, near_upstream):
    lan_host = network.add_host()
    network.add_link(chain[0], lan_host, "lan")
    assert chain[0].reload_daemon(f'lan-interface = "lan-{lan_host.name}"') is None
    wait_until(lambda: identify_upstream(lan_host) == "near")
    near_upstream.add_firewall_rule("input", "drop")
    wait_until(lambda: identify_upstream(lan_host) == "far")


def test_replies_reach_the_stable_address_and_the_locator(chain, near_upstream):
    client = chain[0]
    for source in (client.get_report("status")["stable_address"], client.get_locator()):
        assert f"from {SERVER}" in client.run_command(f"ping -n -c 1 -I {source} {SERVER}").stdout


def test_node_keeps_its_own_uplink(network, chain, near_upstream):
    client = chain[0]
    own_upstream = add_upstream(network, client)
    assert client.query_ip("route show default proto 118")
    assert client.query_ip(f"route get {SERVER}")[0]["dev"] == f"wan-{own_upstream.name}"


def test_failover_after_a_gateway_loses_power(network, chain, near_upstream):
    client, near, far = chain
    for host, peer in ((client, far), (far, client)):
        cost_setting = f'\ninterface-cost = "mesh-{peer.name}=500"'
        assert host.reload_daemon(host.config_path.read_text() + cost_setting) is None
    network.add_link(client, far)
    wait_until(lambda: len(client.get_report("neighbors")) == 2)
    wait_until(lambda: identify_upstream(client) == "near" and client.get_report("neighbors")[0]["is_busy"])
    near.add_firewall_rule("prerouting", "drop")
    near.stop_daemon(signal.SIGKILL)
    wait_until(lambda: identify_upstream(client) == "far")
