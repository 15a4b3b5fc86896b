"""What each node did after the main event of a recorded run: its phases and the use of its CPU."""

import json
import math
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from ipaddress import IPv6Address
from pathlib import Path
from typing import Any

from .errors import LabError
from .programs import get_program_path
from .sandbox import Command
from .scenario import Link, load_scenario

ROUTE_PHASE = "Route to the other network"
INSTALLED_PHASE = "New locator installed"
PREFERRED_PHASE = "New locator preferred"
REMOVED_PHASE = "Old locator removed"
LOAD_FIELDS = ("compute_s", "send_s", "netlink_s", "disk_s")
_LINE_TYPES = ("operation", "address", "route", "event", "cpu", "control", "stable_probe", "time_zero", "end")

Line = dict[str, Any]


def _read_lines(scenario_path: Path, record_paths: Sequence[Path]) -> Iterator[Line]:
    """Yields the lines of _LINE_TYPES up to the end of the run, in time order and on one clock."""
    command: Command = [get_program_path("vento-check"), scenario_path, *record_paths, "--merge"]
    markers = [f'"type":"{line_type}"' for line_type in _LINE_TYPES]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as process:
        assert process.stdout and process.stderr
        has_ended = False
        for text in process.stdout:
            if not has_ended and any(marker in text for marker in markers):
                line = json.loads(text)
                has_ended = line["type"] == "end"
                yield line
        if message := process.stderr.read():
            raise LabError(message.strip().removeprefix("vento-check: "))


def _select_interval(lines: Iterable[Line], start_s: float, end_s: float) -> Iterator[Line]:
    """Keeps the lines between these offsets from time 0, and the earlier locators and CPU times."""
    time_zero_s = math.inf
    for line in lines:
        if line["type"] == "time_zero":
            time_zero_s = min(time_zero_s, line["t"])
        offset_s = line["t"] - time_zero_s
        if offset_s <= end_s and (offset_s >= start_s or line["type"] in ("address", "cpu")):
            yield line


def _get_network(address: str) -> bytes:
    return IPv6Address(address.partition("/")[0]).packed[:10]


def _find_main_event(operations: Sequence[Line]) -> Line | None:
    if not operations:
        return None
    last = next((line for line in reversed(operations) if line["op"] == "link_up"), operations[-1])
    # The hosts of both ends of a link record its operation.
    return next(line for line in operations if line | {"t": last["t"]} == last and line["t"] > last["t"] - 1)


class Timeline:
    """The main event is the last `link_up`, or else the last operation, or else the cold start.

    With `interval_s`, it is the first operation in that interval of the scenario. All times count from it.
    """

    def __init__(
        self, scenario_path: Path, record_paths: Sequence[Path], interval_s: Sequence[float] | None = None
    ) -> None:
        self.scenario = load_scenario(scenario_path)
        all_lines = _read_lines(scenario_path, record_paths)
        lines = list(_select_interval(all_lines, *interval_s) if interval_s else all_lines)
        operations = [line for line in lines if line["type"] == "operation"]
        if interval_s and not operations:
            raise LabError(f"--between: no event from {interval_s[0]:g} to {interval_s[1]:g} s after time 0")
        self.event = operations[0] if interval_s else _find_main_event(operations)
        start_s = self.event["t"] if self.event else 0
        self.bridge: Link | None = None
        if self.event and self.event["op"] == "link_up":
            source, target = self.event["links"][0]
            self.bridge = self.scenario.get_link((source, target))
        self._lines: defaultdict[str, list[Line]] = defaultdict(list)
        self._cpu_lines: defaultdict[int, list[Line]] = defaultdict(list)
        for line in lines:
            line["t"] -= start_s
            (self._cpu_lines[line["node"]] if line["type"] == "cpu" else self._lines[line["type"]]).append(
                line
            )
        self.measured_nodes = list(self._cpu_lines)
        self.move_steps = [
            line for line in self._lines["event"] if line["kind"] == "move_step" and line["t"] >= 0
        ]
        self.end_s: float = lines[-1]["t"] if lines else 0
        # In a merge, the nodes of the network that has to renumber.
        self.movers: set[int] = set()
        # The time at which each node finished each phase. It is infinite for a mover that did not.
        self.phases: dict[str, dict[int, float]] = {
            phase: {} for phase in (ROUTE_PHASE, INSTALLED_PHASE, PREFERRED_PHASE, REMOVED_PHASE)
        }
        self._find_phase_times()

    def get_cpu_shares(self, node: int, start_s: float, end_s: float) -> dict[str, float]:
        """Returns the share of the interval for each of LOAD_FIELDS and for "stolen_s"."""
        shares = dict.fromkeys([*LOAD_FIELDS, "stolen_s"], 0.0)
        for line in self._cpu_lines.get(node, ()):
            overlap_s = min(end_s, line["t"]) - max(start_s, line["t"] - line["duration_s"])
            if overlap_s > 0:
                for field in shares:
                    shares[field] += line.get(field, 0) / line["duration_s"] * overlap_s / (end_s - start_s)
        return shares

    def get_cpu_load(self, node: int, start_s: float, end_s: float) -> float:
        shares = self.get_cpu_shares(node, start_s, end_s)
        return sum(shares[field] for field in LOAD_FIELDS)

    def count_control_bytes(self, link: Link, start_s: float, end_s: float) -> int:
        """Counts those of the busier direction."""
        byte_counts: Counter[int] = Counter()
        for line in self._lines["control"]:
            if line["link"] == link.index and start_s < line["t"] <= end_s:
                byte_counts[line["node"]] += line["byte_count"]
        return max(byte_counts.values(), default=0)

    def list_first_contact_times(self) -> list[float]:
        """A pair whose packets never arrived has an infinite time."""
        times_s: dict[tuple[int, int], float] = {}
        for line in self._lines["stable_probe"]:
            pair = line["source"], line["target"]
            time_s = line["t"] if line["arrived"] else math.inf
            times_s[pair] = min(times_s.get(pair, time_s), time_s)
        return list(times_s.values())

    def _find_movers(self, old_locators: Mapping[int, str], final_locators: Mapping[int, str]) -> None:
        """Of the networks at the bridge, takes one that half of its nodes left, or else the smaller."""
        ends = self.bridge.ends if self.bridge else ()
        members: dict[bytes, set[int]] = {
            _get_network(old_locators[end]): set() for end in ends if end in old_locators
        }
        if len(members) < 2:
            return
        for node, locator in old_locators.items():
            members.get(_get_network(locator), set()).add(node)

        def rank_network(network: bytes) -> tuple[bool, int]:
            has_left = [_get_network(final_locators[node]) != network for node in members[network]]
            return sum(has_left) >= len(has_left) / 2, -len(has_left)

        self.movers = members[max(members, key=rank_network)]

    def _find_phase_times(self) -> None:
        old_locators: dict[int, str] = {}
        final_locators: dict[int, str] = {}
        for line in self._lines["address"]:
            if line["present"] and line["preferred"]:
                final_locators[line["node"]] = line["address"]
                if line["t"] < 0:
                    old_locators[line["node"]] = line["address"]
        self._find_movers(old_locators, final_locators)
        for line in self._lines["route"] if self.bridge else ():
            locator = old_locators.get(line["node"])
            is_usable = line["t"] >= 0 and line["present"] and line["index"] != 0
            if is_usable and locator and _get_network(line["prefix"]) != _get_network(locator):
                self.phases[ROUTE_PHASE].setdefault(line["node"], line["t"])
        for line in self._lines["address"]:
            node, address = line["node"], line["address"]
            old_locator, final_locator = old_locators.get(node), final_locators.get(node)
            if line["t"] < 0 or not final_locator or final_locator == old_locator:
                continue
            if self.movers and node not in self.movers:
                continue
            # In a merge, later moves inside the new network do not count.
            is_new = address == final_locator or (
                old_locator
                and _get_network(old_locator) != _get_network(address) == _get_network(final_locator)
            )
            if is_new and line["present"]:
                self.phases[INSTALLED_PHASE].setdefault(node, line["t"])
                if line["preferred"]:
                    self.phases[PREFERRED_PHASE].setdefault(node, line["t"])
            elif address == old_locator and not line["present"]:
                self.phases[REMOVED_PHASE].setdefault(node, line["t"])
        for phase in (INSTALLED_PHASE, PREFERRED_PHASE, REMOVED_PHASE):
            self.phases[phase] = dict.fromkeys(self.movers, math.inf) | self.phases[phase]
