"""Faults that hit the participants of a move while it is in progress. The outages overlap."""

import itertools
from collections.abc import Callable, Sequence

from vento_lab import Operation
from vento_lab.scenario import NodePair

from .mesh_view import MoveStep
from .runners import Settings
from .topology import add_chain, add_link, add_joiner, build_graph
from .trial import Trial

ROLES = ("coordinator", "mover", "beneficiary", "bridge_end")
# Each fault, and the operation that ends it.
_REPAIRS = {"kill": "start", "pause": "resume", "link_cut": "link_up"}
_SETTINGS = Settings(group_sizes=(8,) * 6, lease_s=20, changes_any_link=True)
# A slot is reused 30 s after the end of its lease.
_OUTAGES_S = (_SETTINGS.lease_s + 5, _SETTINGS.lease_s + 40)
# Makes a step of a move last longer than the lab takes to react to it.
_LINK_DELAY_MS = 4
_PATH_ATTEMPT_COUNT = 10
_MERGE_ATTEMPT_COUNT = 2
_AIM_STEP_S = 0.002
_STEPS = ("commit", "attach", "announce", "confirm", "switch")


class _FaultInjector:
    def __init__(self, trial: Trial) -> None:
        self._random = trial.random
        scenario = trial.generate_scenario("cold-start", nodes=trial.node_count, shape="rooftops")
        routers = list(build_graph(scenario))
        neighbors = self._random.choices(routers, k=max(80, trial.node_count // 4))
        self._joiners = {add_joiner(scenario, neighbor): neighbor for neighbor in neighbors}
        self._bridges: list[tuple[NodePair, list[int]]] = []
        for _ in range(_MERGE_ATTEMPT_COUNT * len(_REPAIRS)):
            island = add_chain(scenario, max(4, trial.node_count // 50))
            bridge = add_link(scenario, self._random.choice(routers), island[0], up=False, rate_kbit=256)
            self._bridges.append((bridge, island))
        for link in scenario["links"]:
            link["delay_ms"] = 25 if link.get("rate_kbit") else _LINK_DELAY_MS
        self._graph = build_graph(scenario, excluded_links=[bridge for bridge, _ in self._bridges])
        self.run = trial.start_run(scenario, _SETTINGS)
        self._outages_s = _OUTAGES_S[:1] if trial.is_quick else _OUTAGES_S
        # The time and the operation that end each fault, by target.
        self._repairs: dict[int, tuple[float, Operation]] = {}

    def inject_into_merge(self, fault: str) -> bool:
        """An earlier outage may isolate the router, so that the island does not move. A retry has none."""
        for _ in range(_MERGE_ATTEMPT_COUNT):
            if self._try_next_bridge(fault):
                return True
            self.run.wait_until(self.apply_due_repairs, 2 * max(_OUTAGES_S))
            self.run.wait_until_settled()
        return False

    def _try_next_bridge(self, fault: str) -> bool:
        bridge, island = self._bridges.pop()
        target = self._random.choice([node for node in bridge if node not in self._repairs])
        operation = Operation("link_up", links=[bridge])
        step = self._provoke_step(operation, lambda step: step.reason == "merge" and step.node in island, 90)
        return step is not None and self._inject_fault(fault, target, [bridge])

    def inject_into_path(self, role: str, fault: str) -> bool:
        """Starts joiners next to the fullest groups until one of them makes another node move."""
        view = self.run.view
        for attempt in range(len(self._joiners)):
            # Only a migration path names its beneficiary, but a small mesh may offer none.
            reasons = ("migration path",) if attempt < _PATH_ATTEMPT_COUNT else ("migration path", "division")
            sizes = {node: len(nodes) for nodes in view.list_groups(1).values() for node in nodes}
            sizes.update(dict.fromkeys(self._repairs, 0))
            joiner = max(self._joiners, key=lambda node: sizes.get(self._joiners[node], 0))
            full_group = view.get_group(self._joiners.pop(joiner), 1) or ""
            step = self._provoke_step(
                Operation("start", [joiner]),
                lambda step: step.reason in reasons and view.has_locator_in(step.node, full_group),
                timeout_s=3,
                is_over=lambda: view.get_locator(joiner),
            )
            if step is not None:
                coordinator = view.coordinators[self._random.choice([full_group, step.destination])]
                target = {"coordinator": coordinator, "mover": step.node, "beneficiary": joiner}[role]
                if self._inject_fault(fault, target):
                    return True
        return False

    def apply_due_repairs(self) -> bool:
        """Returns whether no fault remains."""
        for target, (time_s, operation) in list(self._repairs.items()):
            if self.run.get_time() >= time_s:
                self.run.apply_operation(operation)
                del self._repairs[target]
        return not self._repairs

    def _provoke_step(
        self,
        operation: Operation,
        is_relevant: Callable[[MoveStep], bool],
        timeout_s: float,
        is_over: Callable[[], object] = lambda: False,
    ) -> MoveStep | None:
        """Applies `operation`, and returns as soon as a relevant move begins a randomly chosen step."""
        step_name = self._random.choice(_STEPS)
        steps = self.run.view.move_steps
        steps.clear()
        self.run.apply_operation(operation)
        deadline_s = self.run.get_time() + timeout_s
        while self.run.get_time() < deadline_s and not is_over():
            self.apply_due_repairs()
            self.run.advance_time(_AIM_STEP_S)
            if matches := [step for step in steps if step.step == step_name and is_relevant(step)]:
                return matches[0]
            steps.clear()
        return None

    def _inject_fault(self, fault: str, target: int, bridges: Sequence[NodePair] = ()) -> bool:
        if target in self._repairs:
            return False
        links = [*bridges, *((target, peer) for peer in self._graph[target])]
        operation, repair = (
            Operation(name, links=links) if fault == "link_cut" else Operation(name, [target])
            for name in (fault, _REPAIRS[fault])
        )
        self.run.apply_operation(operation)
        self._repairs[target] = (self.run.get_time() + self._random.choice(self._outages_s), repair)
        return True


def run_aimed_faults(trial: Trial, roles: Sequence[str] = ROLES) -> None:
    injector = _FaultInjector(trial)
    faults = list(itertools.product(roles, _REPAIRS))
    trial.random.shuffle(faults)
    hit_count = sum(
        injector.inject_into_merge(fault) if role == "bridge_end" else injector.inject_into_path(role, fault)
        for role, fault in faults
    )
    injector.run.wait_until(injector.apply_due_repairs, 2 * max(_OUTAGES_S))
    report = trial.finish_run(injector.run)
    trial.add_measurement("faults_in_mid_move", hit_count, f"= {len(faults)}")
    for name in ("unaddressed_count", "reservation_count", "unfinished_move_count"):
        trial.add_measurement(name, report[name], "= 0")
    trial.add_measurement("settled_s", report["settled_s"])
