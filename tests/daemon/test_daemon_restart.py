"""Restarts with every kind of storage, and graceful restart under traffic."""

import re
import signal
import subprocess

import pytest
from daemon_network import VENTOD, start_mesh, wait_until, wait_until_settled


def power_off(host):
    host.stop_daemon(signal.SIGKILL)
    host.run_command("ip -6 address flush dev lo scope global")
    host.run_command("ip -6 route flush proto 118")


def start_ping(source, target):
    return source.start_process(
        ["ping", "-q", "-c500", "-i0.01", target.get_locator()], stdout=subprocess.PIPE
    )


def count_lost_pings(ping):
    return 500 - int(re.search(r"(\d+) received", ping.communicate()[0])[1])


def read_saved_state(host):
    """Restarts the daemon, because SIGTERM writes the state."""
    host.stop_daemon()
    content = (host.state_directory / "state").read_bytes()
    host.start_daemon()
    return content


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
def test_restart_keeps_the_locator_and_all_transit_traffic(chain, signal_number):
    first, second, third = chain
    previous = second.get_report("status")
    ping = start_ping(first, third)
    second.stop_daemon(signal_number)
    assert first.send_ping(previous["locators"][0])
    second.start_daemon()
    assert count_lost_pings(ping) == 0
    wait_until_settled(chain)
    current = second.get_report("status")
    assert (current["node_id"], current["locators"]) == (previous["node_id"], previous["locators"])


def test_restart_of_a_hub_with_connectivity_identities_keeps_transit_traffic(network):
    hub, *leaves = hosts = [network.add_host() for _ in range(11)]
    for leaf in leaves:
        network.add_link(hub, leaf)
    start_mesh(hosts, "--group-sizes=4,4,4,4,4,4")
    assert hub.get_report("identities")
    pings = [start_ping(source, target) for source, target in zip(leaves, leaves[1:])]
    hub.stop_daemon()
    hub.start_daemon("--group-sizes=4,4,4,4,4,4")
    assert [count_lost_pings(ping) for ping in pings] == [0] * len(pings)
    wait_until_settled(hosts)


@pytest.mark.parametrize("storage", ["intact", "empty", "stale", "corrupt", "cloned"])
def test_rejoin_after_power_loss(chain, storage):
    first, _, third = chain
    state_path = third.state_directory / "state"
    content = read_saved_state(first if storage == "cloned" else third)
    wait_until_settled(chain)
    if storage == "stale":
        power_off(third)
        state_path.unlink()
        third.start_daemon()
        wait_until_settled(chain)
    power_off(third)
    state_path.write_bytes({"empty": b"", "corrupt": content[::-1]}.get(storage, content))
    third.start_daemon()
    wait_until_settled(chain)


@pytest.mark.parametrize("options, error", [("ro", "Read-only file system"), ("size=4k", "No space left")])
def test_unwritable_storage(network, options, error):
    first, _ = hosts = network.add_chain(2)
    first.run_command(f"mount -t tmpfs -o {options} tmpfs {first.state_directory}")
    first.run_command(f"dd if=/dev/zero of={first.state_directory}/filler bs=4k count=32", check=False)
    start_mesh(hosts)
    assert error in wait_until(lambda: first.get_report("status")["state_error"])
    first.stop_daemon()
    first.start_daemon()
    wait_until_settled(hosts)


def test_second_daemon_in_a_namespace_changes_nothing(pair):
    first, second = pair
    arguments = [
        VENTOD,
        "--open",
        "--socket",
        first.socket_path,
        "--state-dir",
        first.state_directory,
        "mesh*",
    ]
    result = first.run_command(arguments, check=False)
    assert (result.returncode, "is another ventod running?" in result.stderr) == (1, True)
    assert second.send_ping(first.get_locator())
