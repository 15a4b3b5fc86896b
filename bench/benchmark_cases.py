"""The scenarios of the benchmark, and the report fields that each one measures."""

import json
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

# The options of vento-lab for each column of the table.
DAEMON_OPTIONS = {
    "vento": ["--daemon=vento"],
    "babeld": ["--daemon=babeld"],
    "babeld-hello-1s": ["--daemon=babeld", "--hello-seconds=1"],
    "yggdrasil": ["--daemon=yggdrasil"],
}
VENTO_COLUMNS = ("vento", "baseline")

# A flow packet's size on the wire.
_FLOW_FRAME_BITS = 162 * 8


def _get_column_index(daemon: str) -> int:
    return 0 if daemon in VENTO_COLUMNS else list(DAEMON_OPTIONS).index(daemon)


@dataclass(frozen=True)
class Case:
    name: str
    # The kind and options for `vento-sim generate`.
    generator_arguments: str
    # The options that --scale multiplies.
    sizes: Mapping[str, tuple[int, ...]]
    report_fields: tuple[str, ...]
    # At scale 1 on 32 cores, in the order of DAEMON_OPTIONS. Daemons without an entry do not run.
    expected_wall_times_s: tuple[int, ...]
    lab_options: tuple[str, ...] = ()
    idle_duration_s: int = 0
    fills_bridge: bool = False
    # False if the case needs more than one host with 32 cores.
    is_default: bool = True
    # A peer's run ends once it has been settled for this long. None plays the scenario as for Vento.
    peer_hold_s: int | None = 0

    def supports_daemon(self, daemon: str) -> bool:
        return _get_column_index(daemon) < len(self.expected_wall_times_s)

    def get_expected_wall_time(self, daemon: str) -> int:
        return self.expected_wall_times_s[_get_column_index(daemon)]


_MERGE_FIELDS = (
    "first_reachable_s",
    "reachable_s",
    "settled_s",
    "stable_reachable_s",
    "bridge_control_bytes",
    "bridge_peak_control_percent",
    "lost_packet_count",
)
_KILL_FIELDS = ("coordinator_kill_delay_s", "settled_s")
_COLD_START_FIELDS = ("cold_start_s", "idle_control_bytes_per_s", "rss_median_kib", "route_count_mean")
_JOIN_FIELDS = ("reachable_s", "join_latency_p99_s", "join_latency_max_s")
_MERGE = "merge --duration-s 45"
_SLOW_MERGE = "merge --bridge-rate-kbit 64 --bridge-loss-percent 10 --duration-s 65"
_COLD_START = "cold-start --duration-s 35"
_SMALL_ISLANDS = {"--island-sizes": (680, 320)}

_MERGE_CASES = [
    # The hold time covers one of babeld's periodic updates, which come every 16 s.
    Case("merge", _MERGE, _SMALL_ISLANDS, _MERGE_FIELDS, (60, 80, 55, 150), peer_hold_s=16),
    Case("merge-kill", _MERGE, _SMALL_ISLANDS, _KILL_FIELDS, (60,), lab_options=("--kill-coordinator",)),
    # Not for Yggdrasil, whose probes cannot bypass the full queue and would time out.
    Case(
        "slow-merge",
        _SLOW_MERGE,
        _SMALL_ISLANDS,
        _MERGE_FIELDS,
        (80, 110, 100),
        fills_bridge=True,
        peer_hold_s=16,
    ),
]
_COLD_START_CASE = Case(
    "cold-start",
    _COLD_START,
    {"--nodes": (1000,)},
    _COLD_START_FIELDS,
    (110, 90, 80, 140),
    idle_duration_s=60,
)

CASES = [
    *_MERGE_CASES,
    Case(
        "lossless-merge",
        f"{_MERGE} --link-profile ideal --shape rooftops --bridge-delay-ms 0 --bridge-loss-percent 0",
        _SMALL_ISLANDS,
        ("cold_start_s", *_MERGE_FIELDS),
        (70, 85, 60, 150),
        peer_hold_s=16,
    ),
    _COLD_START_CASE,
    # Not for Yggdrasil, whose sample of probed pairs rarely includes a joining node.
    Case(
        "join",
        "crowd --hub-count 0 --duration-s 40",
        {"--nodes": (1000,), "--crowd-size": (10,)},
        _JOIN_FIELDS,
        (55, 50, 35),
    ),
    Case(
        "crowd",
        "crowd --duration-s 40",
        {"--nodes": (1000,), "--crowd-size": (300,)},
        _JOIN_FIELDS,
        (60, 55, 40, 130),
    ),
    # Probes cannot show that every flow has recovered, so no run ends early.
    Case(
        "silent-cut",
        "silent-cut --duration-s 45",
        {"--nodes": (1000,)},
        ("outage_p50_s", "max_outage_s", "reachable_s"),
        (60, 75, 65, 130),
        peer_hold_s=None,
    ),
    Case(
        "hub",
        f"{_COLD_START} --shape star",
        {"--nodes": (601,)},
        ("cold_start_s", "rss_max_kib"),
        (45, 30, 30, 60),
    ),
    *(
        replace(
            case,
            name=f"reference-{case.name}",
            sizes={"--island-sizes": (2500, 1200)},
            expected_wall_times_s=(240,),
            is_default=False,
        )
        for case in _MERGE_CASES
    ),
    replace(
        _COLD_START_CASE,
        name="large-cold-start",
        sizes={"--nodes": (6000,)},
        expected_wall_times_s=(360,),
        is_default=False,
    ),
]


def _add_bridge_flows(scenario: dict[str, Any]) -> None:
    for link in scenario["links"]:
        if not link["up"]:
            rate_pps = link["rate_kbit"] * 1000 // _FLOW_FRAME_BITS
            for source, target in (("source", "target"), ("target", "source")):
                scenario["flows"].append(
                    {"source": link[source], "target": link[target], "rate_pps": rate_pps}
                )


def generate_scenario(generator: Path, case: Case, seed: int, scale: float, *options: str) -> dict[str, Any]:
    command = [str(generator), "generate", *case.generator_arguments.split(), f"--seed={seed}", *options]
    for option, sizes in case.sizes.items():
        command += [option, ",".join(str(max(1, round(size * scale))) for size in sizes)]
    scenario: dict[str, Any] = json.loads(subprocess.check_output(command))
    if case.fills_bridge:
        _add_bridge_flows(scenario)
    return scenario
