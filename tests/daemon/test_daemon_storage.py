"""Restarts with storage that became unwritable after the daemon had saved its state."""

import pytest
from daemon_network import start_mesh, wait_until, wait_until_settled


@pytest.mark.parametrize(
    "script",
    ['mount -o remount,ro,bind "$0"', '! cat /dev/zero >"$0/filler"'],
    ids=["read_only", "full"],
)
def test_restart_with_unwritable_state_keeps_the_node_id_and_locator(network, script):
    first, *_ = hosts = network.add_chain(3)
    first.run_command(f"mount -t tmpfs -o size=64k tmpfs {first.state_directory}")
    start_mesh(hosts)
    previous = first.get_report("status")
    first.stop_daemon()
    first.run_command(["sh", "-c", script, first.state_directory])
    assert first.run_command(["sh", "-c", 'echo >"$0/probe"', first.state_directory], check=False).returncode

    first.start_daemon()
    wait_until(lambda: first.get_counter("neighbor_ups") == 1)
    wait_until_settled(hosts)
    current = first.get_report("status")
    for key in ("node_id", "stable_address", "locators"):
        assert current[key] == previous[key]
