"""Names of nodes, as dig, dnsmasq, a LAN host and ventoctl see them."""

import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from daemon_network import LINK_PORT, VENTOD, wait_for_tunnels, wait_until, wait_until_settled
from known_issues import expect_known_issue, mark_known_issue

LOCAL_SERVER = "@::1 -p 26905"
# The forwarding options of docs/names.md, and OpenWrt's default filters.
DNSMASQ_OPTIONS = [
    "--server=/vento.internal/c.f.ip6.arpa/::1#26905",
    "--rebind-domain-ok=/vento.internal/",
    "--stop-dns-rebind",
    "--bogus-priv",
    "--domain-needed",
]
PRINT_ADVERTISED_RESOLVER = """
import socket
receiver = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)
while (packet := receiver.recv(1500))[0] != 134:
    pass
options = packet[16:]
while options[0] != 25:
    options = options[8 * options[1]:]
print(socket.inet_ntop(socket.AF_INET6, options[8:24]))
"""


def start_named_hosts(hosts, names, *flags):
    for host, name in zip(hosts, names, strict=True):
        host.config_path.write_text(f'host-name = "{name}"')
        host.start_daemon(*flags)
    wait_until_settled(hosts)
    wait_for_tunnels(hosts)


def query_dns(host, arguments, server=LOCAL_SERVER):
    """Returns the data of the answer, or else the status."""
    output = host.run_command(f"dig +tries=1 +timeout=6 {server} {arguments}", check=False).stdout
    assert "malformed" not in output and "WARNING" not in output, output
    match = re.search(r"ANSWER SECTION:\n.*\s(\S+)\n", output) or re.search(r"status: (\w+)", output)
    return match[1] if match else "TIMEOUT"


def wait_for_answer(host, name):
    """Returns the first result of query_dns other than SERVFAIL."""
    return wait_until(lambda: {query_dns(host, f"{name}.vento.internal AAAA")} - {"SERVFAIL"}, 60).pop()


def get_address(host):
    return host.get_report("status")["stable_address"]


def get_unique_name(host):
    return host.get_report("status")["unique_name"] + ".vento.internal."


def start_dnsmasq(host, *options):
    return host.start_process(
        ["dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts", *options]
    )


def test_names_resolve_across_groups(network):
    hosts = network.add_chain(6)
    start_named_hosts(hosts, ["first", "OpenWrt", "c", "d", "OpenWrt", "Last"], "--group-sizes=2,2,2,2")
    first, twin, _, _, other_twin, last = hosts
    assert query_dns(first, "LAST.Vento.Internal AAAA") == get_address(last)
    assert query_dns(last, "first.vento.internal AAAA +noedns") == get_address(first)
    assert query_dns(first, "last.vento.internal A") == "NOERROR"
    for host in hosts:
        assert query_dns(host, "openwrt.vento.internal AAAA") == "NXDOMAIN"
        assert query_dns(first, f"-x {get_address(host)}") == get_unique_name(host)
        assert query_dns(first, f"{get_unique_name(host)} AAAA") == get_address(host)
    for query in ["absent.vento.internal", "a.last.vento.internal", "\\027[m.vento.internal", "-x fc00::1"]:
        assert query_dns(first, query) == "NXDOMAIN"
    assert query_dns(first, "example.test AAAA") == "REFUSED"

    assert first.get_report("resolve", "Last")["locator"] == last.get_locator()
    result = first.run_ventoctl("resolve", "openwrt")
    assert result.returncode == 1
    assert all(host.get_report("status")["unique_name"] in result.stderr for host in (twin, other_twin))


def test_merge_makes_a_name_ambiguous_until_one_node_is_renamed(network):
    islands = [network.add_chain(2), network.add_chain(2)]
    for index, island in enumerate(islands):
        start_named_hosts(island, [f"client{index}", "OpenWrt"])
        assert query_dns(island[0], "openwrt.vento.internal AAAA") == get_address(island[1])
    (client, twin), (other_client, other_twin) = islands
    network.add_link(client, other_client)
    wait_until_settled(islands[0] + islands[1])
    assert query_dns(twin, "openwrt.vento.internal AAAA") == "NXDOMAIN"
    previous_name = get_unique_name(twin)
    twin.reload_daemon('host-name = "roof"')
    wait_until(lambda: query_dns(other_client, "roof.vento.internal AAAA") == get_address(twin))
    assert query_dns(other_twin, "openwrt.vento.internal AAAA") == get_address(other_twin)
    assert query_dns(other_client, f"{previous_name} AAAA") == get_address(twin)


def test_shared_name_stays_ambiguous_while_one_owner_is_cut_off(network):
    twin, client, other_client, other_twin = hosts = network.add_chain(4)
    start_named_hosts(hosts, ["OpenWrt", "b", "c", "OpenWrt"], "--group-sizes=2,2,2,2")
    # No lookup precedes the cut. Four nodes search for their own names within 4.6 s.
    time.sleep(6)
    client.run_command("ip link set mesh-2 down")
    for part in (hosts[:2], hosts[2:]):
        wait_until_settled(part)
    for host in hosts:
        # Searches are incomplete until a split group has been repaired.
        assert wait_until(lambda: {query_dns(host, "openwrt.vento.internal AAAA")} - {"SERVFAIL"}) == {
            "NXDOMAIN"
        }
    assert other_twin.get_report("status")["unique_name"] in client.run_ventoctl("resolve", "openwrt").stderr

    other_twin.stop_daemon()
    other_twin.config_path.write_text('host-name = "roof"')
    other_twin.start_daemon("--group-sizes=2,2,2,2")
    client.run_command("ip link set mesh-2 up")
    wait_until(lambda: query_dns(client, "openwrt.vento.internal AAAA") == get_address(twin))
    client.run_command("ip link set mesh-2 down")
    wait_until(lambda: query_dns(twin, "openwrt.vento.internal AAAA") == get_address(twin))


def test_shared_name_stays_ambiguous_after_a_crash_in_a_partition(network):
    twin, other_twin = hosts = network.add_chain(2)
    start_named_hosts(hosts, ["roof", "roof"])
    assert query_dns(twin, "roof.vento.internal AAAA") == "NXDOMAIN"
    other_twin.run_command("ip link set mesh-0 down")
    twin.stop_daemon(signal.SIGKILL)
    twin.start_daemon()
    assert wait_for_answer(twin, "roof") == "NXDOMAIN"
    twin.stop_daemon()
    twin.start_daemon()
    assert wait_for_answer(twin, "roof") == get_address(twin)


@pytest.fixture
def cut_off_twin(network):
    """Returns one of two routers that know that they share the name `roof`, after their link has failed."""
    twin, other_twin = hosts = network.add_chain(2)
    start_named_hosts(hosts, ["roof", "roof"])
    assert query_dns(twin, "roof.vento.internal AAAA") == "NXDOMAIN"
    other_twin.run_command("ip link set mesh-0 down")
    return twin


def simulate_reboot(host, stop_signal=signal.SIGKILL):
    host.stop_daemon(stop_signal)
    host.run_command("ip -6 route flush table 127", check=False)


@pytest.mark.parametrize("stop_signal", [signal.SIGKILL, signal.SIGTERM], ids=["power_loss", "shutdown"])
def test_shared_name_stays_ambiguous_after_a_reboot_in_a_partition(cut_off_twin, stop_signal):
    twin = cut_off_twin
    simulate_reboot(twin, stop_signal)
    twin.start_daemon()
    assert wait_for_answer(twin, "roof") == "NXDOMAIN"
    twin.stop_daemon()
    twin.start_daemon()
    assert wait_for_answer(twin, "roof") == get_address(twin)
    simulate_reboot(twin, stop_signal)
    twin.start_daemon()
    assert wait_for_answer(twin, "roof") == get_address(twin)


def test_backup_of_the_state_directory_restores_no_conflict(cut_off_twin):
    simulate_reboot(cut_off_twin)
    path = cut_off_twin.state_directory / "name-conflict"
    name, owner, write_time = path.read_text().split()
    path.write_text(f"{name} {owner} {int(write_time) - 60}\n")
    cut_off_twin.start_daemon()
    assert wait_for_answer(cut_off_twin, "roof") == get_address(cut_off_twin)


def test_power_loss_just_after_an_upgrade_keeps_a_conflict(cut_off_twin):
    twin = cut_off_twin
    conflict_path = twin.state_directory / "name-conflict"
    twin.stop_daemon(signal.SIGKILL)
    conflict_path.unlink()
    shutil.copy(Path(__file__).parent / "released_states/3ef29cd/state/state", twin.state_directory)
    # Table 127 provides the conflict before the daemon has a locator.
    twin.start_daemon()
    wait_until(conflict_path.exists)
    simulate_reboot(twin)
    twin.start_daemon()
    assert wait_for_answer(twin, "roof") == "NXDOMAIN"


def test_read_only_storage_restores_no_conflict(cut_off_twin):
    simulate_reboot(cut_off_twin)
    directory = cut_off_twin.state_directory
    cut_off_twin.run_command(f"mount --bind {directory} {directory}")
    cut_off_twin.run_command(f"mount -o remount,ro,bind {directory}")
    cut_off_twin.start_daemon()
    assert wait_for_answer(cut_off_twin, "roof") == get_address(cut_off_twin)


@mark_known_issue("only a search after the expiry of a withdrawn route is conclusive", is_intermittent=True)
def test_absent_name_is_unknown_after_a_withdrawal_although_a_search_is_slow(network):
    client, relay, border, _ = hosts = network.add_chain(4)
    start_named_hosts(hosts, ["a", "b", "c", "d"])
    assert wait_for_answer(client, "other") == "NXDOMAIN"
    time.sleep(3)  # The groups complete their committees.
    border.run_command("ip link set mesh-3 down")
    with ThreadPoolExecutor() as executor:
        answer = executor.submit(query_dns, client, "absent.vento.internal AAAA")
        # Three searches complete at once. The fourth starts after 4.2 s, and takes about 0.6 s.
        time.sleep(4)
        relay.daemon.send_signal(signal.SIGSTOP)
        time.sleep(0.8)
        relay.daemon.send_signal(signal.SIGCONT)
    assert answer.result() in ("NXDOMAIN", "SERVFAIL")
    with expect_known_issue():
        assert answer.result() == "NXDOMAIN"


def test_stored_conflict_is_restored_after_a_flush(network):
    twin, _ = hosts = network.add_chain(2)
    start_named_hosts(hosts, ["roof", "roof"])

    def read_table():
        return twin.run_command("ip -6 route show table 127", check=False).stdout

    expected_table = wait_until(read_table)
    twin.run_command("ip -6 route flush table 127")
    wait_until(lambda: read_table() == expected_table, 5)


def test_conflict_does_not_follow_a_crashed_daemon_to_another_name(network):
    twin, other_twin = hosts = network.add_chain(2)
    start_named_hosts(hosts, ["roof", "roof"])
    assert query_dns(twin, "roof.vento.internal AAAA") == "NXDOMAIN"
    other_twin.run_command("ip link set mesh-0 down")
    twin.stop_daemon(signal.SIGKILL)
    twin.config_path.write_text('host-name = "attic"')
    twin.start_daemon()
    assert wait_for_answer(twin, "attic") == get_address(twin)


def test_host_name_has_no_address_while_its_router_has_no_tunnel(network):
    client, owner = hosts = network.add_chain(2)
    start_named_hosts(hosts, ["client", "roof"])
    assert owner.reload_daemon('host-name = "roof"\nno-stable-address = true') is None
    wait_until(lambda: query_dns(client, "roof.vento.internal AAAA") == "NOERROR", 15)
    assert owner.reload_daemon('host-name = "roof"') is None
    wait_until(lambda: query_dns(client, "roof.vento.internal AAAA") == get_address(owner), 15)


def test_lan_host_resolves_names_with_and_without_dnsmasq(network):
    router, peer = hosts = network.add_chain(2)
    lan_host = network.add_host()
    for host in (router, lan_host):
        host.run_command("sysctl net.ipv6.conf.default.accept_dad=0")
    network.add_link(router, lan_host, "lan")
    resolver_path = network.directory / "resolv.conf"
    resolver_path.write_text("# A comment.\nnameserver 192.0.2.1\nnameserver 127.0.0.2")
    router.run_command(["mount", "--bind", resolver_path, "/etc/resolv.conf"])
    start_named_hosts(hosts, ["router", "peer"], f"--lan-interface=lan-{lan_host.name}")
    upstream = start_dnsmasq(
        router, "--bind-interfaces", "--listen-address=127.0.0.2", "--address=/test/2001:db8::1"
    )

    server = "@" + lan_host.run_command([sys.executable, "-c", PRINT_ADVERTISED_RESOLVER]).stdout.strip()
    wait_until(lambda: query_dns(lan_host, "example.test AAAA", server) == "2001:db8::1")
    assert lan_host.send_ping(query_dns(lan_host, "peer.vento.internal AAAA", server))
    assert peer.send_ping(server[1:])
    assert query_dns(peer, "example.test AAAA +timeout=1", server) == "TIMEOUT"

    upstream.kill()
    upstream.wait()
    start_dnsmasq(router, *DNSMASQ_OPTIONS, "--address=/test/2001:db8::2")
    wait_until(lambda: query_dns(lan_host, "example.test AAAA", server) == "2001:db8::2")
    assert query_dns(lan_host, "peer.vento.internal AAAA", server) == get_address(peer)
    assert query_dns(lan_host, "peer.vento.internal AAAA +tcp", server) == get_address(peer)
    assert query_dns(lan_host, f"-x {get_address(peer)}", server) == get_unique_name(peer)
    assert query_dns(lan_host, "absent.vento.internal AAAA", server) == "NXDOMAIN"
    assert router.get_report("status")["dns_error"] is None


def test_reports_and_the_log_name_a_neighbor(network):
    first, second = network.add_chain(2)
    first.start_daemon()
    command = (
        "import os, socket, sys; socket.sethostname('Roof_Top.lan'); os.execv(sys.argv[1], sys.argv[1:])"
    )
    second.start_daemon(environment=["unshare", "--uts", sys.executable, "-c", command])
    wait_until(lambda: "roof-top" in first.run_ventoctl("neighbors").stdout)
    assert first.get_report("netjson")["nodes"][1]["label"] == "roof-top"
    node_id = second.get_report("status")["node_id"]
    second.stop_daemon(signal.SIGKILL)
    first.run_command("ip link set mesh-1 down")
    assert wait_until(lambda: first.get_events("neighbor_lost"))[0].endswith(f"node {node_id} (roof-top)")


@pytest.mark.parametrize("name", ["a.b", "a b", "-a", "a" * 49, "a-0123456789abcd"])
def test_invalid_host_name_is_rejected(name):
    command = [VENTOD, "--open", f"--host-name={name}", "--check-config", "mesh0"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2 and "host-name" in result.stderr and f"'{name}'" in result.stderr


@mark_known_issue("a replica trusts the former name while the new one is lost on a failed link")
def test_name_that_is_set_during_a_silent_link_failure_is_not_unknown(network):
    hosts = network.add_chain(3)
    network.add_link(hosts[-1], hosts[0])
    start_named_hosts(hosts, ["a", "b", "c"])
    answers = []
    # Two of the three links end at the replica.
    for index in range(3):
        first, second, client = hosts[index:] + hosts[:index]
        wait_until_settled(hosts)
        # After a complete search, the replica has the record of each member.
        assert wait_for_answer(client, f"absent{index}") == "NXDOMAIN"
        # Echo replies prevent a suspicion, so the routes keep the link until its adjacency ends.
        for host, peer in [(first, second), (second, first)]:
            host.add_firewall_rule("input", f"iifname mesh-{peer.name} udp dport {LINK_PORT} drop")
        for host in (first, second):
            name = f"roof{index}-{host.name}"
            assert host.reload_daemon(f'host-name = "{name}"') is None
            answers.append(query_dns(client, f"{name}.vento.internal AAAA"))
        with expect_known_issue():
            assert "NXDOMAIN" not in answers
        for host in (first, second):
            host.run_command("nft delete table inet test")
