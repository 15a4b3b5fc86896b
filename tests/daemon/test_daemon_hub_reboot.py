"""A cut vertex reboots within the hold while its links keep their carrier."""

import signal
import time

from daemon_network import start_mesh, wait_until, wait_until_settled

# Exceeds the detection of the dead adjacency plus the hold of 10 s.
OBSERVATION_TIME_S = 22


def start_island(network):
    """Returns a hub and its three branches of two hosts. No branch has a quorum without the hub."""
    hub = network.add_host()
    branches = [network.add_chain(2) for _ in range(3)]
    for branch in branches:
        network.add_link(hub, branch[0])
    others = [host for branch in branches for host in branch]
    start_mesh([hub, *others])
    return hub, others


def power_off(hub):
    """Leaves the kernel without the link-local addresses, locators and routes of the daemon."""
    hub.stop_daemon(signal.SIGKILL)
    hub.run_command("ip -6 address flush scope link")
    hub.run_command("ip -6 address flush dev lo scope global")
    hub.run_command("ip -6 route flush proto 118")


def change_mac_addresses(hub, neighbors):
    for index, neighbor in enumerate(neighbors):
        hub.run_command(f"ip link set mesh-{neighbor.name} address 02:00:00:00:00:0{index}")


def test_quick_reboot_of_a_hub_renumbers_no_other_node(network):
    # One island for each case, so that they share the observation time.
    islands = {case: start_island(network) for case in ("same_macs", "new_macs", "late_links")}
    time.sleep(3)
    locators = {host: host.get_locator() for _, others in islands.values() for host in others}
    for case, (hub, others) in islands.items():
        power_off(hub)
        if case == "new_macs":
            change_mac_addresses(hub, others[::2])
        if case == "late_links":
            hub.add_firewall_rule("input", f'iifname != "mesh-{others[0].name}" drop')
        hub.start_daemon()

    late_hub = islands["late_links"][0]
    wait_until(lambda: late_hub.get_counter("neighbor_ups") > 0)
    # Longer than kStartupPeriod, and shorter than the hold.
    time.sleep(5.5)
    late_hub.run_command("nft delete table inet test")
    time.sleep(OBSERVATION_TIME_S - 5.5)

    renumbered_counts = {}
    for case, (hub, others) in islands.items():
        wait_until_settled([hub, *others])
        renumbered_counts[case] = sum(host.get_locator() != locators[host] for host in others)
    assert renumbered_counts == dict.fromkeys(islands, 0)
