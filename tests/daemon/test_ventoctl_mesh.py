"""The commands that ask other nodes."""

from daemon_network import wait_for_tunnels, wait_until, wait_until_settled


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
