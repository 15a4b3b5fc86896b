"""Observes the mesh from outside the daemons: kernel events, flows, probes and byte counters."""

import time

from .daemons import Daemon
from .network import Network
from .record import FLOW_COUNTS_FILE, Record
from .sandbox import Sandbox
from .scenario import Scenario, Topology
from .shard import Shard
from .traffic import get_path_delay_bound, get_queue_delay_bound, plan_traffic
from .uplinks import UPSTREAM_ADDRESS
from .workers import Worker

# For the packets that are in a kernel queue when the run ends.
_FLUSH_DURATION_S = 0.5
# ventod probes a link rapidly for up to 8.5 s after its last user packet, such as a probe of the lab.
_IDLE_DELAY_S = 8


class Observer:
    def __init__(
        self,
        scenario: Scenario,
        daemon: Daemon,
        sandbox: Sandbox,
        network: Network,
        record: Record,
        shard: Shard | None,
    ) -> None:
        self._scenario, self._network, self._record = scenario, network, record
        # The recorder repeats the header with its own delay added to the uncertainty.
        header: dict[str, object] = {
            "t": 0,
            "runner": "lab",
            "daemon": daemon.name,
            "uncertainty_s": shard.clock_uncertainty_s if shard else 0,
            "clock_uncertainty_s": shard.clock_uncertainty_s if shard else 0,
            "unapplied_link_attributes": [],
        }
        record.write_line("run", **header)
        common_config: dict[str, object] = {
            "record": str(record.path),
            "nodes": [{"id": node, "namespace": network.namespaces[node].path} for node in network.nodes],
        }
        traffic_config = plan_traffic(scenario, daemon, shard, network.remote_hosts)
        traffic_config["flow_counts"] = str(record.directory / FLOW_COUNTS_FILE)
        traffic_config["upstream_address"] = str(UPSTREAM_ADDRESS)
        traffic_config["upstream_namespace"] = network.upstream and network.upstream.path
        self.traffic = Worker(sandbox, "traffic", common_config | traffic_config)
        recorder_config = {
            "header": dict(header, type="run"),
            "segment_neighbors": network.list_segment_neighbors(),
            "address_feed": self.traffic.input_path,
            "address_space": str(daemon.address_space.network_address),
            "address_space_length": daemon.address_space.prefixlen,
        }
        # In a namespace of its own, the recorder hears only the namespaces that it registers.
        with network.create_namespace({}).enter():
            self._recorder = Worker(sandbox, "recorder", common_config | recorder_config)
        # The traffic worker must get its origin before the recorder writes to it.
        self._workers = [self.traffic, self._recorder, *network.relays]

    def start_workers(self) -> None:
        for worker in self._workers:
            worker.send_command({"origin_s": self._record.origin_s})

    def check_health(self) -> None:
        for worker in self._workers:
            worker.check_health()

    def set_node_running(self, node: int, is_running: bool) -> None:
        self.traffic.send_command({"type": "running", "node": node, "running": is_running})

    def mark_time_zero(self) -> None:
        """Starts the flows and the mover probes."""
        self._record.write_line("time_zero")
        self.traffic.send_command({"type": "time_zero"})

    def end_run(self) -> None:
        self._record.write_line("end")
        self.traffic.send_command({"type": "end"})
        transit_time_s = get_path_delay_bound(self._scenario) + get_queue_delay_bound(self._scenario)
        time.sleep(_FLUSH_DURATION_S + transit_time_s)
        self.check_health()
        self._recorder.wait_for_exit()
        self.traffic.wait_for_exit()

    def measure_idle_control(self, topology: Topology, duration_s: float) -> None:
        """Counts all bytes on the working links between running nodes. Call it after end_run."""
        links = {link.index for link in self._scenario.links if topology.running_nodes.issuperset(link.ends)}
        links -= topology.broken_links
        time.sleep(_IDLE_DELAY_S)
        start_s = self._record.get_time()
        initial_counts = self._network.read_sent_counts()
        time.sleep(max(0, start_s + duration_s - self._record.get_time()))
        elapsed_s = self._record.get_time() - start_s
        counts = {key: value for key, value in self._network.read_sent_counts().items() if key[1] in links}
        if not counts:
            return
        byte_count = sum(value.byte_count - initial_counts[key].byte_count for key, value in counts.items())
        frame_count = sum(
            value.frame_count - initial_counts[key].frame_count for key, value in counts.items()
        )
        self._record.write_line(
            "idle_control", byte_count=byte_count, direction_count=len(counts), duration_s=elapsed_s
        )
        self._record.write_line("metric", name="idle_frames_per_s", value=frame_count / elapsed_s)
        self._record.write_line("metric", name="idle_kbit_per_s", value=byte_count * 8 / 1000 / elapsed_s)

    def close(self) -> None:
        self._recorder.close()
        self.traffic.close()
