"""A restart among 30 routers that share a slow segment."""

import time

from daemon_network import wait_until
from known_issues import expect_known_issue, mark_known_issue

HOST_COUNT = 30
RATE_KBIT = 256


def has_one_network(hosts):
    statuses = [host.get_report("status") for host in hosts]
    is_placed = all(len(status["locators"]) == 1 and status["group_ids"] for status in statuses)
    return is_placed and len({status["network_id"] for status in statuses}) == 1


def start_segment(network):
    """Returns hosts that have settled and are then configured for RATE_KBIT, and their bridge."""
    hosts = [network.add_host() for _ in range(HOST_COUNT)]
    switch = network.add_segment(hosts)
    for host in hosts:
        host.start_daemon()
    wait_until(lambda: has_one_network(hosts), 60)
    time.sleep(5)
    for host in hosts:
        assert host.reload_daemon(f'interface-rate = ["mesh*={RATE_KBIT}"]') is None
    return hosts, switch


def add_shared_queue(switch, hosts):
    """Makes the frames of all hosts share one queue of RATE_KBIT."""
    switch.run_command("ip link add medium up type ifb")
    switch.run_command(f"tc qdisc add dev medium root tbf rate {RATE_KBIT}kbit burst 2000 limit 32k")
    for index, host in enumerate(hosts):
        port = f"dev mesh{index}-{host.name} ingress"
        switch.run_command(f"tc qdisc add {port}")
        switch.run_command(f"tc filter add {port} u32 match u32 0 0 action mirred egress redirect dev medium")


@mark_known_issue("the retries of all pairs keep the shared queue full", is_intermittent=True)
def test_restart_behind_a_shared_queue_ends_no_other_adjacency(network):
    hosts, switch = start_segment(network)
    # The segment becomes idle.
    time.sleep(30)
    add_shared_queue(switch, hosts)
    hosts[0].stop_daemon()
    hosts[0].start_daemon()
    time.sleep(30)
    is_settled = has_one_network(hosts)
    with expect_known_issue():
        assert all(len(host.get_events("neighbor_lost")) <= 1 for host in hosts[1:])
        assert is_settled
