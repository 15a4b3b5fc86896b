"""The commands that ask other nodes."""

import json
import shutil
import signal
import subprocess
import time

from daemon_network import start_mesh, wait_for_tunnels, wait_until, wait_until_settled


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
