"""The state of a running mesh, as far as its record shows it. Both runners write the same record."""

import json
import re
from collections import defaultdict
from dataclasses import dataclass
from typing import BinaryIO

from .topology import Document

_RELEVANT_TYPE = re.compile(rb'"type":"(?:address|groups|identities|event|operation)"')
_MOVE_STEP = re.compile(r"(\w+): level (\d) holder \w+ to group (\w+) \((.*)\)")
_ELECTION = re.compile(r"group (\w+), term")


@dataclass(frozen=True)
class MoveStep:
    node: int
    step: str
    level: int
    destination: str
    reason: str


class MeshView:
    def __init__(self, record_file: BinaryIO) -> None:
        self._file = record_file
        self._incomplete_line = b""
        self._group_ids: dict[tuple[int, str], list[str]] = {}
        # Whether each locator is preferred, by node.
        self._locators: defaultdict[int, dict[str, bool]] = defaultdict(dict)
        # When a daemon last installed or reclaimed a locator, by node and locator.
        self.claim_times: dict[tuple[int, str], float] = {}
        # When each node was first started by an operation, and first had a locator in its kernel.
        self.start_times: dict[int, float] = {}
        self.join_times: dict[int, float] = {}
        # The groups that the connectivity identities of each node support.
        self.supported_groups: defaultdict[int, set[str]] = defaultdict(set)
        self.coordinators: dict[str, int] = {}
        self.events: list[Document] = []
        self.move_steps: list[MoveStep] = []

    def read_new_lines(self) -> None:
        *lines, self._incomplete_line = (self._incomplete_line + self._file.read()).split(b"\n")
        for line in filter(_RELEVANT_TYPE.search, lines):
            self._apply_line(json.loads(line))

    def get_locator(self, node: int) -> str | None:
        locators = self._locators[node]
        return max(locators, key=locators.__getitem__) if locators else None

    def get_group(self, node: int, level: int) -> str | None:
        """Returns the group of the preferred locator."""
        group_ids = self._group_ids.get((node, self.get_locator(node) or ""))
        return group_ids[level - 1] if group_ids else None

    def has_locator_in(self, node: int, group: str) -> bool:
        return any(group in self._group_ids.get((node, locator), ()) for locator in self._locators[node])

    def list_groups(self, level: int) -> dict[str, set[int]]:
        """Returns the nodes that prefer a locator in each group of `level`."""
        groups: dict[str, set[int]] = {}
        for node in sorted(self._locators):
            if group := self.get_group(node, level):
                groups.setdefault(group, set()).add(node)
        return groups

    def list_supporters(self, group: str) -> set[int]:
        """Returns the nodes that have a connectivity identity in `group`."""
        return {node for node, groups in self.supported_groups.items() if group in groups}

    def list_events(self, kind: str) -> list[Document]:
        return [event for event in self.events if event["kind"] == kind]

    def _apply_line(self, line: Document) -> None:
        node = line.get("node", -1)
        match line["type"]:
            case "operation" if line["op"] in ("stop", "kill", "power_off"):
                for node in line["nodes"]:
                    self.supported_groups[node].clear()
                    if line["op"] == "power_off":
                        self._locators[node].clear()
            case "operation" if line["op"] == "start":
                for node in line["nodes"]:
                    self.start_times.setdefault(node, line["t"])
            case "address" if line["present"]:
                self.join_times.setdefault(node, line["t"])
                self._locators[node][line["address"]] = line["preferred"]
            case "address":
                self._locators[node].pop(line["address"], None)
            case "groups":
                self._group_ids[node, line["address"]] = line["group_ids"]
                self.claim_times[node, line["address"]] = line["t"]
            case "identities":
                self.supported_groups[node] = {group for groups in line["identities"] for group in groups}
            case "event":
                self.events.append(line)
                if match := _MOVE_STEP.fullmatch(line["detail"]):
                    self.move_steps.append(MoveStep(node, match[1], int(match[2]), match[3], match[4]))
                elif match := _ELECTION.search(line["detail"]):
                    self.coordinators[match[1]] = node
