"""Connectivity identities retire once the group has another path."""

import re
from itertools import pairwise

from daemon_network import start_mesh, wait_until
from known_issues import expect_known_issue, mark_known_issue


def start_star(network, *flags):
    """Returns the hub, and the members of each group that only its identity connects."""
    hub, *leaves = hosts = [network.add_host() for _ in range(12)]
    for leaf in leaves:
        network.add_link(hub, leaf)
    start_mesh(hosts, "--group-sizes=8,8", *flags)
    groups = {}
    for host in hosts:
        groups.setdefault(host.get_report("status")["group_ids"][0], []).append(host)
    remote_groups = [members for members in groups.values() if hub not in members]
    assert max(map(len, remote_groups)) >= 3
    assert hub.get_report("identities")
    return hub, remote_groups


@mark_known_issue("an identity retires even if its bypass is too slow for the group's traffic")
def test_flow_survives_a_slow_bypass(network):
    hub, remote_groups = start_star(network, "--interface-rate=meshx*=256")
    source, target = max(remote_groups, key=len)[:2]

    def count_replies():
        output = source.run_command(
            f"ping -q -c200 -l50 -i0.005 -s1000 -W1 {target.get_locator()}", check=False
        ).stdout
        return int(re.search(r"(\d+) received", output)[1])

    assert count_replies() >= 199
    for members in remote_groups:
        for first, second in pairwise(members):
            network.add_link(first, second, "meshx")
            # Only replies are dropped, since ping repeats a request that its own queue refuses.
            second.run_command(
                f"tc qdisc add dev meshx-{first.name} root tbf rate 256kbit burst 1600 limit 3000"
            )
    wait_until(lambda: not hub.get_report("identities"), 60)
    with expect_known_issue():
        assert count_replies() >= 199


def test_identity_retires_in_favor_of_a_costly_bypass(network):
    hub, remote_groups = start_star(network, "--interface-cost=meshx*=65535")
    for members in remote_groups:
        for first, second in pairwise(members):
            network.add_link(first, second, "meshx")
    wait_until(lambda: not hub.get_report("identities"), 60)
