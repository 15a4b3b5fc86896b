"""No slot is reused while a kernel has an inherited locator under it.

A daemon that restarts while its group moves keeps its inherited locators until its Confirm wave succeeds.
The tests block that wave with paused group members, and drive the other events meanwhile.
"""

import ipaddress
import signal
import time
from collections import deque

from daemon_network import wait_until

GROUP_SIZES_FLAG = "--group-sizes=6,3,4,4,4,4"
# The adjacency of a paused daemon lasts at least 6 s.
PAUSE_S = 3


def add_star(network, host_count):
    """Returns the hosts, hub first."""
    hub, *leaves = hosts = [add_host(network) for _ in range(host_count)]
    for leaf in leaves:
        network.add_link(hub, leaf)
    return hosts


def add_host(network):
    """Adds a host without duplicate address detection, so that its links work as soon as they are up."""
    host = network.add_host()
    host.run_command("sysctl -w net.ipv6.conf.default.accept_dad=0")
    return host


def start_daemon(host):
    host.start_daemon(GROUP_SIZES_FLAG, "--no-stable-address")


def set_link_state(host, neighbor, state):
    host.run_command(f"ip link set mesh-{neighbor.name} {state}")


def count_events(host, kind, detail_prefix=""):
    return sum(detail.startswith(detail_prefix) for detail in host.get_events(kind))


def get_group_prefixes(hosts):
    """Returns the /120 of each locator in the kernels of hosts."""
    locators = [locator for host in hosts for locator in host.get_kernel_locators()]
    return {ipaddress.ip_network((locator, 120), strict=False) for locator in locators}


class BlockedMerge:
    """A group of 5 nodes that merges into a full group of 6. One of its members is always paused."""

    def __init__(self, network):
        self.members = add_star(network, 5)
        self.destination = add_star(network, 6)
        self.hub, *leaves = self.members
        for host in self.members + self.destination:
            start_daemon(host)
        for hosts in (self.members, self.destination):
            wait_until(lambda: all(len(host.get_kernel_locators()) == 1 for host in hosts))
            wait_until(lambda: len(get_group_prefixes(hosts)) == 1)
        # The node counts decide which network moves. They are published 1 s late, and no report has them.
        time.sleep(2)
        wait_until(self.has_complete_committee)
        # The quorum survives one paused member if the restarted one is no voter.
        self.restarted, *others = sorted(
            leaves, key=lambda leaf: len(leaf.get_report("status")["committees"])
        )
        # The first element is the paused member.
        self.pause_queue = deque(others)
        self.pause_queue[0].daemon.send_signal(signal.SIGSTOP)
        network.add_link(self.hub, self.destination[0])
        wait_until(lambda: len(self.restarted.get_kernel_locators()) == 2)

    def has_complete_committee(self):
        committees = self.hub.get_report("status")["committees"]
        return any(committee["is_coordinator"] and committee["voter_count"] == 3 for committee in committees)

    def start_reclaim(self):
        """Starts the killed member, and waits until it has reclaimed its slot."""
        self.restarted.log_path.write_text("")
        start_daemon(self.restarted)
        wait_until(lambda: count_events(self.restarted, "move_step", "confirm: level 0"))

    def pause_next_member(self):
        """Fails the waves that wait for the paused member. Their retries wait for the next one."""
        previous = self.pause_queue[0]
        self.pause_queue.rotate(-1)
        self.pause_queue[0].daemon.send_signal(signal.SIGSTOP)
        loss_count = count_events(self.hub, "neighbor_lost")
        set_link_state(self.hub, previous, "down")
        wait_until(lambda: count_events(self.hub, "neighbor_lost") > loss_count)
        previous.daemon.send_signal(signal.SIGCONT)
        set_link_state(self.hub, previous, "up")

    def kill_restarted_member(self):
        """Leaves the inherited locators in the kernel, and then resumes the paused member."""
        self.restarted.stop_daemon(signal.SIGKILL)
        self.pause_queue[0].daemon.send_signal(signal.SIGCONT)


def test_abandoned_reclaim_does_not_free_the_slot_of_an_inherited_locator(network):
    merge = BlockedMerge(network)
    locator = merge.restarted.get_locator()
    # SIGTERM writes the state, with which the joiner will ask for the same position.
    merge.restarted.stop_daemon()
    joiner = add_host(network)
    (merge.restarted.state_directory / "state").rename(joiner.state_directory / "state")
    merge.start_reclaim()
    # The group abandons the merge, and so keeps the prefix of the locator.
    set_link_state(merge.hub, merge.destination[0], "down")

    def is_reclaim_abandoned():
        return count_events(merge.restarted, "move_abandoned", "level 0") > 0

    def extend_confirm_step():
        merge.pause_next_member()
        pause_end = time.monotonic() + PAUSE_S
        wait_until(lambda: is_reclaim_abandoned() or time.monotonic() > pause_end)
        return is_reclaim_abandoned()

    wait_until(extend_confirm_step)
    # A release would precede the request of this second join.
    wait_until(lambda: count_events(merge.restarted, "move_step", "confirm: level 0") > 1)
    merge.kill_restarted_member()

    network.add_link(merge.hub, joiner)
    start_daemon(joiner)
    joiner_locators = wait_until(joiner.get_kernel_locators)
    assert locator in merge.restarted.get_kernel_locators()
    assert locator not in joiner_locators


def test_revocation_does_not_free_the_prefix_of_an_inherited_locator(network):
    merge = BlockedMerge(network)
    inherited_prefixes = get_group_prefixes([merge.restarted])
    merge.restarted.stop_daemon(signal.SIGKILL)
    merge.start_reclaim()
    merge.pause_next_member()

    # The group abandons position 1 of the destination's level-2 group, and then gets the last one, 2.
    set_link_state(merge.hub, merge.destination[0], "down")
    wait_until(lambda: count_events(merge.hub, "move_abandoned", "level 1"))
    set_link_state(merge.hub, merge.destination[0], "up")
    wait_until(lambda: get_group_prefixes([merge.hub]) - inherited_prefixes)

    # This ends the removal wave, so the group revokes position 1. No log record shows a confirmation.
    merge.pause_next_member()
    time.sleep(1)
    merge.kill_restarted_member()
    time.sleep(1)

    # The joiner divides the destination, whose sibling needs a position.
    joiner = add_host(network)
    network.add_link(merge.destination[-1], joiner)
    start_daemon(joiner)
    wait_until(joiner.get_kernel_locators)
    other_hosts = [*merge.destination, joiner]
    wait_until(lambda: len(get_group_prefixes(other_hosts)) > 1)
    assert get_group_prefixes([merge.restarted]) == inherited_prefixes
    assert not get_group_prefixes(other_hosts) & inherited_prefixes
