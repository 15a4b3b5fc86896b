"""The daemon sets up the kernel, and restores what other programs change."""

import signal
from pathlib import Path

import pytest
from daemon_network import start_mesh, wait_until, wait_until_settled


def test_kernel_setup(chain):
    first, second, third = chain
    assert second.run_command("sysctl -n net.ipv6.conf.all.forwarding").stdout == "1\n"
    assert "ttl=254" in first.run_command(f"ping -c 1 {third.get_locator()}").stdout
    assert second.get_kernel_locators() == [second.get_locator()]
    assert {entry["dst"] for entry in second.query_ip("neighbor show nud permanent")} == {
        neighbor["address"] for neighbor in second.get_report("neighbors")
    }
    assert len(list(Path(f"/proc/{second.daemon.pid}/task").iterdir())) == 1


def test_log_has_the_groups_of_the_locator(pair):
    status = pair[0].get_report("status")
    groups = {
        record["address"]: record["group_ids"] for record in pair[0].read_log() if record["type"] == "groups"
    }
    assert groups[status["locators"][0]] == status["group_ids"]
    assert status["group_ids"][-1] == status["network_id"]
    times = [record["boottime_s"] for record in pair[0].read_log()]
    assert times == sorted(times)


@pytest.mark.parametrize(
    "command",
    [
        "route flush proto 118",
        "route flush table main",
        "route flush table all",
        "address flush dev lo scope global",
        "address flush dev mesh-0",
        "neighbor flush dev mesh-0 nud permanent",
        "link set lo down",
    ],
)
def test_flushed_state_is_restored(chain, command):
    locator = chain[1].get_locator()
    chain[1].daemon.send_signal(signal.SIGSTOP)
    chain[1].run_command(f"ip -6 {command}")
    chain[1].daemon.send_signal(signal.SIGCONT)
    wait_until(lambda: len(chain[1].query_ip("neighbor show nud permanent")) == 2)
    wait_until_settled(chain)
    assert chain[1].get_kernel_locators() == [locator]


def test_neighbor_entry_outlasts_its_routes_after_a_carrier_loss(pair):
    """Without the entry, packets wait 3 s for neighbor discovery, which stalls local TCP sockets."""
    first, second = pair
    address = first.get_report("neighbors")[0]["address"]
    second.run_command(f"ip link set mesh-{first.name} down")
    wait_until(lambda: not first.query_ip("neighbor show nud permanent"))
    assert address not in first.run_command("ip -6 route show").stdout


def test_netlink_overrun(network, pair):
    first, third = pair[0], network.add_host()
    first.daemon.send_signal(signal.SIGSTOP)
    routes = "".join(f"route add unreachable 2001:db8:{index:x}::/48\n" for index in range(5000))
    first.run_command("ip -6 -batch -", stdin_text=routes)
    # The receive buffer is full, so the daemon gets no notification of these two changes.
    first.run_command("ip -6 route flush proto 118")
    network.add_link(first, third)
    first.daemon.send_signal(signal.SIGCONT)
    third.start_daemon()
    wait_until_settled([*pair, third])
    assert first.get_counter("netlink_overruns") > 0
    assert len(first.query_ip("route show root 2001:db8::/32")) == 5000


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
def test_locator_expires_without_the_daemon(network, signal_number):
    [host] = network.start_chain(1, "--lease-seconds=5")
    wait_until(host.get_kernel_locators)
    host.daemon.send_signal(signal_number)
    wait_until(lambda: not host.get_kernel_locators())


def test_forwarding_keeps_an_advertised_default_route(network):
    host, router = network.add_host(), network.add_host()
    network.add_link(host, router, "wan")
    host.run_command("sysctl net.ipv6.conf.all.forwarding=0 net.ipv6.conf.wan-1.accept_ra=1")
    host.run_command("ip -6 route add default via fe80::1 dev wan-1 proto ra")
    host.start_daemon()
    assert host.run_command("sysctl -n net.ipv6.conf.wan-1.accept_ra").stdout == "2\n"


def test_wall_clock_steps_by_a_year(network):
    """libfaketime changes the wall clock of one process only."""
    first, second = network.add_chain(2)
    [library] = Path("/usr/lib").glob("*/faketime/libfaketime.so.1")
    offset_path = first.directory / "clock-offset"
    offset_path.write_text("+0")
    environment = [
        f"LD_PRELOAD={library}",
        f"FAKETIME_TIMESTAMP_FILE={offset_path}",
        "FAKETIME_NO_CACHE=1",
        "DONT_FAKE_MONOTONIC=1",
    ]
    first.start_daemon("--lease-seconds=20", environment=environment)
    start_mesh([second], "--lease-seconds=20")
    wait_until_settled([first, second])
    locator = first.get_locator()
    for offset in ("+1y", "-1y"):
        offset_path.write_text(offset)
        assert (
            first.run_command(["env", *environment, "date", "+%Y"]).stdout
            != first.run_command("date +%Y").stdout
        )
        packet_count = first.get_counter("sent_packets")
        wait_until(lambda: first.get_counter("sent_packets") > packet_count + 2)
        assert first.get_kernel_locators() == [locator]
        assert second.send_ping(locator)
    assert second.get_counter("neighbor_downs") == 0
    first.stop_daemon()


def test_daemon_starts_while_address_changes_interrupt_every_dump(network):
    first, _ = hosts = network.add_chain(2)
    first.run_command("ip link add other0 type bridge")
    additions = [f"address add 2001:db8::{index:x}/128 dev other0 nodad" for index in range(1, 2000)]
    first.run_command("ip -batch -", stdin_text="\n".join(additions))
    changes = "address add 2001:db8:1::1/128 dev other0 nodad\naddress del 2001:db8:1::1/128 dev other0"
    # A poll can miss the changing address for all 2 s, so one that stays follows its first change.
    marker = f"{changes}\naddress add 2001:db8:2::1/128 dev other0 nodad"
    first.start_process(
        ["sh", "-c", '(echo "$1"; timeout 2 yes "$0") | timeout 2 ip -batch -', changes, marker]
    )
    wait_until(lambda: "2001:db8:2::1" in first.run_command("ip address show dev other0").stdout)
    start_mesh(hosts)
    assert wait_until(lambda: hosts[1].send_ping(first.get_locator()))
