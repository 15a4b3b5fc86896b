"""The parts of the peak profile, and the table of where the time goes."""

import json
import socket
import subprocess
import sys
import time
from contextlib import ExitStack

import pytest
from lab_fixtures import StaticChain, create_chain, read_lines, run_lab, write_scenario
from vento_lab import LabError, Mesh, Operation, Ventod, parse_scenario
from vento_lab.uplinks import UPSTREAM_ADDRESS
from vento_lab.verdict import derive_lines

# Sends 100 datagrams to itself with one call each of sendmmsg and recvmmsg, and prints how long those took.
BATCH_SCRIPT = """
import ctypes, socket, time
libc, endpoint = ctypes.CDLL(None), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
endpoint.bind(("::1", 9000))
endpoint.connect(("::1", 9000))
messages = ctypes.create_string_buffer(100 * 64)
input("ready\\n")
for call in (libc.sendmmsg, libc.recvmmsg):
    start_s = time.monotonic()
    print(call(endpoint.fileno(), messages, 100, 0, None), time.monotonic() - start_s)
"""


def sum_cpu_time(record_path, field):
    return sum(line.get(field, 0) for line in read_lines(record_path, "cpu"))


def test_batched_socket_calls_take_the_time_of_their_packets():
    class IdleDaemon(Ventod):
        def prepare_command(self, node, files, interfaces):
            return ["sleep", "infinity"]

    scenario = parse_scenario({"nodes": [{"id": 0, "cpu_mips": 5}]})
    with Mesh(scenario, IdleDaemon(), has_unlimited_cold_start=True) as mesh:
        command = mesh.nodes.cpu_limits.wrap_command(0, [sys.executable, "-S", "-c", BATCH_SCRIPT])
        pipe = subprocess.PIPE
        process = mesh.start_process(0, command, stdin=pipe, stdout=pipe, text=True)
        assert process.stdout.readline() == "ready\n"
        mesh.mark_time_zero()
        sent_count, send_time_s, received_count, receive_time_s = map(
            float, process.communicate("\n")[0].split()
        )
        time.sleep(0.1)
        mesh.finish_record()
        assert sum_cpu_time(mesh.record.path, "send_s") == pytest.approx(0.5, abs=0.001)
    # A packet costs 25,000 instructions to send and 12,000 to receive.
    assert (sent_count, received_count) == (100, 100)
    assert send_time_s > 0.49
    assert receive_time_s > 0.23


def test_other_daemons_refuse_a_cpu_limit():
    with pytest.raises(LabError, match="cpu_mips: not supported for babeld"):
        Mesh(parse_scenario({"nodes": [{"id": 0, "cpu_mips": 250}]}), StaticChain(1))


def test_stations_of_a_sector_share_its_airtime():
    class SilentDaemon(StaticChain):
        def prepare_command(self, node, files, interfaces):
            return ["sleep", "infinity"]

    links = [{"source": 0, "target": station, "segment": 1} for station in (1, 2)]
    document = {**create_chain(3), "links": links, "segments": [{"id": 1, "rate_kbit": 200}]}
    with Mesh(parse_scenario(document), SilentDaemon(3)) as mesh, ExitStack() as resources:
        endpoints = []
        for node in range(3):
            with mesh.network.namespaces[node].enter():
                endpoints.append(resources.enter_context(socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)))
            device = mesh.network.get_interface_names(node)[0].encode()
            endpoints[node].setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, device)
        hub, *stations = endpoints
        hub.bind(("::", 9000))
        hub.settimeout(30)
        start_s = time.monotonic()
        for station in stations * 10:
            station.sendto(bytes(1000), ("ff02::1", 9000))
        for _ in range(20):
            hub.recv(1000)
        assert time.monotonic() - start_s > 20 * 8 / 200


@pytest.mark.skipif(not Ventod.has_stable_addresses, reason="needs /dev/net/tun")
def test_internet_flow_follows_its_gateway_through_a_power_loss(tmp_path):
    flows = [{"source": 2, "internet": True, "rate_pps": 20, "start_s": 2}]
    document = create_chain(3, {"delay_ms": 1}, flows=flows)
    document["nodes"][0].update(gateway=True, cpu_mips=400)
    with Mesh(parse_scenario(document), record_directory=tmp_path) as mesh:

        def can_reach_upstream():
            return mesh.run_process(2, ["ping", "-c1", "-W0.5", str(UPSTREAM_ADDRESS)]).returncode == 0

        assert mesh.wait_until(can_reach_upstream, 60)
        time_zero_s = mesh.record.get_time()
        mesh.mark_time_zero()
        mesh.wait_until(lambda: False, 4)
        for name in ("power_off", "start"):
            mesh.apply_operation(Operation(name, [0]))
            mesh.wait_until(lambda: False, 1)
        assert mesh.wait_until(can_reach_upstream, 60)
        mesh.wait_until(lambda: False, 1)
        mesh.finish_record()
    lines = [line for line in derive_lines(mesh.scenario, [tmp_path]) if line["type"] != "host"]
    lines.sort(key=lambda line: line["t"])
    assert {line["type"] for line in lines} == {"internet_flow"}
    assert lines[0]["t"] >= time_zero_s + 2
    assert lines[0]["lost_count"] == lines[-1]["lost_count"] == 0
    assert sum(line["lost_count"] for line in lines) >= 10
    assert sum_cpu_time(mesh.record.path, "netlink_s") > 0


def create_merge_record():
    """Nodes 2 and 3 join the network of nodes 0 and 1. Node 2 is busy while it passes the route on."""
    old, new = "fd76:0:0:0:2::", "fd76:0:0:0:1::"
    lines = [{"type": "operation", "t": 10, "op": "link_up", "links": [[1, 2]]}, {"type": "end", "t": 20}]
    for node, link, route_time_s in ((0, 0, 10.11), (1, 1, 10.1), (2, 1, 10.1), (3, 2, 10.6)):
        own, other = (new, old) if node < 2 else (old, new)
        lines += [
            {"type": "interface", "t": 0, "node": node, "index": 1, "link": link},
            {
                "type": "address",
                "t": 1,
                "node": node,
                "address": f"{own}{node}",
                "present": True,
                "preferred": True,
            },
            {
                "type": "route",
                "t": route_time_s,
                "node": node,
                "prefix": f"{other}/80",
                "present": True,
                "index": 1,
            },
        ]
    for node, delay_s in ((2, 0), (3, 0.01)):
        for time_s, network, is_present, is_preferred in (
            (11, new, True, False),
            (12, new, True, True),
            (15, old, False, False),
        ):
            line = {"type": "address", "t": time_s + delay_s, "node": node, "address": f"{network}{node}"}
            lines.append(line | {"present": is_present, "preferred": is_preferred})
    detail = "commit: level 1 holder 1 to group 2 (merge)"
    return [
        *lines,
        {"type": "cpu", "t": 10.6, "node": 2, "duration_s": 0.5, "compute_s": 0.402, "send_s": 0.0402},
        {"type": "event", "t": 10.402, "node": 2, "kind": "move_step", "detail": detail, "value": 1},
    ]


def run_time_table(directory, record_lines, *options):
    document = create_chain(4)
    for link, delay_ms in zip(document["links"], (10, 25, 5)):
        link.update(delay_ms=delay_ms, up=delay_ms != 25)
    record_path = directory / "record.jsonl"
    record_path.write_text("".join(json.dumps(line) + "\n" for line in record_lines))
    return run_lab("time-table", record_path, "--scenario", write_scenario(directory, document), *options)


def test_time_table_selects_an_earlier_event(tmp_path):
    later_lines = [
        {"type": "time_zero", "t": 4},
        {"type": "operation", "t": 17, "op": "link_up", "links": [[0, 1]]},
        {"type": "address", "t": 18, "node": 3, "address": "fd76:3::1", "present": True, "preferred": True},
    ]
    lines = [*create_merge_record(), *later_lines]
    row = "| New locator preferred | 2 | 2.000 | 2.010 | 2.010 |"
    assert row not in run_time_table(tmp_path, lines).stdout
    assert row in run_time_table(tmp_path, lines, "--between", "5", "12").stdout
    result = run_time_table(tmp_path, lines, "--between", "7", "12")
    assert result.stderr == "vento-lab: --between: no event from 7 to 12 s after time 0\n"


def test_time_table_shows_a_mover_that_did_not_finish(tmp_path):
    lines = [line for line in create_merge_record() if line.get("node") != 3 or line["t"] < 12]
    row = "| New locator preferred | 2 | 2.000 | never | never | 1: not finished after 10 s |"
    assert row in run_time_table(tmp_path, lines).stdout


def test_time_table_has_the_limit_the_phases_the_waits_and_the_critical_path(tmp_path):
    result = run_time_table(tmp_path, create_merge_record())
    for row in (
        "| Route to the other network | 0.600 | 0.085 | 3 bridge crossings of 25 ms, 1 flood of 10 ms |",
        "| Route to the other network | 4 | 0.100 | 0.600 | 0.600 | 1: busy CPU of 2 (2) |",
        "| New locator preferred | 2 | 2.000 | 2.010 | 2.010 |",
        "| Old locator removed | 2 | 5.000 | 5.010 | 5.010 |",
        "| Busiest: 2 (2) | 20.0 | 2.0 | 0.0 | 0.0 | 0.0 | 78.0 |",
        "| 0.402 | `commit` at node 2 (merge) | the grant of a slot | 80.0 |",
        "| 3 (1) | 0.600 | 500 | 5 | 0 | 88.4 | 0.0 |",
    ):
        assert row in result.stdout, result.stderr


def test_time_table_of_a_record_file_needs_its_scenario(tmp_path):
    result = run_lab("time-table", tmp_path / "record.jsonl")
    assert (result.returncode, result.stderr) == (
        2,
        "vento-lab: the following options are required: --scenario\n",
    )
