"""The scenarios of the benchmark, and the report fields that each one measures."""

import json
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# The options of vento-lab for each column of the table.
DAEMON_OPTIONS = {
    "vento": ["--daemon=vento"],
    "babeld": ["--daemon=babeld"],
    "babeld-hello-1s": ["--daemon=babeld", "--hello-seconds=1"],
    "yggdrasil": ["--daemon=yggdrasil"],
}

# A flow packet's size on the wire.
_FLOW_FRAME_BITS = 162 * 8


@dataclass(frozen=True)
class Case:
    name: str
    # The kind and options for `vento-sim generate`.
    generator_arguments: str
    # The options that --scale multiplies.
    sizes: Mapping[str, tuple[int, ...]]
    report_fields: tuple[str, ...]
    # One host cannot carry the other daemons beyond about 2,600 nodes, and they have no coordinators.
    is_vento_only: bool = False
    fills_bridge: bool = False
    # A longer run for the other daemons, which may not converge within the scenario's duration.
    peer_duration_s: int | None = None
    lab_options: list[str] = field(default_factory=lambda: ["--idle-seconds=0"])


_MERGE_FIELDS = (
    "reachable_s",
    "settled_s",
    "stable_reachable_s",
    "bridge_control_bytes",
    "bridge_peak_control_percent",
    "lost_packet_count",
)
_COLD_START_FIELDS = ("cold_start_s", "idle_control_bytes_per_s", "rss_median_kib", "route_count_mean")
_JOIN_FIELDS = ("reachable_s", "join_latency_p99_s", "join_latency_max_s")
_SLOW_MERGE = "merge --bridge-rate-kbit 64 --bridge-loss-percent 10 --duration-s 65"
_LONG_IDLE_OPTIONS = ["--idle-seconds=60"]
_SMALL_ISLANDS = {"--island-sizes": (680, 320)}
_REFERENCE_ISLANDS = {"--island-sizes": (2500, 1200)}

CASES = [
    Case("merge", "merge --duration-s 45", _SMALL_ISLANDS, _MERGE_FIELDS, peer_duration_s=125),
    Case("slow-merge", _SLOW_MERGE, _SMALL_ISLANDS, _MERGE_FIELDS, fills_bridge=True, peer_duration_s=125),
    Case(
        "cold-start",
        "cold-start --duration-s 35",
        {"--nodes": (1000,)},
        _COLD_START_FIELDS,
        lab_options=_LONG_IDLE_OPTIONS,
    ),
    Case(
        "join",
        "crowd --hub-count 0 --duration-s 40",
        {"--nodes": (1000,), "--crowd-size": (10,)},
        _JOIN_FIELDS,
    ),
    Case("crowd", "crowd --duration-s 40", {"--nodes": (1000,), "--crowd-size": (300,)}, _JOIN_FIELDS),
    Case("silent-cut", "silent-cut --duration-s 45", {"--nodes": (1000,)}, ("outage_p50_s", "max_outage_s")),
    Case(
        "hub", "cold-start --shape star --duration-s 35", {"--nodes": (601,)}, ("cold_start_s", "rss_max_kib")
    ),
    Case("reference-merge", "merge --duration-s 45", _REFERENCE_ISLANDS, _MERGE_FIELDS, is_vento_only=True),
    Case(
        "reference-merge-kill",
        "merge --duration-s 45",
        _REFERENCE_ISLANDS,
        ("coordinator_kill_delay_s", "settled_s"),
        is_vento_only=True,
        lab_options=["--idle-seconds=0", "--kill-coordinator"],
    ),
    Case(
        "reference-slow-merge",
        _SLOW_MERGE,
        _REFERENCE_ISLANDS,
        _MERGE_FIELDS,
        is_vento_only=True,
        fills_bridge=True,
    ),
    Case(
        "large-cold-start",
        "cold-start --duration-s 35",
        {"--nodes": (6000,)},
        _COLD_START_FIELDS,
        is_vento_only=True,
        lab_options=_LONG_IDLE_OPTIONS,
    ),
]


def _add_bridge_flows(scenario: dict[str, Any]) -> None:
    for link in scenario["links"]:
        if rate_pps := link["rate_kbit"] * 1000 // _FLOW_FRAME_BITS:
            for source, target in (("source", "target"), ("target", "source")):
                scenario["flows"].append(
                    {"source": link[source], "target": link[target], "rate_pps": rate_pps}
                )


def generate_scenario(generator: Path, case: Case, seed: int, scale: float) -> str:
    command = [str(generator), "generate", *case.generator_arguments.split(), f"--seed={seed}"]
    for option, sizes in case.sizes.items():
        command += [option, ",".join(str(max(1, round(size * scale))) for size in sizes)]
    scenario = json.loads(subprocess.check_output(command))
    if case.fills_bridge:
        _add_bridge_flows(scenario)
    return json.dumps(scenario)
