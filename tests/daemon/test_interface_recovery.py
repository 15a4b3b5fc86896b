"""An interface or tunnel that becomes usable again gets all its kernel state back within 3 s."""

import statistics
import time

import pytest
from daemon_network import start_mesh, wait_until, wait_until_settled

REPAIR_TIMEOUT_S = 3


def test_routes_flushed_while_the_daemon_is_stopped_are_restored(pair):
    host, _ = pair
    host.stop_daemon()
    host.run_command("ip -6 route flush table all dev mesh-1")
    host.start_daemon()
    wait_until(lambda: host.get_report("neighbors"), REPAIR_TIMEOUT_S)


def test_routes_flushed_without_carrier_are_restored(pair):
    host, peer = pair
    peer.run_command("ip link set mesh-0 down")
    wait_until(lambda: host.get_events("interface_down"))
    wait_until(lambda: not host.query_ip("route show dev mesh-1 protocol 118"))
    host.run_command("ip -6 route flush table all dev mesh-1")
    peer.run_command("ip link set mesh-0 up")
    wait_until(lambda: host.get_report("neighbors"), REPAIR_TIMEOUT_S)


def test_routes_removed_without_notification_are_restored(chain):
    first, router, last = chain
    router.run_command("sysctl net.ipv6.route.skip_notify_on_dev_down=1")
    router.run_command(["sh", "-ec", "ip link set mesh-2 down; sleep 0.2; ip link set mesh-2 up"])
    wait_until(lambda: first.send_ping(last.get_locator()), REPAIR_TIMEOUT_S)


@pytest.mark.parametrize(
    "command", ["ip link set mesh-0 down", "ip link delete mesh-0"], ids=["down", "deleted"]
)
def test_packets_do_not_loop_after_the_interface_to_a_leaf_is_lost(network, command):
    """The later hosts are no voters, so the relay's route to the group leads away from the leaf."""
    leaf, relay, router, *voters = hosts = network.add_chain(6)
    start_mesh(voters)
    wait_until(lambda: all(host.get_report("status")["committees"] for host in voters))
    for host in (router, relay, leaf):
        host.start_daemon()
    wait_until_settled(hosts)
    locator = leaf.get_locator()
    wait_until(lambda: router.send_ping(locator))
    relay.run_command(command)
    wait_until(lambda: relay.get_events("interface_down"))
    assert (
        "Time exceeded" not in router.run_command(f"ping -n -c 3 -i 0.2 -W 0.5 {locator}", check=False).stdout
    )


def test_tunnel_returns_with_ipv6_disabled_by_default(network):
    first, second = hosts = network.add_chain(2)
    first.run_command("sysctl net.ipv6.conf.default.disable_ipv6=1")
    first.run_command("ip link add name foreign up type vxlan external dstport 26903")
    start_mesh(hosts)
    wait_until(lambda: first.get_report("status")["stable_address_error"])
    first.run_command("ip link delete foreign")
    wait_until(lambda: first.send_ping(second.get_report("status")["stable_address"]), REPAIR_TIMEOUT_S)


def test_deleted_table_is_restored_within_two_seconds(network):
    host = network.add_host()
    start_mesh([host])
    delays_s = []
    # Each deletion follows a check, which is the worst case. The median excludes stalls of the host.
    for _ in range(9):
        start_time = time.monotonic()
        host.run_command("nft delete table inet vento")
        wait_until(lambda: host.run_command("nft list table inet vento", check=False).returncode == 0)
        delays_s.append(time.monotonic() - start_time)
    print(delays_s)
    assert statistics.median(delays_s) < 1.7
