"""The slot of a dead daemon is reused only after its lease and the margin."""

import signal

from daemon_network import start_mesh, wait_until, wait_until_settled
from known_issues import expect_known_issue, mark_known_issue

FLAGS = ["--group-sizes=4", "--lease-seconds=20"]
REUSE_TIMEOUT_S = 90


def replace_last_host(network):
    """Kills a daemon of a full network, and links another. Returns the killed host and the rest."""
    newcomer = network.add_host()
    start_mesh([newcomer], *FLAGS)
    *hosts, killed = network.start_chain(4, *FLAGS)
    killed.stop_daemon(signal.SIGKILL)
    network.add_link(hosts[0], newcomer)
    return killed, [*hosts, newcomer]


@mark_known_issue("networks merge only after the slots of dead nodes have expired")
def test_networks_merge_although_a_dead_node_has_the_last_slot(network):
    _, hosts = replace_last_host(network)
    wait_until(lambda: hosts[-1].send_ping(hosts[1].get_locator()))
    wait_until(lambda: hosts[-1].get_events("join_refused", "renumbered"))
    wait_until_settled(hosts, REUSE_TIMEOUT_S)
    with expect_known_issue():
        assert not hosts[-1].get_events("join_refused")


@mark_known_issue("a kernel that expires a locator over 30 s late can hold a duplicate")
def test_late_expiry_causes_no_duplicate(network):
    killed, hosts = replace_last_host(network)
    (locator,) = killed.get_kernel_locators()
    killed.run_command(f"ip address change {locator}/128 dev lo valid_lft 300 preferred_lft 300")
    wait_until_settled(hosts, REUSE_TIMEOUT_S)
    with expect_known_issue():
        assert locator not in hosts[-1].get_kernel_locators()
