"""--kill-coordinator: a fault whose target a scenario cannot name, because the daemons elect it."""

from collections import Counter

from .errors import LabError
from .mesh import Mesh

_MOVE_TIMEOUT_S = 30


class CoordinatorFault:
    def __init__(self, mesh: Mesh) -> None:
        """Selects the top coordinator of the smallest network, which is the one that moves in a merge."""
        self._mesh = mesh
        statuses = {node: mesh.run_ventoctl(node, "status") for node in mesh.scenario.initial_nodes}
        network_sizes = Counter(status["network_id"] for status in statuses.values())
        candidates = [
            (network_sizes[status["network_id"]], -committee["level"], node)
            for node, status in statuses.items()
            for committee in status["committees"]
            if committee["is_coordinator"] and status["locators"]
        ]
        if not candidates:
            raise LabError("--kill-coordinator: no node is a coordinator at time 0")
        self.node: int = min(candidates)[-1]
        self._initial_locators = statuses[self.node]["locators"]

    def wait_for_move(self) -> None:
        """Records the wait, because the report's times count from the kill and not from the merge."""
        start_s = self._mesh.record.get_time()
        if not self._mesh.wait_until(self._has_started_moving, _MOVE_TIMEOUT_S):
            raise LabError(f"--kill-coordinator: node {self.node} began no move within {_MOVE_TIMEOUT_S} s")
        delay_s = round(self._mesh.record.get_time() - start_s, 3)
        self._mesh.record.write_line("metric", name="coordinator_kill_delay_s", value=delay_s)

    def _has_started_moving(self) -> bool:
        status = self._mesh.run_ventoctl(self.node, "status")
        return bool(status["migrations"] or status["locators"] != self._initial_locators)
