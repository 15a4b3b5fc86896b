"""iperf3 transfers, a curl download and an interactive TCP session between two namespaces."""

import json
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import groupby
from pathlib import Path
from typing import Any

from vento_lab import LabError, Mesh
from vento_lab.stable_probe import read_stable_address

_TCP_IPERF_PORT, _UDP_IPERF_PORT = 5201, 5202
_IPERF_INTERVAL_S = 0.1
_ENDPOINT_COMMAND = (sys.executable, Path(__file__).with_name("stable_endpoint.py"))


def run_shell(mesh: Mesh, node: int, script: str) -> str:
    result = mesh.run_process(node, ["sh", "-ec", f"PATH=$PATH:/usr/sbin:/sbin; {script}"])
    if result.returncode != 0:
        raise LabError(f"'{script}' failed on node {node}: {result.stdout}{result.stderr}")
    return result.stdout


def require(condition: object, message: str) -> None:
    if not condition:
        raise LabError(message)


def _attach_lan_host(mesh: Mesh, router: int) -> int:
    """Connects a host without a daemon to the interface "lan" of `router`. Returns its namespace's key."""
    host = -1 - router
    namespace = mesh.network.namespaces[host] = mesh.network.create_namespace({"default/accept_dad": 0})
    run_shell(mesh, router, f"ip link add lan up type veth peer name uplink netns {namespace.path}")
    run_shell(mesh, host, "ip link set lo up; ip link set uplink up")
    require(mesh.wait_until(lambda: read_stable_address(mesh, host, "uplink"), 30), "no router advertisement")
    return host


def get_address(mesh: Mesh, node: int) -> str:
    """`node` may be a LAN host."""
    address = read_stable_address(mesh, node) or read_stable_address(mesh, node, "uplink")
    require(address, f"node {node} has no stable address")
    return str(address)


def start_iperf_server(mesh: Mesh, node: int, port: int = _TCP_IPERF_PORT) -> None:
    command = ["iperf3", "--server", f"--port={port}"]
    mesh.start_process(node, command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    require(
        mesh.wait_until(lambda: f":{port}" in run_shell(mesh, node, "ss -ltn"), 30), "iperf3 does not listen"
    )


class _IperfTransfer:
    """`receiver` runs the iperf3 client."""

    def __init__(self, mesh: Mesh, sender: int, receiver: int, port: int, options: str) -> None:
        start_iperf_server(mesh, sender, port)
        command = (
            f"iperf3 -c {get_address(mesh, sender)} -p {port} --reverse --json -t 0 -i {_IPERF_INTERVAL_S}"
        )
        self._process = mesh.start_process(receiver, f"{command} {options}".split(), stdout=subprocess.PIPE)

    def finish_transfer(self) -> list[dict[str, Any]]:
        """Returns the receiver's totals of each complete interval."""
        self._process.send_signal(signal.SIGINT)
        report = json.loads(self._process.communicate()[0])
        require(report["error"].startswith("interrupt"), f"iperf3: {report['error']}")
        intervals = [interval["sum"] for interval in report["intervals"][:-1]]
        require(any(interval["bytes"] for interval in intervals), "iperf3 received nothing")
        return intervals


class _Connections:
    def __init__(self, mesh: Mesh, client: int, server: int) -> None:
        self._mesh, self._client_node = mesh, client
        self._stream = _IperfTransfer(mesh, server, client, _TCP_IPERF_PORT, "-b 1M -l 1400")
        # 500 packets per second reveal an interruption that the TCP connections would meet only rarely.
        self._datagrams = _IperfTransfer(mesh, server, client, _UDP_IPERF_PORT, "--udp -b 400K -l 100")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self._server = mesh.start_process(server, _ENDPOINT_COMMAND, **pipes)
        self._wait_for_server(b"listening\n")
        self._client = mesh.start_process(client, [*_ENDPOINT_COMMAND, get_address(mesh, server)], **pipes)
        self._wait_for_server(b"connected\n")

    def _wait_for_server(self, expected_line: bytes) -> None:
        output = self._server.stdout
        require(output and output.readline() == expected_line, f"the server did not print {expected_line!r}")

    def _count_receiver_overflows(self) -> int:
        line = run_shell(self._mesh, self._client_node, "grep Udp6RcvbufErrors /proc/net/snmp6")
        return int(line.split()[1])

    def finish_transfers(self) -> dict[str, float]:
        """Returns the longest stall of each connection. Raises an error if one was reset or lost data."""
        outputs = [process.communicate()[0] for process in (self._client, self._server)]
        require(all(outputs), "the session or the download failed")
        stalls, sent = map(json.loads, outputs)
        require(stalls.pop("digest") == sent["digest"], "the download is incomplete")
        is_empty = [interval["bytes"] == 0 for interval in self._stream.finish_transfer()]
        empty_count = max(len(list(run)) * is_stall for is_stall, run in groupby(is_empty))
        return {
            **stalls,
            "iperf3_stall_s": empty_count * _IPERF_INTERVAL_S,
            "lost_datagram_count": sum(
                interval["lost_packets"] for interval in self._datagrams.finish_transfer()
            ),
            # These lost datagrams did arrive, but iperf3 had not emptied its socket.
            "receiver_overflow_count": self._count_receiver_overflows(),
        }


@contextmanager
def run_connections(mesh: Mesh, pairs: Sequence[tuple[int, int]]) -> Iterator[dict[str, dict[str, float]]]:
    """Runs the connections between each pair of routers, and between hosts on their LANs.

    After the block, the result holds the worst pair's figures under "routers" and "lan_hosts".
    """
    lan_pairs = [(_attach_lan_host(mesh, client), _attach_lan_host(mesh, server)) for client, server in pairs]
    results: dict[str, dict[str, float]] = {}
    connections = {
        kind: [_Connections(mesh, client, server) for client, server in ends]
        for kind, ends in (("routers", pairs), ("lan_hosts", lan_pairs))
    }
    time.sleep(0.5)
    yield results
    time.sleep(0.5)
    for kind, entries in connections.items():
        rows = [entry.finish_transfers() for entry in entries]
        results[kind] = {name: round(max(row[name] for row in rows), 3) for name in rows[0]}
