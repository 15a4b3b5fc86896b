"""Plays a scenario on a mesh from the cold start to the verdict."""

from collections.abc import Callable
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

from .background import BackgroundLoop
from .coordinator_fault import CoordinatorFault
from .daemons import Daemon
from .display import ProgressDisplay, print_message
from .errors import LabError
from .merge_probe import MergeProbe
from .mesh import Mesh
from .nodes import DaemonExitError
from .scenario import Operation, Scenario
from .shard import Shard, get_remote_hosts
from .verdict import check_records, mark_report_failed

_DISPLAY_INTERVAL_S = 0.25
_MERGE_PROBE_POLL_INTERVAL_S = 0.01
# Shards exchange stable addresses for this long before an event.
_ADDRESS_EXCHANGE_DURATION_S = 3
# Only the initial network namespace has this file. Its limit applies to all namespaces together.
_NEIGHBOR_LIMIT_PATH = Path("/proc/sys/net/ipv6/neigh/default/gc_thresh3")
# Each of a link's two interfaces has an entry for the peer and about three for multicast groups.
_NEIGHBOR_ENTRIES_PER_LINK = 8


@dataclass(frozen=True)
class RunOptions:
    report_path: Path | None = None
    html_path: Path | None = None
    record_directory: Path | None = None
    shard: Shard | None = None
    # Time 0 comes after this long at the latest. A shard sees only its own nodes, so it always waits.
    settle_timeout_s: float = 120
    idle_duration_s: float = 10
    is_quiet: bool = False
    kills_coordinator: bool = False
    requires_settled_start: bool = False
    has_unlimited_cold_start: bool = False
    # If set, the run ends once the mesh has been settled for this long after the last event.
    end_hold_s: float | None = None


def _warn_about_neighbor_limit(scenario: Scenario, host_count: int) -> None:
    entry_count = _NEIGHBOR_ENTRIES_PER_LINK * len(scenario.links) // host_count
    if _NEIGHBOR_LIMIT_PATH.exists() and int(_NEIGHBOR_LIMIT_PATH.read_text()) < entry_count:
        setting = f"net.ipv6.neigh.default.gc_thresh3={2 * entry_count}"
        print_message(f"warning: the neighbor table may overflow and drop packets; run 'sysctl {setting}'")


def _reject_remote_clones(scenario: Scenario, shard: Shard | None) -> None:
    remote_hosts = get_remote_hosts(scenario, shard)
    for event in scenario.events:
        hosts = {remote_hosts.get(node) for node in event.operation.nodes}
        if event.operation.name == "clone_state" and len(hosts) > 1:
            raise LabError(f"clone_state at {event.at_s} s: its nodes are on different hosts")


def _play_events(mesh: Mesh, options: RunOptions, display: ProgressDisplay, resources: ExitStack) -> None:
    fault = CoordinatorFault(mesh) if options.kills_coordinator else None
    time_zero_s = options.settle_timeout_s if options.shard else mesh.record.get_time()

    def play_operation(operation: Operation) -> None:
        display.print_operation(operation)
        mesh.apply_operation(operation)

    def wait_for_offset(offset_s: float) -> None:
        mesh.wait_until(lambda: False, time_zero_s + offset_s - mesh.record.get_time())

    mesh.mark_time_zero()
    display.print_line(f"time 0; the scenario lasts {mesh.scenario.duration_s:g} s")
    max_delay_s = 0.0
    probe = resources.enter_context(closing(MergeProbe(mesh)))
    loop = BackgroundLoop(probe.exchange_packets, _MERGE_PROBE_POLL_INTERVAL_S)
    resources.callback(loop.check_health)
    resources.callback(loop.close)
    has_peak_load = bool(mesh.scenario.media) or any(flow.is_internet for flow in mesh.scenario.flows)
    for event in mesh.scenario.events:
        if has_peak_load or event is mesh.scenario.events[-1]:
            wait_for_offset(event.at_s - (_ADDRESS_EXCHANGE_DURATION_S if options.shard else 0))
            probe.add_pairs(event.operation)
            wait_for_offset(event.at_s)
            probe.start_sending()
        wait_for_offset(event.at_s)
        play_operation(event.operation)
        max_delay_s = max(max_delay_s, mesh.record.get_time() - time_zero_s - event.at_s)
    mesh.record.write_line("metric", name="max_event_delay_s", value=round(max_delay_s, 3))
    if fault and fault.node is not None:
        fault.wait_for_move()
        play_operation(Operation("kill", [fault.node]))
    if options.end_hold_s is None:
        wait_for_offset(mesh.scenario.duration_s)
    else:
        remaining_s = time_zero_s + mesh.scenario.duration_s - mesh.record.get_time()
        mesh.wait_until_settled(remaining_s, options.end_hold_s)


def run_scenario(
    scenario: Scenario,
    daemon: Daemon,
    options: RunOptions,
    inspect_mesh: Callable[[Mesh], None] = lambda _: None,
) -> int:
    """Returns the exit status. Calls `inspect_mesh` before time 0 and at the end of the scenario."""
    shard = options.shard
    _reject_remote_clones(scenario, shard)
    _warn_about_neighbor_limit(scenario, len(shard.host_addresses) if shard else 1)
    if not options.is_quiet:
        print_message(f"Creating {len(scenario.nodes)} nodes and {len(scenario.links)} links")
    with Mesh(
        scenario,
        daemon,
        record_directory=options.record_directory,
        shard=shard,
        has_unlimited_cold_start=options.has_unlimited_cold_start,
    ) as mesh:
        display = ProgressDisplay(mesh, options.is_quiet)
        daemon_exit = None
        try:
            with closing(BackgroundLoop(display.print_progress, _DISPLAY_INTERVAL_S)):
                has_settled = mesh.wait_until_settled(options.settle_timeout_s - mesh.record.get_time())
                if options.requires_settled_start and not has_settled:
                    raise LabError(
                        f"--require-settled: the mesh did not settle in {options.settle_timeout_s:g} s"
                    )
                inspect_mesh(mesh)
                with ExitStack() as resources:
                    _play_events(mesh, options, display, resources)
            inspect_mesh(mesh)
        except DaemonExitError as error:
            daemon_exit = error
        idle_duration_s = 0 if daemon_exit else options.idle_duration_s
        display.print_line(
            f"end; measuring idle traffic for {idle_duration_s:g} s" if idle_duration_s else "end"
        )
        mesh.finish_record(idle_duration_s)
        report_path = options.report_path or mesh.record.directory / "report.json"
        status = 0 if shard else check_records([mesh.record.directory], report_path, options.html_path)
        if daemon_exit:
            if not shard and report_path.is_file():
                mark_report_failed(report_path, "daemon_exit", str(daemon_exit))
            raise LabError(f"the run ended early: {daemon_exit}")
        return status
