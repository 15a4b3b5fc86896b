"""An iperf3 transfer, a curl download and an interactive TCP session between two namespaces."""

import hashlib
import json
import os
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import groupby

from vento_lab import LabError, Mesh
from vento_lab.stable_probe import read_stable_address

_HTTP_PORT, _ECHO_PORT = 8080, 8007
_WRITE_INTERVAL_S = 0.02
_IPERF_INTERVAL_S = 0.1
_TIMEOUT_S = 90


def run_shell(mesh: Mesh, node: int, script: str) -> str:
    result = mesh.run_process(node, ["sh", "-ec", f"PATH=$PATH:/usr/sbin:/sbin; {script}"])
    if result.returncode != 0:
        raise LabError(f"'{script}' failed on node {node}: {result.stdout}{result.stderr}")
    return result.stdout


def require(condition: object, message: str) -> None:
    if not condition:
        raise LabError(message)


def attach_lan_host(mesh: Mesh, router: int) -> int:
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


def start_iperf_server(mesh: Mesh, node: int) -> None:
    mesh.start_process(node, ["iperf3", "--server"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    require(
        mesh.wait_until(lambda: ":5201" in run_shell(mesh, node, "ss -ltn"), 30), "iperf3 does not listen"
    )


class _Connections:
    def __init__(self, mesh: Mesh, client: int, server: int, resources: ExitStack) -> None:
        address = get_address(mesh, server)
        start_iperf_server(mesh, server)
        pool = resources.enter_context(ThreadPoolExecutor(4))
        self._stop = threading.Event()
        resources.callback(self._stop.set)
        with mesh.network.namespaces[client].enter():
            session = resources.enter_context(socket.socket(socket.AF_INET6))
        with mesh.network.namespaces[server].enter():
            listeners = [
                resources.enter_context(socket.create_server(("::", port), family=socket.AF_INET6))
                for port in (_HTTP_PORT, _ECHO_PORT)
            ]
        iperf = f"iperf3 --client {address} --reverse --json -t 0 -b 1M -l 1400 -i {_IPERF_INTERVAL_S}"
        self._iperf = mesh.start_process(client, iperf.split(), stdout=subprocess.PIPE)
        curl = f"curl -sSN --noproxy * -y {_TIMEOUT_S} http://[{address}]:{_HTTP_PORT}/"
        self._curl = mesh.start_process(client, curl.split(), stdout=subprocess.PIPE, bufsize=0)
        for endpoint in (session, *listeners):
            endpoint.settimeout(_TIMEOUT_S)
        session.connect((address, _ECHO_PORT))
        download, echo = (resources.enter_context(listener.accept()[0]) for listener in listeners)
        for endpoint in (download, echo):
            endpoint.settimeout(_TIMEOUT_S)
        self._sent_digest = pool.submit(self._serve_download, download)
        self._download = pool.submit(self._read_download)
        self._echo = pool.submit(self._serve_echo, echo)
        self._session = pool.submit(self._type_characters, session)

    def _serve_download(self, connection: socket.socket) -> bytes:
        digest = hashlib.sha256()
        connection.recv(4096)
        connection.sendall(b"HTTP/1.0 200 OK\r\n\r\n")
        while not self._stop.wait(_WRITE_INTERVAL_S):
            digest.update(block := os.urandom(4096))
            connection.sendall(block)
        connection.shutdown(socket.SHUT_WR)
        return digest.digest()

    def _read_download(self) -> tuple[bytes, float]:
        digest, times = hashlib.sha256(), []
        while self._curl.stdout and (block := self._curl.stdout.read(65536)):
            digest.update(block)
            times.append(time.monotonic())
        return digest.digest(), max(later - earlier for earlier, later in zip(times, times[1:]))

    @staticmethod
    def _serve_echo(connection: socket.socket) -> None:
        while character := connection.recv(1):
            connection.sendall(character)

    def _type_characters(self, session: socket.socket) -> float:
        max_delay_s = 0.0
        while not self._stop.wait(_WRITE_INTERVAL_S):
            start_s = time.monotonic()
            session.sendall(b"x")
            require(session.recv(1) == b"x", "the interactive session ended")
            max_delay_s = max(max_delay_s, time.monotonic() - start_s)
        session.shutdown(socket.SHUT_WR)
        return max_delay_s

    def finish_transfers(self) -> dict[str, float]:
        """Returns the longest stall of each connection. Raises an error if one was reset or lost data."""
        self._stop.set()
        session_stall_s = self._session.result()
        self._echo.result()
        digest, curl_stall_s = self._download.result()
        require(self._curl.wait() == 0 and digest == self._sent_digest.result(), "the download is incomplete")
        self._iperf.send_signal(signal.SIGINT)
        report = json.loads(self._iperf.communicate()[0])
        require(report["error"].startswith("interrupt"), f"iperf3: {report['error']}")
        is_empty = [interval["sum"]["bytes"] == 0 for interval in report["intervals"][:-1]]
        require(not all(is_empty), "iperf3 received nothing")
        empty_count = max(len(list(run)) * is_stall for is_stall, run in groupby(is_empty))
        return {
            "session_stall_s": session_stall_s,
            "curl_stall_s": curl_stall_s,
            "iperf3_stall_s": empty_count * _IPERF_INTERVAL_S,
        }


@contextmanager
def run_connections(mesh: Mesh, pairs: Iterable[tuple[int, int]]) -> Iterator[dict[str, float]]:
    """Runs the three connections for each pair. After the block, the result holds their longest stalls."""
    stalls: dict[str, float] = {}
    with ExitStack() as resources:
        connections = [_Connections(mesh, client, server, resources) for client, server in pairs]
        time.sleep(0.5)
        yield stalls
        time.sleep(0.5)
        for entry in connections:
            for name, stall_s in entry.finish_transfers().items():
                stalls[name] = max(stalls.get(name, 0), round(stall_s, 3))
