"""The removal procedure of the documentation leaves none of the daemon's routing or filtering."""

from pathlib import Path

from daemon_network import start_mesh, wait_until
from edge_network import add_lan, run_script
from edge_traffic import SERVERS, UdpFlow, Uplink, start_announcing


def read_kernel_state(host):
    commands = [
        "ip -4 rule",
        "ip -6 rule",
        "ip -4 route show table all",
        "ip -6 route show table all",
        "ip nexthop",
        "nft list tables",
        "sysctl -a -r ipv4.conf.*.forwarding",
    ]
    lines = [line for command in commands for line in host.run_command(command).stdout.splitlines()]
    # Locators expire, and link-local addresses stay.
    return sorted(line for line in lines if "proto kernel" not in line or " fc" in f" {line}")


def test_documented_removal_restores_routes_rules_and_tables(network):
    manual = (Path(__file__).parents[2] / "docs/configuration.md").read_text()
    script = manual.split("\n## Removing a node\n")[1].split("```sh\n")[1].split("```")[0]
    router, gateway = nodes = network.add_chain(2)
    uplink = Uplink(gateway, 1)
    host, setting = add_lan(network, router)
    for node in nodes:
        node.run_command("ip link set lo up")
    expected_states = [read_kernel_state(node) for node in nodes]
    start_mesh(nodes)
    start_announcing(gateway)
    router.reload_daemon(setting)
    flows = [UdpFlow(host, server) for server in SERVERS]
    uplink.wait_for_flows(flows)
    wait_until(lambda: flows[0].query_source() and router.get_report("status")["ipv6_gateway"])
    for node in nodes:
        assert node.reload_daemon("") is None
        node.stop_daemon()
        run_script(node, script)
    assert [read_kernel_state(node) for node in nodes] == expected_states
