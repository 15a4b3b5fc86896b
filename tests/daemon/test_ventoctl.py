"""Every ventoctl command against real daemons."""

import base64
import contextlib
import json
import re
import socket
import subprocess

import pytest
from daemon_network import LINK_PORT, VENTOCTL, generate_key, wait_until, wait_until_settled


def get_problems(host, check):
    return " ".join(
        row["detail"] for row in host.get_report("doctor") if row["check"] == check and row["result"] != "ok"
    )


@pytest.mark.parametrize("mode, expected_mode", [(0o644, 0o600), (0o664, 0o600), (0o640, 0o640)])
def test_keygen_makes_its_output_file_private(tmp_path, mode, expected_mode):
    path = tmp_path / "mesh.key"
    path.touch()
    path.chmod(mode)
    with path.open("w") as file:
        subprocess.run([VENTOCTL, "keygen"], stdout=file, check=True)
    assert path.stat().st_mode & 0o777 == expected_mode
    assert len(base64.b64decode(path.read_text())) == 32
    assert path.read_text() != generate_key()


@pytest.mark.parametrize(
    "arguments, exit_code, message",
    [
        ("status", 1, "cannot reach ventod at"),
        ("statsu", 2, "statsu"),
        ("trace x:y", 2, "ADDRESS"),
        ("", 2, "Usage"),
    ],
)
def test_errors(arguments, exit_code, message):
    result = subprocess.run(
        [VENTOCTL, "--socket=/nonexistent", *arguments.split()], capture_output=True, text=True
    )
    assert result.returncode == exit_code
    assert message in result.stderr


def test_reports(chain):
    first, second, third = chain
    status = second.get_report("status")
    assert {"stable_address", "connectivity_identities"} <= status.keys()
    locator = socket.inet_pton(socket.AF_INET6, status["locators"][0])
    assert (locator[2:10].hex(), list(locator[10:])) == (status["network_id"], status["positions"])
    assert status["locators"][0] in second.run_ventoctl("status").stdout
    assert re.search(r"correspondent count +\d", second.run_ventoctl("status").stdout)
    assert re.search(
        rf"NODE_ID +NAME +INTERFACE.*\n{status['node_id']} +\S+ +mesh-1",
        first.run_ventoctl("neighbors").stdout,
    )
    assert re.search(rf"{third.get_locator()}/128 +unicast +mesh-1", first.run_ventoctl("routes").stdout)
    wait_until(lambda: second.run_ventoctl("identities").stdout == "No connectivity identities.\n")
    wait_until(lambda: second.get_report("migrations") == [])


def test_exports(chain):
    node_ids = [host.get_report("status")["node_id"] for host in chain]
    graph = chain[1].get_report("netjson")
    assert {"type", "protocol", "version", "metric"} <= graph.keys()
    assert sorted(node["id"] for node in graph["nodes"]) == sorted(node_ids)
    assert {(link["source"], link["target"]) for link in graph["links"]} == {
        (node_ids[1], node_ids[0]),
        (node_ids[1], node_ids[2]),
    }
    lines = chain[1].run_ventoctl("metrics").stdout.splitlines()
    assert {"vento_neighbors 2", "# TYPE vento_sent_packets_total counter"} <= set(lines)
    for line in lines:
        assert re.fullmatch(r'# (HELP|TYPE) \w+ .+|\w+(\{(\w+="[^"]*",?)+\})? [-+.e\d]+', line)


def test_trace(chain):
    first, second, third = chain
    hops = first.get_report("trace", third.get_locator())
    assert [(hop["address"], hop["result"]) for hop in hops] == [
        (second.get_locator(), "forwarded"),
        (third.get_locator(), "reached"),
    ]
    result = first.run_ventoctl("trace", "fd76:1::1")
    assert (result.returncode, result.stdout.split()[-1]) == (1, "unreachable")


def start_watcher(host):
    command = ["timeout", "30", VENTOCTL, "--socket", host.socket_path, "watch", "--json"]
    return host.start_process(command, stdout=subprocess.PIPE)


def test_watch(pair):
    watcher = start_watcher(pair[0])
    assert json.loads(watcher.stdout.readline()) in pair[0].read_log()
    pair[1].run_command("ip link set mesh-0 down")
    assert any(json.loads(line).get("detail") == "mesh-1 no_carrier" for line in watcher.stdout)
    pair[0].stop_daemon()
    assert watcher.wait() == 1


@pytest.mark.parametrize("island_size, mover", [(1, "this node"), (3, r"level 1 group \w+")])
def test_watch_gives_every_node_the_reason_for_its_renumbering(network, island_size, mover):
    larger, smaller = (network.start_chain(size, "--group-sizes=8,4,4") for size in (7, island_size))
    old_locators = [host.get_locator() for host in smaller]
    network.add_link(larger[0], smaller[0])
    wait_until_settled([larger[0], *smaller])
    border_id, neighbor_id = (island[0].get_report("status")["node_id"][:8] for island in (smaller, larger))
    cause = f"across the link from node {border_id} to {neighbor_id}"
    for host, old_locator in zip(smaller, old_locators):
        details = (json.loads(line).get("detail", "") for line in start_watcher(host).stdout)
        expected = rf"{old_locator} to {host.get_locator()}: {mover} moved \(merge\) {cause}"
        assert any(re.fullmatch(expected, detail) for detail in details)


def test_stuck_clients_stall_neither_routing_nor_other_clients(network):
    first, second = network.add_chain(2)
    first.start_daemon()
    with contextlib.ExitStack() as stack:
        for request in [b"", b"sta", b"routes\n", b"watch\n"] * 10:
            client = stack.enter_context(socket.socket(socket.AF_UNIX))
            client.connect(str(first.socket_path))
            client.sendall(request)
        second.start_daemon()
        wait_until_settled([first, second])


def test_doctor_finds_local_faults(pair):
    host = pair[0]
    assert {row["result"] for row in host.get_report("doctor")} == {"ok"}
    assert host.run_ventoctl("doctor").returncode == 0
    host.add_firewall_rule("forward", "policy drop")
    assert "'test on_forward' drops forwarded packets" in get_problems(host, "firewall")
    host.run_command("ip link set mesh-1 mtu 1000")
    wait_until(lambda: "mesh-1 has MTU 1000" in get_problems(host, "mtu"))
    assert host.run_ventoctl("doctor").returncode == 1


def test_doctor_finds_disabled_forwarding(network):
    [host] = network.start_chain(1)
    with host.force_ipv6_setting("all/forwarding", 0):
        assert "forwarding to 0" in get_problems(host, "forwarding")
    host.reload_daemon()
    assert get_problems(host, "forwarding") == ""


@pytest.mark.parametrize("hook, direction", [("input", "incoming"), ("output", "outgoing")])
def test_doctor_finds_a_firewall_and_a_one_way_link(network, hook, direction):
    first, second = network.add_chain(2)
    first.add_firewall_rule(hook, f"iif lo accept; udp dport {LINK_PORT} drop")
    first.start_daemon()
    second.start_daemon()
    wait_until(
        lambda: f"{direction} UDP port {LINK_PORT} is blocked on mesh-1" in get_problems(first, "firewall")
    )
    wait_until(lambda: "one-way" in get_problems(second if hook == "input" else first, "peers"))
    assert get_problems(second, "firewall") == ""


def test_doctor_finds_blocked_stable_address_ports(pair):
    host = pair[0]
    for hook, direction in [("input", "incoming"), ("output", "outgoing")]:
        for port in (LINK_PORT + 1, LINK_PORT + 2):
            host.add_firewall_rule(hook, f"iif lo accept; udp dport {port} drop")
            assert get_problems(host, "firewall") == f"{direction} UDP port {port} is blocked on mesh-1"
            assert host.run_ventoctl("doctor").returncode == 1
            host.run_command("nft delete table inet test")
            assert get_problems(host, "firewall") == ""


def test_doctor_finds_a_firewall_that_accepts_only_related_errors(pair):
    host = pair[0]
    host.add_firewall_rule("input", "ct state invalid drop")
    assert get_problems(host, "firewall") == ""
    host.add_firewall_rule("input", "icmpv6 type packet-too-big ct state != related drop")
    assert "Packet Too Big is blocked on mesh-1" in get_problems(host, "firewall")


@pytest.mark.parametrize(
    "flags, expected_result",
    [(["wlna0"], "failed"), (["wlna*"], "warning"), (["--lan-interface", "br-lna"], "failed")],
)
def test_doctor_finds_a_misspelled_interface_name(network, flags, expected_result):
    host, _ = network.add_chain(2)
    host.start_daemon(*flags)
    wait_until(lambda: host.get_report("interfaces")[0]["state"] == "up")
    [row] = [row for row in host.get_report("doctor") if row["check"] == "interfaces"]
    assert row["result"] == expected_result and f"'{flags[-1]}'" in row["detail"]


def test_doctor_finds_another_key(network):
    first, second = network.add_chain(2)
    second.key_path.write_text(generate_key())
    first.start_daemon()
    second.start_daemon()
    wait_until(lambda: "uses another mesh key" in get_problems(first, "peers"))


@pytest.mark.parametrize("reply", [{"error": "unknown command"}, {}])
def test_reply_of_an_older_daemon_asks_for_a_restart(tmp_path, reply):
    with socket.socket(socket.AF_UNIX) as server:
        server.bind(str(tmp_path / "socket"))
        server.listen()
        command = [VENTOCTL, "--socket", tmp_path / "socket", "topology"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            with server.accept()[0] as connection:
                connection.recv(128)
                connection.sendall(json.dumps(reply).encode() + b"\n")
            assert "if Vento was upgraded, restart ventod" in process.stderr.read()
    assert process.returncode == 1
