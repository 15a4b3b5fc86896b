"""A running mesh: the lab's interface for the scenario runner and for tests."""

import json
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack, closing
from dataclasses import replace
from pathlib import Path
from typing import Any, Self

from .background import BackgroundLoop
from .daemons import Daemon, Ventod
from .drop_counters import DropCounters
from .errors import LabError
from .logs import LogCollector
from .namespaces import enter_user_namespace, raise_descriptor_limit
from .network import Network
from .nodes import NodeSet, NodeState
from .observer import Observer
from .progress import Progress, ProgressFollower
from .record import Record, get_boottime
from .resources import ResourceMonitor
from .sandbox import Command, Sandbox
from .scenario import NodePair, Operation, Scenario, Topology
from .shard import Shard

_POLL_INTERVAL_S = 0.05
_PROGRESS_INTERVAL_S = 0.2
_RESOURCE_INTERVAL_S = 1.0


class Mesh:
    """A context manager that builds the topology and starts the daemons. It does not play the events.

    Link operations work on the links that have attributes, start down, appear in an event or are listed in
    `relayed_links`. The record is temporary unless `record_directory` is given. With
    `has_unlimited_cold_start`, the scenario's `cpu_mips` apply only from time 0.
    """

    def __init__(
        self,
        scenario: Scenario,
        daemon: Daemon | None = None,
        *,
        record_directory: Path | None = None,
        relayed_links: Iterable[NodePair] = (),
        shard: Shard | None = None,
        has_unlimited_cold_start: bool = False,
    ) -> None:
        self.scenario, self.shard = scenario, shard
        self.topology = Topology(scenario)
        self.daemon = daemon or Ventod()
        if (scenario.gateways or scenario.cpu_mips) and not self.daemon.gateway_arguments:
            raise LabError(f"nodes[].gateway and nodes[].cpu_mips: not supported for {self.daemon.name}")
        # The times of the operations on all hosts.
        self._operation_times_s: list[float] = []
        enter_user_namespace()
        with ExitStack() as stack:
            self._sandbox = stack.enter_context(closing(Sandbox()))
            self.record = stack.enter_context(
                closing(Record(record_directory or self._sandbox.disk_directory, scenario))
            )
            self.network = stack.enter_context(closing(Network(scenario, self._sandbox, self.record, shard)))
            host_index = shard.host_index if shard else 0
            self.record.write_line("host", t=0, index=host_index, nodes=self.network.nodes)
            raise_descriptor_limit(len(self.network.nodes))
            self.network.create_topology(relayed_links, self.daemon.relay_attributes)
            self.network.create_daemon_devices(self.daemon.device_commands)
            self._logs = stack.enter_context(closing(LogCollector(self.record)))
            self.nodes = NodeSet(scenario, self.daemon, self._sandbox, self.network, self._logs)
            self.observer = stack.enter_context(
                closing(Observer(scenario, self.daemon, self._sandbox, self.network, self.record, shard))
            )
            self._follower = stack.enter_context(closing(ProgressFollower(self._sandbox, self.record)))
            if not has_unlimited_cold_start:
                self.nodes.cpu_limits.enforce_limits()
            self._start_initial_nodes(shard)
            self._monitor = ResourceMonitor(self.record, self.nodes.get_process_ids)
            self._drops = DropCounters(self.record)
            steps = [
                (self._drops.record_host_drops, _RESOURCE_INTERVAL_S),
                (self._logs.collect_output, _POLL_INTERVAL_S),
                (self._monitor.record_sample, _RESOURCE_INTERVAL_S),
                (self._monitor.measure_rtnl_wait, _PROGRESS_INTERVAL_S),
            ]
            # A shard's record alone does not show whether the mesh has settled.
            if shard is None:
                steps.append((self._follower.update_progress, _PROGRESS_INTERVAL_S))
            self._loops = [stack.enter_context(closing(BackgroundLoop(*step))) for step in steps]
            stack.callback(self._sandbox.kill_processes)
            self._resources = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._resources.close()

    def apply_operation(self, operation: Operation) -> None:
        """Records and applies the part of `operation` that concerns this host."""
        if operation.name == "resume":
            self._restart_killed_daemons(operation.nodes)
        self._operation_times_s.append(self.record.get_time())
        self.topology.apply_operation(operation)
        nodes = [node for node in operation.nodes if node not in self.network.remote_hosts]
        links = [pair for pair in operation.links if self.network.get_local_ends(pair)]
        if links:
            self.record.write_line("operation", op=operation.name, links=links, one_way=operation.one_way)
            self.network.apply_link_operation(replace(operation, links=links))
        elif nodes and operation.name == "start":
            with self.nodes.prepare_start(nodes):
                self.record.write_line("operation", op=operation.name, nodes=nodes)
        elif nodes:
            self.record.write_line("operation", op=operation.name, nodes=nodes)
            self.nodes.apply_operation(replace(operation, nodes=nodes))
        self._report_node_states(nodes)

    def _restart_killed_daemons(self, nodes: Iterable[int]) -> None:
        """Restarts those of `nodes` that ended themselves during a pause, as a service manager would."""
        local_nodes = [node for node in nodes if node not in self.network.remote_hosts]
        if killed_nodes := [node for node in local_nodes if self.nodes[node].was_killed_while_paused()]:
            self.apply_operation(Operation("kill", killed_nodes))
            self.apply_operation(Operation("start", killed_nodes))

    def start_process(self, node: int, command: Command, **options: Any) -> subprocess.Popen[Any]:
        """Starts `command` in the namespace of `node`; it ends with the mesh. `options` go to Popen."""
        with self.network.namespaces[node].enter():
            return self._sandbox.start_process(command, **options)

    def run_process(
        self, node: int, command: Command, timeout_s: float = 60
    ) -> subprocess.CompletedProcess[str]:
        """Runs `command` in the namespace of `node` and captures its output."""
        with self.network.namespaces[node].enter():
            return self._sandbox.run_process(command, timeout_s=timeout_s)

    def run_ventoctl(self, node: int, *arguments: str) -> Any:
        """Returns the parsed output of `ventoctl ARGUMENTS --json`."""
        result = self.run_process(
            node, [*self.nodes[node].files.get_ventoctl_command(), *arguments, "--json"]
        )
        if result.returncode != 0:
            raise LabError(f"ventoctl {' '.join(arguments)} failed on node {node}: {result.stderr.strip()}")
        return json.loads(result.stdout)

    def collect_logs(self) -> None:
        """Copies the daemons' latest lines to the record, which otherwise lags by up to 50 ms."""
        self._logs.collect_output()

    def get_progress(self) -> Progress:
        return self._follower.progress

    def get_total_rtnl_wait_s(self) -> float:
        """Returns the sum of the lab's completed waits for the RTNL lock."""
        return self._monitor.total_rtnl_wait_s

    def wait_until(self, condition: Callable[[], object], timeout_s: float) -> bool:
        """Returns whether `condition` became true. Raises LabError if a daemon or a worker fails."""
        deadline_s = self.record.get_time() + timeout_s
        while not condition():
            if self.record.get_time() >= deadline_s:
                return False
            self.nodes.check_health()
            self.observer.check_health()
            for loop in self._loops:
                loop.check_health()
            time.sleep(max(0, min(_POLL_INTERVAL_S, deadline_s - self.record.get_time())))
        return True

    def wait_until_settled(self, timeout_s: float = 60, hold_s: float = 0) -> bool:
        """Returns whether the mesh settled, and stayed so for `hold_s` and the daemon's `settle_hold_s`."""
        unsettled_s = self.record.get_time()

        def has_settled() -> bool:
            nonlocal unsettled_s
            progress = self.get_progress()
            if not progress.settled:
                unsettled_s = self.record.get_time()
            return progress.t >= unsettled_s + max(hold_s, self.daemon.settle_hold_s)

        return self.wait_until(has_settled, timeout_s)

    def mark_time_zero(self) -> None:
        self.nodes.cpu_limits.enforce_limits()
        self._monitor.start_cpu_measurement()
        self.observer.mark_time_zero()

    def finish_record(self, idle_duration_s: float = 0) -> None:
        """Ends the run, measures idle control traffic for `idle_duration_s` and completes the record."""
        self._monitor.record_cpu_times()
        end_s = self.record.get_time()
        self.observer.end_run()
        if idle_duration_s > 0:
            self.observer.measure_idle_control(self.topology, idle_duration_s)
        for loop in self._loops:
            loop.close()
            loop.check_health()
        self._logs.collect_output()
        self._monitor.record_summary()
        self._drops.record_node_drops(self.network.namespaces.values())
        self._sandbox.kill_processes()
        self.nodes.cpu_limits.record_usage(self.record, self._operation_times_s, end_s)

    def _start_initial_nodes(self, shard: Shard | None) -> None:
        nodes = [node for node in self.scenario.initial_nodes if node not in self.network.remote_hosts]
        with self.nodes.prepare_start(nodes):
            delay_s = shard.start_time - time.time() if shard else 0
            self.record.origin_s = get_boottime() + delay_s
            self.observer.start_workers()
            time.sleep(max(0, delay_s))
            if delay_s < 0 and nodes:
                self.record.write_line("operation", op="start", nodes=nodes)
        self._report_node_states(nodes)

    def _report_node_states(self, nodes: Sequence[int]) -> None:
        for node in nodes:
            self.observer.set_node_running(node, self.nodes[node].state is NodeState.RUNNING)
