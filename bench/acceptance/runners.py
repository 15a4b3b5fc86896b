"""One interface to a running mesh, for real daemons and for the simulator.

A run begins at time 0, with the initial topology settled. The case then applies operations and waits, so it
can aim a fault at what the daemons are doing.
"""

import json
import subprocess
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from vento_lab import LabError, Mesh, Operation, Ventod, get_program_path, parse_scenario
from vento_lab.nodes import NodeState
from vento_lab.progress import Progress
from vento_lab.verdict import check_records

from .mesh_view import MeshView
from .topology import Document, build_graph, list_components, list_links, search_breadth_first

LEVEL_COUNT = 6
_SETTLE_TIMEOUT_S = 120
_SETTLE_HOLD_S = 1
_STATUS_RETRY_COUNT = 3
_START_BATCH_SIZE = 64


@dataclass(frozen=True)
class Settings:
    # Omitted levels have size 1.
    group_sizes: Sequence[int] = (64, 32, 32, 32, 32, 32)
    lease_s: int = 300
    # Whether operations may name any link, and not only those in the scenario's events.
    changes_any_link: bool = False
    # Whether the lab starts all daemons at once, as the simulator always does.
    is_cold_start: bool = False
    # The lab starts the other nodes once these have locators.
    founders: Sequence[int] = ()
    create_daemon: Callable[[Sequence[str]], Ventod] = Ventod
    # Another version of vento-sim.
    simulator: Path | None = None

    def list_arguments(self) -> list[str]:
        sizes = [*self.group_sizes, *[1] * (LEVEL_COUNT - len(self.group_sizes))]
        return [f"--group-sizes={','.join(map(str, sizes))}", f"--lease-seconds={self.lease_s}"]


class Run(ABC):
    """Times are in seconds since the daemons started, as in the record."""

    view: MeshView
    time_zero_s: float

    @abstractmethod
    def get_time(self) -> float:
        ...

    @abstractmethod
    def get_progress(self) -> Progress:
        """Returns the checker's current verdict, or an unsettled one if there is none."""

    @abstractmethod
    def apply_operation(self, operation: Operation) -> None:
        ...

    @abstractmethod
    def advance_time(self, duration_s: float) -> None:
        """Lets `duration_s` pass and updates the view."""

    @abstractmethod
    def create_report(self) -> Document:
        """Ends the run and returns the checker's report."""

    def wait_until(self, condition: Callable[[], object], timeout_s: float, step_s: float = 0.05) -> float:
        """Returns the time that passed until `condition` held, or infinity after `timeout_s`."""
        start_s = self.get_time()
        while not condition():
            if self.get_time() - start_s >= timeout_s:
                return float("inf")
            self.advance_time(step_s)
        return self.get_time() - start_s

    def is_settled(self) -> bool:
        """Returns whether the mesh is settled, with no node moving."""
        progress = self.get_progress()
        return progress.settled and progress.moving_count == 0

    def wait_until_settled(self, timeout_s: float = _SETTLE_TIMEOUT_S) -> bool:
        deadline_s = self.get_time() + timeout_s
        while self.wait_until(self.is_settled, deadline_s - self.get_time()) <= timeout_s:
            if self.wait_until(lambda: not self.is_settled(), _SETTLE_HOLD_S) == float("inf"):
                return True
        return False

    def play_events(self, scenario: Document, time_scale: float = 1) -> None:
        for event in parse_scenario(scenario).events:
            if (delay_s := self.time_zero_s + time_scale * event.at_s - self.get_time()) > 0:
                self.advance_time(delay_s)
            self.apply_operation(event.operation)

    def _mark_time_zero(self) -> None:
        self.time_zero_s = self.get_time()
        self.view.read_new_lines()
        self.view.events.clear()
        self.view.move_steps.clear()


def _list_start_batches(scenario: Document, settings: Settings) -> list[list[int]]:
    """Returns the initial nodes in breadth-first batches, because a mass start can saturate a shared host."""
    parsed = parse_scenario(scenario)
    graph = build_graph(scenario, [link.ends for link in parsed.links if not link.is_up])
    components = list_components(graph, parsed.initial_nodes)
    order = [node for nodes in components for node in search_breadth_first(graph, min(nodes), nodes)]
    order = [node for node in order if node not in settings.founders]
    batch_size = len(order) if settings.is_cold_start else _START_BATCH_SIZE
    batches = [order[index:][:batch_size] for index in range(0, len(order), batch_size)]
    return [list(settings.founders), *batches] if settings.founders else batches


class LabRun(Run):
    def __init__(self, scenario: Document, settings: Settings, directory: Path, resources: ExitStack) -> None:
        first_batch, *later_batches = _list_start_batches(scenario, settings)
        nodes = [{"id": node["id"], "up": node["id"] in first_batch} for node in scenario["nodes"]]
        self._mesh = resources.enter_context(
            Mesh(
                parse_scenario({**scenario, "nodes": nodes}),
                settings.create_daemon(settings.list_arguments()),
                record_directory=directory,
                relayed_links=list_links(scenario) if settings.changes_any_link else (),
            )
        )
        self.view = MeshView(resources.enter_context(self._mesh.record.path.open("rb")))
        for previous_batch, batch in zip([first_batch, *later_batches], later_batches):
            self.wait_until(lambda: all(map(self.view.get_locator, previous_batch)), _SETTLE_TIMEOUT_S)
            self.apply_operation(Operation("start", batch))
        if not self.wait_until_settled():
            raise LabError(f"the initial topology did not settle: {self._mesh.get_progress().reason}")
        self._mesh.mark_time_zero()
        self._mark_time_zero()

    def get_time(self) -> float:
        return self._mesh.record.get_time()

    def get_progress(self) -> Progress:
        progress = self._mesh.get_progress()
        return progress if self.get_time() - progress.t < _SETTLE_HOLD_S else Progress()

    def apply_operation(self, operation: Operation) -> None:
        self._mesh.apply_operation(operation)

    def advance_time(self, duration_s: float) -> None:
        self._mesh.wait_until(lambda: False, duration_s)
        self._mesh.collect_logs()
        self.view.read_new_lines()

    def create_report(self) -> Document:
        mesh = self._mesh
        running_nodes = [node for node in mesh.scenario.nodes if mesh.nodes[node].state is NodeState.RUNNING]
        statuses = [self._read_status(node) for node in running_nodes]
        committees = [committee for status in statuses for committee in status["committees"]]
        for name, value in (
            ("reservation_count", sum(committee["reservation_count"] for committee in committees)),
            ("unfinished_move_count", sum(len(status["migrations"]) for status in statuses)),
            ("state_error_count", sum(status["state_error"] is not None for status in statuses)),
        ):
            mesh.record.write_line("metric", name=name, value=value)
        mesh.finish_record()
        report_path = mesh.record.directory / "report.json"
        check_records([mesh.record.directory], report_path, is_quiet=True)
        report: Document = json.loads(report_path.read_text())
        return report

    def _read_status(self, node: int) -> Document:
        """Retries, because an RTNL stall can block a daemon for longer than ventoctl waits."""
        for _ in range(_STATUS_RETRY_COUNT):
            with suppress(LabError):
                return dict(self._mesh.run_ventoctl(node, "status"))
        return dict(self._mesh.run_ventoctl(node, "status"))


class SimulatorRun(Run):
    """Writes replay.json, with which `vento-sim run` repeats the run exactly."""

    _RESOLUTION_S = 1e-6

    def __init__(
        self, scenario: Document, settings: Settings, directory: Path, resources: ExitStack, seed: int
    ) -> None:
        simulator = {"seed": seed, "group_sizes": settings.group_sizes, "lease_seconds": settings.lease_s}
        self._replay: Document = {**scenario, "events": [], "duration_s": 0, "simulator": simulator}
        self._pending_events: list[Document] = []
        self._directory = directory
        directory.mkdir(parents=True)
        self._write_replay()
        resources.callback(self._write_replay)
        options = ["--interactive", "--record=record.jsonl", "--report=report.json"]
        command = [str(settings.simulator or get_program_path("vento-sim")), "run", "replay.json", *options]
        pipe = subprocess.PIPE
        self._process = resources.enter_context(
            subprocess.Popen(command, cwd=directory, stdin=pipe, stdout=pipe, text=True)
        )
        resources.callback(self._process.kill)
        self._progress = self._read_progress()
        self.view = MeshView(resources.enter_context((directory / "record.jsonl").open("rb")))
        self._mark_time_zero()

    def get_time(self) -> float:
        return self._progress.t

    def get_progress(self) -> Progress:
        return Progress() if self._pending_events else self._progress

    def apply_operation(self, operation: Operation) -> None:
        # In a replay, an event precedes everything else of its instant, and the current instant has passed.
        at_s = round(self._replay["duration_s"] + self._RESOLUTION_S, 6)
        operands: Document = {"nodes": operation.nodes}
        if operation.links:
            operands = {"links": operation.links, "one_way": operation.one_way}
        self._pending_events.append({"at_s": at_s, "op": operation.name, **operands})

    def advance_time(self, duration_s: float) -> None:
        end_s = round(self._replay["duration_s"] + max(duration_s, 2 * self._RESOLUTION_S), 6)
        request = {"events": self._pending_events, "duration_s": end_s}
        print(json.dumps(request), file=self._process.stdin, flush=True)
        self._replay["events"] += self._pending_events
        self._replay["duration_s"], self._pending_events = end_s, []
        self._progress = self._read_progress()
        self.view.read_new_lines()

    def create_report(self) -> Document:
        self._process.communicate()
        report: Document = json.loads((self._directory / "report.json").read_text())
        return report

    def _read_progress(self) -> Progress:
        assert self._process.stdout
        line = self._process.stdout.readline()
        if not line.startswith("{"):
            _, _, failure = self._process.stdout.read().partition("run aborted")
            raise LabError(f"vento-sim exited with status {self._process.wait()}{failure.rstrip()}")
        return Progress(**json.loads(line))

    def _write_replay(self) -> None:
        (self._directory / "replay.json").write_text(json.dumps(self._replay))
