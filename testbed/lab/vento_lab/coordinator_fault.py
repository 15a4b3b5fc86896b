"""--kill-coordinator: a fault whose target a scenario cannot name, because the daemons elect it."""

from .errors import LabError
from .mesh import Mesh
from .stable_probe import list_connected_nodes

_MOVE_TIMEOUT_S = 30


def _list_smallest_island(mesh: Mesh) -> list[int]:
    islands, remaining_nodes = [], set(mesh.topology.running_nodes)
    while remaining_nodes:
        islands.append(list_connected_nodes(mesh, min(remaining_nodes)))
        remaining_nodes.difference_update(islands[-1])
    return min(islands, key=len, default=[])


class CoordinatorFault:
    def __init__(self, mesh: Mesh) -> None:
        """Selects the root's coordinator in the smallest island, which is the one that moves in a merge."""
        self._mesh = mesh
        # None on every shard but the coordinator's own.
        self.node: int | None = None
        # The role may be handed to a node that the first search has passed already.
        search_count = 2 if mesh.shard is None else 1
        for node in _list_smallest_island(mesh) * search_count:
            if node in mesh.network.remote_hosts:
                continue
            status = mesh.run_ventoctl(node, "status")
            if any(
                committee["is_coordinator"] and committee["is_root"] for committee in status["committees"]
            ):
                self.node, self._initial_locators = node, status["locators"]
                return
        if mesh.shard is None:
            raise LabError("--kill-coordinator: the smallest island has no root coordinator at time 0")

    def wait_for_move(self) -> None:
        """Records the wait, because the report's times count from the kill and not from the merge."""
        start_s = self._mesh.record.get_time()
        if not self._mesh.wait_until(self._has_started_moving, _MOVE_TIMEOUT_S):
            raise LabError(f"--kill-coordinator: node {self.node} began no move within {_MOVE_TIMEOUT_S} s")
        delay_s = round(self._mesh.record.get_time() - start_s, 3)
        self._mesh.record.write_line("metric", name="coordinator_kill_delay_s", value=delay_s)

    def _has_started_moving(self) -> bool:
        assert self.node is not None
        status = self._mesh.run_ventoctl(self.node, "status")
        return bool(status["migrations"] or status["locators"] != self._initial_locators)
