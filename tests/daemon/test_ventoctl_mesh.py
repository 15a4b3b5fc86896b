"""The commands that ask other nodes."""

import json
import shutil
import signal
import subprocess
import time

from daemon_network import start_mesh, wait_for_tunnels, wait_until, wait_until_settled
from edge_network import add_lan, get_stable_address
from edge_traffic import Uplink, start_announcing


def start_numbered_hosts(hosts):
    """Host N has the name nodeN, and its links have the cost 20 + N."""
    for host in hosts:
        cost = 20 + int(host.name)
        host.start_daemon(
            f"--host-name=node{host.name}", f"--interface-cost=mesh*={cost}", "--group-sizes=2,2,2,2"
        )
    wait_until_settled(hosts)
    wait_for_tunnels(hosts)


def test_trace_to_a_name_has_the_cost_and_loss_of_each_link(network):
    hosts = network.add_chain(5)
    start_numbered_hosts(hosts)
    hops = hosts[0].get_report("trace", "node4")
    assert [(hop["name"], hop["node_id"], hop["address"], hop["cost"]) for hop in hops] == [
        (f"node{index + 1}", host.get_report("status")["node_id"], host.get_locator(), 20 + index)
        for index, host in enumerate(hosts[1:])
    ]
    assert hosts[0].run_ventoctl("trace", "node0.vento.internal").returncode == 0
    result = hosts[0].run_ventoctl("trace", "absent")
    assert result.returncode == 1 and "no reachable node has the name 'absent'" in result.stderr

    hosts[3].add_firewall_rule("input", "iifname mesh-2 udp dport 26901 numgen inc mod 4 == 0 drop")
    hosts[2].start_process(["ping", "-q", "-i", "0.05", hosts[3].get_locator()])
    wait_until(lambda: any(row["loss_percent"] > 5 for row in hosts[2].get_report("neighbors")))
    losses = [hop["loss_percent"] for hop in hosts[0].get_report("trace", hosts[4].get_locator())]
    assert losses[2] > 0 and losses[:2] + losses[3:] == [0, 0, 0]


def test_trace_works_without_the_daemon(chain):
    first, _, last = chain
    first.socket_path.unlink()
    hops = first.get_report("trace", last.get_locator())
    assert [(hop["cost"], hop["result"]) for hop in hops] == [(None, "forwarded"), (None, "reached")]


def test_topology_has_every_node_and_link(network):
    hosts = network.add_chain(7)
    network.add_link(hosts[1], hosts[4])
    start_numbered_hosts(hosts)
    statuses = [host.get_report("status") for host in hosts]
    result = hosts[0].run_ventoctl("topology")
    assert result.stderr.endswith("7 of 7 known nodes have replied\n")
    graph = json.loads(result.stdout)
    assert (graph["type"], graph["router_id"]) == ("NetworkGraph", statuses[0]["node_id"])
    assert {
        node["id"]: (node["label"], node["local_addresses"], node["properties"]["group_ids"])
        for node in graph["nodes"]
    } == {status["node_id"]: (status["name"], status["locators"], status["group_ids"]) for status in statuses}
    assert sorted((link["source"], link["target"], link["cost"]) for link in graph["links"]) == sorted(
        (status["node_id"], neighbor["node_id"], 20 + int(host.name))
        for host, status in zip(hosts, statuses)
        for neighbor in host.get_report("neighbors")
    )

    hosts[6].daemon.send_signal(signal.SIGSTOP)
    nodes = hosts[0].get_report("topology")["nodes"]
    assert [node["id"] for node in nodes if not node["properties"]["has_replied"]] == [statuses[6]["node_id"]]


def test_topology_shows_each_router_and_what_has_degraded(network, chain, tmp_path):
    gateway, relay, home = chain
    Uplink(gateway, 1)
    start_announcing(gateway, 'announce = ["default", "2001:db8:9::/48"]')
    settings = 'location = "-33.8688, 151.209301"\ninterface-rate = "mesh-2=%d"'
    assert relay.reload_daemon(settings % 264_000) is None
    gateway_id, relay_id, home_id = (host.get_report("status")["node_id"] for host in chain)
    wait_until(lambda: home.send_ping("2001:db8:9::1"))
    origins = {route["prefix"]: route["origin"] for route in home.get_report("routes") if route["origin"]}
    assert origins == dict.fromkeys(["::/0", "2001:db8:9::/48"], get_stable_address(gateway))
    assert home.reload_daemon(add_lan(network, home)[1]) is None
    home.start_process(["ping", "-q", "-i", "0.02", "-s", "1200", relay.get_locator()])

    def collect_busy_graph():
        graph = gateway.get_report("topology")
        links = {(link["source"], link["target"]): link["properties"] for link in graph["links"]}
        is_busy = links[relay_id, home_id]["traffic_kbit"] > 100 > links[relay_id, gateway_id]["traffic_kbit"]
        return is_busy and links[relay_id, home_id]["rate_kbit"] == 264_000 and graph

    wait_until(lambda: home.get_report("status")["ipv4_gateway"])
    graph = wait_until(collect_busy_graph)
    nodes = {node["id"]: node["properties"] for node in graph["nodes"]}
    assert [(nodes[key]["is_gateway"], nodes[key]["gateway"], nodes[key]["location"]) for key in nodes] == [
        (True, None, None),
        (False, None, {"latitude": -33.8688, "longitude": 151.2093}),
        (False, gateway_id, None),
    ]
    assert {node["version"] for node in nodes.values()} == {home.get_report("status")["version"]}
    assert all(0 <= node["cpu_percent"] <= 100 for node in nodes.values())

    # The load of the test host must not show as a change.
    for node in nodes.values():
        node["cpu_percent"] = None
    (tmp_path / "mesh.json").write_text(json.dumps(graph))

    def list_changes():
        rows = gateway.get_report("topology", "--compare", tmp_path / "mesh.json")
        return [(row["change"], row["router_id"], row["before"], row["now"]) for row in rows]

    assert relay.reload_daemon(settings % 8000) is None
    wait_until(lambda: ("rate_kbit", relay_id, 264_000, 8000) in list_changes())
    home.run_command("ip link set mesh-1 down")
    wait_until(lambda: ("router_gone", home_id, None, None) in list_changes())


def test_trace_does_not_take_a_rejection_on_the_path_for_the_destination(chain):
    first, router, last = chain
    router.add_firewall_rule("prerouting", "udp dport 33434 reject")
    result = first.run_ventoctl("trace", last.get_locator(), "--json")
    assert (result.returncode, json.loads(result.stdout)[-1]["result"]) == (1, "unreachable")


def test_topology_has_each_router_that_started_from_one_state_file(network):
    original, *clones = hosts = network.add_chain(3)
    original.start_daemon()
    original.get_locator()
    for clone in clones:
        shutil.copy(original.state_directory / "state", clone.state_directory)
        clone.start_daemon()
    wait_until_settled(hosts)
    graph = original.get_report("topology")
    locators = {node["id"]: node["local_addresses"][0] for node in graph["nodes"]}
    first, second, third = (host.get_locator() for host in hosts)
    assert sorted((locators[link["source"]], locators[link["target"]]) for link in graph["links"]) == sorted(
        [(first, second), (second, first), (second, third), (third, second)]
    )


def test_topology_reaches_the_nodes_around_a_paused_daemon(network):
    first, paused, junction, *_ = hosts = network.add_chain(5)
    bypass = network.add_chain(2)
    network.add_link(first, bypass[0])
    network.add_link(bypass[1], junction)
    start_mesh(hosts + bypass)
    paused_id = paused.get_report("status")["node_id"]
    paused.daemon.send_signal(signal.SIGSTOP)
    nodes = first.get_report("topology")["nodes"]
    assert len(nodes) == 7
    assert [node["id"] for node in nodes if not node["properties"]["has_replied"]] == [paused_id]


def test_overlapping_topology_clients_get_the_whole_mesh(chain):
    command = [*chain[0].files.get_ventoctl_command(), "topology"]
    clients = []
    for _ in range(40):
        clients.append(chain[0].start_process(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        time.sleep(0.02)
    for client in clients:
        output = client.communicate(timeout=60)[0]
        assert client.returncode == 0 and len(json.loads(output)["nodes"]) == 3


def test_watch_fails_if_the_daemon_does_not_answer(pair):
    pair[0].daemon.send_signal(signal.SIGSTOP)
    assert pair[0].start_process([*pair[0].files.get_ventoctl_command(), "watch"]).wait(15) == 1
