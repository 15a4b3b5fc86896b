"""A typed view of a scenario. vento-check validates it and fills in the defaults."""

import json
import subprocess
import tempfile
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from .errors import LabError
from .programs import get_program_path

NodePair = tuple[int, int]


@dataclass(frozen=True)
class Link:
    index: int
    ends: NodePair
    is_up: bool
    # The attributes that are not zero, such as "rate_kbit".
    attributes: dict[str, float]
    # 0 for a point-to-point link.
    segment: int = 0

    def get_peer(self, node: int) -> int:
        return self.ends[1 - self.ends.index(node)]


@dataclass(frozen=True)
class Operation:
    name: str
    nodes: Sequence[int] = ()
    links: Sequence[NodePair] = ()
    one_way: bool = False


@dataclass(frozen=True)
class Event:
    at_s: float
    operation: Operation


@dataclass(frozen=True)
class Flow:
    index: int
    source: int
    target: int
    rate_pps: float
    start_s: float = 0
    # Such a flow is a round trip, so its target is its source.
    is_internet: bool = False


@dataclass(frozen=True)
class Medium:
    """The airtime that the links of a segment share."""

    rate_kbit: float
    background_percent: float
    frame_overhead_s: float = 150e-6


class Scenario:
    def __init__(self, validated_text: str) -> None:
        document = json.loads(validated_text)
        self.text = validated_text
        self.duration_s: float = document["duration_s"]
        self.stable_pair_count: int = document["stable_pair_count"]
        self.nodes: list[int] = [node["id"] for node in document["nodes"]]
        self.initial_nodes: list[int] = [node["id"] for node in document["nodes"] if node["up"]]
        self.gateways: list[int] = [node["id"] for node in document["nodes"] if node.get("gateway")]
        # By node, for those with a limit.
        self.cpu_mips: dict[int, float] = {
            node["id"]: node["cpu_mips"] for node in document["nodes"] if "cpu_mips" in node
        }
        # By segment.
        self.media = {segment.pop("id"): Medium(**segment) for segment in document.get("segments", [])}
        self.flows: list[Flow] = []
        for index, flow in enumerate(document["flows"]):
            flow.setdefault("target", flow["source"])
            self.flows.append(Flow(index, is_internet=flow.pop("internet", False), **flow))
        self.links: list[Link] = []
        for index, link in enumerate(document["links"]):
            ends, is_up = (link.pop("source"), link.pop("target")), link.pop("up")
            segment = link.pop("segment", 0)
            attributes = {key: value for key, value in link.items() if value}
            self.links.append(Link(index, ends, is_up, attributes, segment))
        self.node_links: dict[int, list[Link]] = {node: [] for node in self.nodes}
        for link in self.links:
            for node in link.ends:
                self.node_links[node].append(link)
        self.events: list[Event] = []
        for event in document["events"]:
            links = [(source, target) for source, target in event.get("links", [])]
            operation = Operation(event["op"], event.get("nodes", []), links, event.get("one_way", False))
            self.events.append(Event(event["at_s"], operation))
        self._links_by_ends = {frozenset(link.ends): link for link in self.links}

    def get_link(self, pair: NodePair) -> Link:
        return self._links_by_ends[frozenset(pair)]

    def add_link_attributes(self, attributes: Mapping[str, float]) -> None:
        """Gives every link attributes that only the relay knows. See relay/link_direction.hpp."""
        for link in self.links:
            link.attributes.update((key, value) for key, value in attributes.items() if value)


class Topology:
    """The state that the operations so far have left, on all hosts."""

    def __init__(self, scenario: Scenario) -> None:
        self.running_nodes = set(scenario.initial_nodes)
        # The indexes of the links that are down or cut.
        self.broken_links = {link.index for link in scenario.links if not link.is_up}
        self._scenario = scenario
        self._paused_nodes: set[int] = set()

    def apply_operation(self, operation: Operation) -> None:
        nodes = set(operation.nodes)
        links = {self._scenario.get_link(pair).index for pair in operation.links}
        match operation.name:
            case "link_up":
                self.broken_links -= links
            case "link_down" | "link_cut":
                self.broken_links |= links
            case "start":
                self.running_nodes |= nodes - self._paused_nodes
            case "pause":
                self._paused_nodes |= nodes & self.running_nodes
                self.running_nodes -= nodes
            case "resume":
                self.running_nodes |= nodes & self._paused_nodes
                self._paused_nodes -= nodes
            case "stop" | "kill" | "power_off":
                self.running_nodes -= nodes
                self._paused_nodes -= nodes


def load_scenario(path: Path) -> Scenario:
    command = [str(get_program_path("vento-check")), "--validate", str(path.absolute())]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace", check=False)
    if result.returncode != 0:
        raise LabError(result.stderr.strip().removeprefix("vento-check: "))
    return Scenario(result.stdout)


def parse_scenario(document: Mapping[str, object]) -> Scenario:
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        json.dump(document, file)
        file.flush()
        return load_scenario(Path(file.name))
