"""The daemon processes of the nodes on this host, and the scenario operations on them."""

import math
import os
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from enum import Enum, auto
from functools import partial

from .background import run_concurrently
from .cpu_limit import CpuLimits
from .daemons import Daemon, NodeFiles
from .errors import LabError
from .logs import LogCollector
from .network import Network
from .sandbox import Sandbox
from .scenario import Operation, Scenario
from .storage import apply_state_operation

_STOP_TIMEOUT_S = 10
# Daemons yield the processors to the lab, so that operations and timestamps are not delayed.
DAEMON_NICE_INCREMENT = 10
_WEIGHT_RATIO_PER_NICE_LEVEL = 1.25
# Blocks until standard input ends, so that many daemons start at the same instant.
_BARRIER_COMMAND = ("/bin/sh", "-c", 'read -r _; exec "$@"', "sh")


class DaemonExitError(LabError):
    """A daemon exited although no operation told it to."""


class NodeState(Enum):
    STOPPED = auto()
    RUNNING = auto()
    PAUSED = auto()
    POWERED_OFF = auto()


# The signals that an operation sends to a running or paused daemon, and the resulting state.
_TRANSITIONS = {
    "stop": ([signal.SIGTERM, signal.SIGCONT], NodeState.STOPPED),
    "kill": ([signal.SIGKILL], NodeState.STOPPED),
    "pause": ([signal.SIGSTOP], NodeState.PAUSED),
    "resume": ([signal.SIGCONT], NodeState.RUNNING),
}


@dataclass
class Node:
    id: int
    index: int
    files: NodeFiles
    state: NodeState = NodeState.STOPPED
    process: subprocess.Popen[bytes] | None = None

    def get_live_process(self) -> subprocess.Popen[bytes] | None:
        return self.process if self.state in (NodeState.RUNNING, NodeState.PAUSED) else None

    def was_killed_while_paused(self) -> bool:
        """A daemon that is paused while it installs a locator ends itself with SIGKILL."""
        return self.state is NodeState.PAUSED and bool(
            self.process and self.process.poll() == -signal.SIGKILL
        )

    def signal_daemon(self, operation_name: str) -> None:
        if process := self.get_live_process():
            signal_numbers, self.state = _TRANSITIONS[operation_name]
            for signal_number in signal_numbers:
                process.send_signal(signal_number)


class NodeSet:
    def __init__(
        self, scenario: Scenario, daemon: Daemon, sandbox: Sandbox, network: Network, logs: LogCollector
    ) -> None:
        self._daemon, self._sandbox, self._network, self._logs = daemon, sandbox, network, logs
        self._gateways = set(scenario.gateways)
        self.cpu_limits = CpuLimits(
            {node: cpu_mips for node, cpu_mips in scenario.cpu_mips.items() if node in network.namespaces},
            sandbox.memory_directory,
        )
        self._nodes: dict[int, Node] = {}
        for index, node_id in enumerate(scenario.nodes):
            if node_id in network.namespaces:
                files = NodeFiles(sandbox.memory_directory / str(node_id))
                files.state_directory.mkdir(0o700, parents=True)
                self._nodes[node_id] = Node(node_id, index, files)

    def __getitem__(self, node_id: int) -> Node:
        return self._nodes[node_id]

    def get_process_ids(self) -> list[int]:
        return [process.pid for node in self._nodes.values() if (process := node.get_live_process())]

    @contextmanager
    def prepare_start(self, node_ids: Sequence[int]) -> Iterator[None]:
        """Creates the processes. Their daemons all start when the block ends."""
        nodes = [self[node_id] for node_id in set(node_ids) if not self[node_id].get_live_process()]
        self._wait_for_exits(nodes)
        for node in nodes:
            if node.state is NodeState.POWERED_OFF:
                self._network.power_on_node(node.id)
        barrier = os.pipe()
        try:
            run_concurrently(partial(self._start_process, barrier[0]), (node.id for node in nodes))
            yield
        finally:
            for descriptor in barrier:
                os.close(descriptor)

    def apply_operation(self, operation: Operation) -> None:
        """Applies any node operation except "start"."""
        nodes = [self[node_id] for node_id in operation.nodes]
        if operation.name in _TRANSITIONS:
            for node in nodes:
                node.signal_daemon(operation.name)
        elif operation.name == "power_off":
            for node in nodes:
                node.signal_daemon("pause")
            # Before the kill, since the kernel would tell the daemon's TCP peers that it has exited.
            self._network.disable_nodes(operation.nodes)
            for node in nodes:
                node.signal_daemon("kill")
                node.state = NodeState.POWERED_OFF
            self._wait_for_exits(nodes)
            self._network.start_device_deletion(set(operation.nodes))
        else:
            self._wait_for_exits(nodes)
            apply_state_operation(operation.name, [node.files for node in nodes])

    def check_health(self) -> None:
        if os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None:
            return
        for node in self._nodes.values():
            if node.process and node.process.poll() is not None and node.get_live_process():
                if node.was_killed_while_paused():
                    continue
                node.state = NodeState.STOPPED
                summary = f"the daemon of node {node.id} exited with status {node.process.returncode}"
                raise DaemonExitError(f"{summary}\n{self._logs.read_tail(node.id)}")

    def _start_process(self, barrier_descriptor: int, node_id: int) -> None:
        node = self[node_id]
        interfaces = self._network.get_interface_names(node.id)
        command = self._daemon.prepare_command(node.id, node.files, interfaces)
        if node.id in self._gateways:
            command = [*command, *self._daemon.gateway_arguments]
        command = self.cpu_limits.wrap_command(node.id, command)
        if address := self._daemon.get_static_address(node.index):
            script = f'"$0" address replace {address}/128 dev lo noprefixroute && exec "$@"'
            command = ["/bin/sh", "-c", script, self._network.ip_program, *command]
        output = self._logs.open_pipe(node.id)
        try:
            with self._network.namespaces[node.id].enter():
                node.process = self._sandbox.start_process(
                    [*_BARRIER_COMMAND, *command], stdin=barrier_descriptor, stdout=output, stderr=output
                )
        finally:
            os.close(output)
        weight = max(1, len(interfaces)) if self._daemon.has_cpu_share_per_link else 1
        nice_increment = max(0, DAEMON_NICE_INCREMENT - round(math.log(weight, _WEIGHT_RATIO_PER_NICE_LEVEL)))
        os.setpriority(os.PRIO_PROCESS, node.process.pid, os.nice(0) + nice_increment)
        node.state = NodeState.RUNNING

    @staticmethod
    def _wait_for_exits(nodes: Sequence[Node]) -> None:
        """Waits for the daemons that were told to exit, since they may still write their state."""
        deadline = time.monotonic() + _STOP_TIMEOUT_S
        for node in nodes:
            if node.process and not node.get_live_process():
                try:
                    node.process.wait(deadline - time.monotonic())
                except subprocess.TimeoutExpired:
                    node.process.kill()
                    node.process.wait()
