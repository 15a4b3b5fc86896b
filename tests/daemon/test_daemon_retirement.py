"""Connectivity identities retire once the group has another path."""

from itertools import pairwise

from daemon_network import start_mesh, wait_until


def test_identity_retires_in_favor_of_a_costly_bypass(network):
    hub, *leaves = hosts = [network.add_host() for _ in range(12)]
    for leaf in leaves:
        network.add_link(hub, leaf)
    start_mesh(hosts, "--group-sizes=8,8", "--interface-cost=meshx*=65535")
    groups = {}
    for host in hosts:
        groups.setdefault(host.get_report("status")["group_ids"][0], []).append(host)
    remote_groups = [members for members in groups.values() if hub not in members]
    assert max(map(len, remote_groups)) >= 3
    assert hub.get_report("identities")
    for members in remote_groups:
        for first, second in pairwise(members):
            network.add_link(first, second, "meshx")
    wait_until(lambda: not hub.get_report("identities"), 60)
