"""The scenarios of the benchmark, and the report fields that each one measures."""

import json
import subprocess
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path

import benchmark_aimed_faults as aimed_faults
import benchmark_link_choice as link_choice
from acceptance.runners import Run
from acceptance.topology import Document, apply_radio_profile, bypass_cut_vertices
from benchmark_daemons import Column

# A flow packet's size on the wire.
_FLOW_FRAME_BITS = 162 * 8
_NODES_PER_MARGINAL_LINK = 7
_ALL_PEERS = ("babeld", "bird", "yggdrasil")


@dataclass(frozen=True)
class Case:
    name: str
    # The kind and options for `vento-sim generate`.
    generator_arguments: str = ""
    # The options that --scale and --nodes multiply.
    sizes: Mapping[str, tuple[int, ...]] = field(default_factory=dict)
    report_fields: tuple[str, ...] = ()
    # Of a run of Vento at scale 1 on 32 cores.
    expected_wall_time_s: int = 60
    peers: tuple[str, ...] = _ALL_PEERS
    # The time after the last event.
    tail_s: int = 35
    idle_duration_s: int = 0
    scenario_fields: Mapping[str, object] = field(default_factory=dict)
    fills_bridge: bool = False
    has_marginal_links: bool = False
    has_cut_vertices: bool = True
    # False if --nodes and --topology would defeat the purpose of the case.
    is_resizable: bool = True
    # Whether the case runs unless --cases names others.
    is_default: bool = False
    # A peer's run ends once it has been settled for this long. None plays the scenario as for Vento.
    peer_hold_s: int | None = 0
    # Applies operations in place of the scenario's events.
    play_faults: Callable[[Run, Document], None] | None = None
    # Replaces the scenario. It runs real daemons and returns the report.
    run_experiment: Callable[[Column], Document] | None = None

    @property
    def measures_cold_start(self) -> bool:
        return "cold_start_s" in self.report_fields

    def supports_column(self, column: Column, runner: str) -> bool:
        if runner == "sim":
            return column.is_vento and not self.run_experiment
        return column.is_vento or column.daemon in self.peers


_RESOURCE_FIELDS = ("cpu_median_s", "cpu_max_s", "rss_median_kib", "rss_max_kib")
_MERGE_FIELDS = (
    "first_reachable_s",
    "reachable_s",
    "settled_s",
    "stable_reachable_s",
    "bridge_control_bytes",
    "busiest_link_control_bytes",
    "bridge_peak_control_percent",
    "lost_packet_count",
    "max_faultless_loop_s",
    *_RESOURCE_FIELDS,
)
_COLD_START_FIELDS = (
    "cold_start_s",
    "busiest_link_control_bytes",
    "max_faultless_loop_s",
    "idle_control_bytes_per_s",
    "rss_median_kib",
    "route_count_mean",
)
_JOIN_FIELDS = ("reachable_s", "join_latency_p99_s", "join_latency_max_s", "max_faultless_loop_s")
_FAILOVER_FIELDS = (
    "failover_p50_s",
    "failover_max_s",
    "stable_failover_p50_s",
    "stable_failover_max_s",
    "undelivered_packet_count",
    "stable_undelivered_packet_count",
    "max_loop_s",
    "renumbered_count",
    "split_count",
    "split_repair_max_s",
    "larger_part_renumbered_count",
    "control_bytes_per_s",
    "max_control_percent",
)
_NODES = {"--nodes": (1000,)}
_TRAFFIC = "--flow-count 100 --flow-rate-pps 20"

# The hold time covers one of babeld's periodic updates, which come every 16 s.
_MERGE = Case("merge", "merge", {"--island-sizes": (680, 320)}, _MERGE_FIELDS, tail_s=40, peer_hold_s=16)
_MERGE_KILL = replace(
    _MERGE,
    name="merge-kill",
    report_fields=("settled_s", "split_count"),
    peers=(),
    play_faults=aimed_faults.kill_moving_coordinator,
)
_MERGE_CASES = [
    _MERGE,
    _MERGE_KILL,
    # Not for Yggdrasil, whose probes cannot bypass the full queue and would time out.
    replace(
        _MERGE,
        name="slow-merge",
        generator_arguments="merge --bridge-rate-kbit 64 --bridge-loss-percent 10",
        expected_wall_time_s=80,
        peers=("babeld", "bird"),
        tail_s=60,
        fills_bridge=True,
    ),
]
# Its lookups cross the bridge, so `merge` has the figures for the bytes.
_STABLE_MERGE = replace(
    _MERGE,
    name="merge-stable",
    report_fields=("reachable_s", "settled_s", "stable_reachable_s"),
    peers=(),
    scenario_fields={"stable_pair_count": 100},
)
_COLD_START = Case("cold-start", "cold-start", _NODES, _COLD_START_FIELDS, 110, idle_duration_s=60)
_CROWD = Case("crowd", "crowd", {**_NODES, "--crowd-size": (300,)}, _JOIN_FIELDS)
# Probes cannot show that every flow has recovered, so no run ends early.
_FAILOVER = Case("", "", _NODES, _FAILOVER_FIELDS, 230, peer_hold_s=None)
_LINK_FAULTS = f"link-faults {_TRAFFIC} --downtime-s 30 --recovery-s 15"
_STAR = {"--nodes": (601,)}

_PEAK_FIELDS = ("cpu_busy_max_percent", "internet_outage_p50_s", "internet_outage_p99_s")


def _add_peak_profile(case: Case, *report_fields: str) -> Case:
    """Only ventod runs with a CPU limit and gateways."""
    return replace(
        case,
        name=f"peak-{case.name}",
        generator_arguments=f"{case.generator_arguments} --load-profile peak",
        report_fields=(*(report_fields or case.report_fields), *_PEAK_FIELDS),
        expected_wall_time_s=case.expected_wall_time_s + 40,
        peers=(),
    )


_PEAK_MERGE = _add_peak_profile(
    _MERGE,
    "main_reachable_s",
    "main_settled_s",
    "stable_reachable_s",
    "bridge_control_bytes",
    "undelivered_packet_count",
    "max_loop_s",
    "airtime_stretch_mean",
    "gateway_airtime_stretch_mean",
)
_PEAK_COLD_START = _add_peak_profile(
    replace(_COLD_START, idle_duration_s=0), "cold_start_s", "max_faultless_loop_s", "route_count_mean"
)
_HUB_RETURN_CASES = [
    Case(
        f"hub-return-{downtime_s}s",
        f"hub-return --shape star --downtime-s {downtime_s}",
        _STAR,
        ("reachable_s", "settled_s", "renumbered_count", *_RESOURCE_FIELDS),
        70 + downtime_s,
        is_resizable=False,
    )
    for downtime_s in (10, 70, 400)
]
_SILENT_CUT = replace(_FAILOVER, name="silent-cut", generator_arguments=_LINK_FAULTS)
_HUB_REBOOTS = replace(
    _FAILOVER, name="hub-reboots", generator_arguments=f"hub-reboots {_TRAFFIC}", expected_wall_time_s=360
)

_DEFAULT_CASES = [
    *_MERGE_CASES,
    _PEAK_MERGE,
    replace(
        _MERGE,
        name="lossless-merge",
        generator_arguments="merge --link-profile ideal --shape rooftops --bridge-delay-ms 0"
        " --bridge-loss-percent 0",
        report_fields=("cold_start_s", *_MERGE_FIELDS),
    ),
    _COLD_START,
    # Not for Yggdrasil, whose sample of probed pairs rarely includes a joining node.
    Case(
        "join",
        "crowd --hub-count 0",
        {**_NODES, "--crowd-size": (10,)},
        _JOIN_FIELDS,
        peers=("babeld", "bird"),
    ),
    _CROWD,
    Case("hub", "cold-start --shape star", _STAR, ("cold_start_s", "rss_max_kib"), 45, is_resizable=False),
    _SILENT_CUT,
    _HUB_REBOOTS,
]
_FAILOVER_CASES = [
    # Otherwise most coordinators are cut vertices, so that their death splits groups.
    replace(
        _MERGE_KILL,
        name="dense-merge-kill",
        generator_arguments="merge --shape dense",
        has_cut_vertices=False,
    ),
    replace(_FAILOVER, name="one-way-cut", generator_arguments=f"{_LINK_FAULTS} --fault one-way"),
    replace(_FAILOVER, name="carrier-loss", generator_arguments=f"{_LINK_FAULTS} --fault carrier"),
    *(
        replace(
            _FAILOVER, name=name, generator_arguments=f"cold-start {_TRAFFIC}", peers=(), play_faults=play
        )
        for name, play in (
            ("group-split", aimed_faults.split_groups),
            ("coordinator-reboots", aimed_faults.reboot_coordinators),
        )
    ),
    replace(
        _FAILOVER,
        name="short-reboots",
        generator_arguments=f"hub-reboots {_TRAFFIC} --downtime-s 7",
        peers=(),
    ),
    Case(
        "endpoint-reboots",
        f"endpoint-reboots {_TRAFFIC} --downtime-s 70",
        _NODES,
        ("stable_restart_recovery_max_s", "restart_latency_max_s", "restart_count", "reclaimed_count"),
        140,
        peers=(),
    ),
    *_HUB_RETURN_CASES,
    *(
        replace(
            _FAILOVER,
            name=name,
            generator_arguments=f"radio-churn --churn-rate {rate} --flow-count 100 --flow-rate-pps 5",
            report_fields=(
                "delivered_percent",
                "max_loop_s",
                "renumbered_count",
                "control_bytes_per_s",
                *_RESOURCE_FIELDS,
            ),
            expected_wall_time_s=450,
            tail_s=125,
        )
        for name, rate in (("mild-churn", 1), ("churn-storm", 1000))
    ),
]
_RADIO_CASES = [
    *(
        replace(case, name=f"{case.name}-marginal", has_marginal_links=True)
        for case in (_COLD_START, _MERGE, _CROWD)
    ),
    Case(
        "idle-segment",
        "cold-start --link-profile ideal --shape star --segments 1 --segment-size 40 --flow-count 0",
        {"--nodes": (40,)},
        ("idle_frames_per_s", "idle_kbit_per_s"),
        100,
        peers=("babeld", "yggdrasil"),
        peer_hold_s=None,
        idle_duration_s=60,
        is_resizable=False,
    ),
    Case(
        "slow-shortcut",
        report_fields=("tcp_mbit_per_s", "best_path_mbit_per_s", "tcp_80_percent_s"),
        run_experiment=link_choice.measure_slow_shortcut,
    ),
    # Not for Yggdrasil, which has no kernel routes, or for BIRD, whose link costs are static.
    Case(
        "degraded-link",
        report_fields=("loss_switch_s", "multicast_loss_switch_s"),
        expected_wall_time_s=150,
        peers=("babeld",),
        run_experiment=link_choice.measure_degraded_link,
    ),
]
_PEAK_CASES = [
    replace(
        _PEAK_MERGE,
        name="peak-loaded-merge",
        generator_arguments=f"{_PEAK_MERGE.generator_arguments} --background-percent 80",
    ),
    _PEAK_COLD_START,
    *map(_add_peak_profile, (_CROWD, _SILENT_CUT, _HUB_REBOOTS, *_HUB_RETURN_CASES)),
]
_LARGE_CASES = [
    *(
        replace(case, name=f"reference-{case.name}", sizes={"--island-sizes": (2500, 1200)})
        for case in (*_MERGE_CASES, _STABLE_MERGE, _PEAK_MERGE)
    ),
    *(
        replace(case, name=f"large-{case.name}", sizes={"--nodes": (6000,)})
        for case in (_COLD_START, _PEAK_COLD_START)
    ),
]

CASES = [
    *(replace(case, is_default=True) for case in _DEFAULT_CASES),
    _STABLE_MERGE,
    *_FAILOVER_CASES,
    *_RADIO_CASES,
    *_PEAK_CASES,
    *(replace(case, expected_wall_time_s=300, peers=(), is_resizable=False) for case in _LARGE_CASES),
]


@dataclass(frozen=True)
class MeshSize:
    """How the command line changes the sizes of the cases."""

    scale: float = 1
    node_count: int | None = None
    topology_path: Path | None = None

    def list_options(self, case: Case) -> list[str]:
        scale = self.scale
        if self.node_count and case.is_resizable:
            scale = self.node_count / sum(size for sizes in case.sizes.values() for size in sizes)
        values = {
            option: ",".join(str(max(1, round(size * scale))) for size in sizes)
            for option, sizes in case.sizes.items()
        }
        if self.topology_path and case.is_resizable and "--nodes" in values:
            del values["--nodes"]
            values["--topology"] = str(self.topology_path)
        return [f"{option}={value}" for option, value in values.items()]


def _add_bridge_flows(scenario: Document) -> None:
    for link in scenario["links"]:
        if not link["up"]:
            rate_pps = link["rate_kbit"] * 1000 // _FLOW_FRAME_BITS
            for source, target in (("source", "target"), ("target", "source")):
                scenario["flows"].append(
                    {"source": link[source], "target": link[target], "rate_pps": rate_pps}
                )


def generate_scenario(generator: Path, case: Case, seed: int, size: MeshSize, *options: str) -> Document:
    command = [str(generator), "generate", *case.generator_arguments.split(), f"--seed={seed}", *options]
    command += size.list_options(case)
    scenario: Document = json.loads(subprocess.check_output(command))
    if case.has_marginal_links:
        link_count = len(scenario["nodes"]) // _NODES_PER_MARGINAL_LINK
        scenario = json.loads(subprocess.check_output([*command, f"--marginal-links={link_count}"]))
    if not case.has_cut_vertices:
        bypass_cut_vertices(scenario)
        apply_radio_profile(scenario, seed)
    if case.fills_bridge:
        _add_bridge_flows(scenario)
    scenario["duration_s"] = max((event["at_s"] for event in scenario["events"]), default=0) + case.tail_s
    return {**scenario, **case.scenario_fields}
