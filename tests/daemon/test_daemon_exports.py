"""A group that is split stays reachable under its locators, through the other groups."""

import ipaddress

import pytest
from daemon_network import start_mesh, wait_until, wait_until_settled

HOST_COUNT = 8


def get_group_prefix(locator):
    return ipaddress.ip_network(f"{locator}/120", strict=False)


def find_exports(hosts, locators):
    """Returns the locators to which a host that is only in another group has a host route."""
    exports = set()
    for host in hosts:
        if host.get_report("identities"):
            continue
        destinations = {route["prefix"].removesuffix("/128") for route in host.get_report("routes")}
        exports |= {
            locator
            for locator in destinations & set(locators.values())
            if get_group_prefix(locator) != get_group_prefix(locators[host])
        }
    return exports


@pytest.mark.parametrize("is_silent", [False, True], ids=["carrier", "silent"])
def test_parts_of_a_split_group_reach_each_other_without_renumbering(network, is_silent):
    hosts = network.add_chain(HOST_COUNT)
    start_mesh(hosts, "--group-sizes=4,8")
    # The link that closes the ring is added last, so that no group has a member on the whole cycle.
    wait_until(lambda: not hosts[0].get_report("identities") and not hosts[-1].get_report("identities"))
    network.add_link(hosts[-1], hosts[0])
    wait_until(lambda: len(hosts[0].get_report("neighbors")) == 2)
    wait_until_settled(hosts)
    locators = {host: host.get_locator() for host in hosts}
    first, second = next(
        pair
        for pair in zip(hosts, hosts[1:])
        if len({get_group_prefix(locators[host]) for host in pair}) == 1
    )

    if is_silent:
        first.add_firewall_rule("input", f'iifname "mesh-{second.name}" drop')
        second.add_firewall_rule("input", f'iifname "mesh-{first.name}" drop')
    else:
        first.run_command(f"ip link set mesh-{second.name} down")

    wait_until(lambda: first.send_ping(locators[second]))
    for source in (first, second):
        for locator in locators.values():
            wait_until(lambda: source.send_ping(locator))
    assert find_exports(hosts, locators)
    assert {host: host.get_locator() for host in hosts} == locators
