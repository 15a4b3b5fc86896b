"""Restarts with every kind of storage, after SIGTERM, SIGKILL and a power loss."""

import itertools
from collections.abc import Mapping, Sequence
from functools import partial

from vento_lab import Operation, Ventod
from vento_lab.daemons import NodeFiles
from vento_lab.sandbox import Command

from .runners import Run, Settings
from .topology import build_graph
from .trial import Trial

_SHUTDOWNS = ("stop", "kill", "power_off")
_STATE_OPERATIONS = {"empty": "wipe_state", "stale": "restore_state", "corrupt": "corrupt_state"}
# Shell commands that make the state directory "$0" unwritable. The simulator has no such disks.
_MOUNT_SCRIPTS = {
    "read_only": 'mount -t tmpfs -o ro tmpfs "$0"',
    "full": 'mount -t tmpfs -o nr_blocks=1 tmpfs "$0" && echo >"$0/filler"',
}
_TIMEOUT_S = 60


class _VentodWithMounts(Ventod):
    def __init__(self, storage_by_node: Mapping[int, str], arguments: Sequence[str]) -> None:
        super().__init__(arguments)
        self._storage_by_node = storage_by_node

    def prepare_command(self, node: int, files: NodeFiles, interfaces: Sequence[str]) -> Command:
        command = super().prepare_command(node, files, interfaces)
        if script := _MOUNT_SCRIPTS.get(self._storage_by_node.get(node, "")):
            return [
                "unshare",
                "--mount",
                "sh",
                "-c",
                f'{script} && exec "$@"',
                files.state_directory,
                *command,
            ]
        return command


def _restart_node(run: Run, node: int, operations: Sequence[Operation]) -> tuple[float, bool]:
    """Returns the time until the new daemon has a locator, and whether that is the previous one."""
    previous_locator = run.view.get_locator(node)
    for operation in operations:
        run.apply_operation(operation)
    # After SIGTERM a daemon hands over its committees before it exits.
    run.advance_time(2.1 if operations[0].name == "stop" else 0.1)
    start_s = run.get_time()
    run.apply_operation(Operation("start", [node]))

    def get_latency() -> float:
        return run.view.claim_times.get((node, run.view.get_locator(node) or ""), 0) - start_s

    if run.wait_until(lambda: get_latency() > 0, _TIMEOUT_S) > _TIMEOUT_S:
        return float("inf"), False
    return get_latency(), run.view.get_locator(node) == previous_locator


def run_restarts(trial: Trial) -> None:
    """The victims are the nodes of highest degree, whose restart affects the most other nodes."""
    scenario = trial.generate_scenario("cold-start", nodes=trial.node_count)
    storages = ["intact", "cloned", *_STATE_OPERATIONS, *(_MOUNT_SCRIPTS if trial.runner == "lab" else ())]
    restarts = list(itertools.product(storages, _SHUTDOWNS[1:] if trial.is_quick else _SHUTDOWNS))
    restarts += [("intact", "kill"), ("intact", "stop")] * (trial.node_count // 250)
    trial.random.shuffle(restarts)
    graph = build_graph(scenario)
    nodes = sorted(graph, key=lambda node: -len(graph[node]))
    storage_by_node = {node: storage for node, (storage, _) in zip(nodes, restarts)}
    create_daemon = partial(_VentodWithMounts, storage_by_node)
    run = trial.start_run(scenario, Settings(trial.select_group_sizes(), create_daemon=create_daemon))
    run.advance_time(5)

    results: dict[tuple[str, str], list[tuple[float, bool]]] = {restart: [] for restart in restarts}
    for node, (storage, shutdown) in zip(nodes, restarts):
        if storage == "stale":
            # With a new key and a new locator, the snapshot is out of date.
            _restart_node(
                run, node, [Operation(name, [node]) for name in ("snapshot_state", "power_off", "wipe_state")]
            )
            run.wait_until_settled()
        operations = [Operation(shutdown, [node])]
        if storage == "cloned":
            operations.append(Operation("clone_state", [nodes[-1], node]))
        elif storage in _STATE_OPERATIONS:
            operations.append(Operation(_STATE_OPERATIONS[storage], [node]))
        results[storage, shutdown].append(_restart_node(run, node, operations))
        run.wait_until_settled()
    report = trial.finish_run(run)

    for storage in storages:
        latencies = [latency for key in results if key[0] == storage for latency, _ in results[key]]
        trial.add_measurement(f"{storage}_latency_max_s", max(latencies), "<= 30")
    reclaims = results["intact", "kill"] + results.get(("intact", "stop"), [])
    trial.add_measurement("reclaimed_count", sum(is_same for _, is_same in reclaims), f"= {len(reclaims)}")
    trial.add_measurement("reclaim_max_s", max(reclaims)[0], "<= 2", needs_full_size=True)
    trial.add_measurement("reclaimed_after_power_loss_count", int(results["intact", "power_off"][0][1]))
    if trial.runner == "lab":
        unwritable_count = sum(storage in _MOUNT_SCRIPTS for storage, _ in restarts)
        trial.add_measurement("state_error_count", report["state_error_count"], f"= {unwritable_count}")
