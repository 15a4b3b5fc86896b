"""Formats where the time of a merge or a start went, as Markdown tables. See docs/lab.md."""

import math
import statistics
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise

from .scenario import Link
from .tables import format_table, get_percentile
from .time_limit import compute_merge_limit, get_hop_time
from .timeline import INSTALLED_PHASE, LOAD_FIELDS, PREFERRED_PHASE, ROUTE_PHASE, Timeline

_BUSY_SHARE = 0.7
_STOLEN_SHARE = 0.3
_LEAD_DURATION_S = 5
_MAX_STEP_COUNT = 20
# By the name in a `move_step` event.
_STEP_WAITS = {
    "commit": "the grant of a slot",
    "attach": "the mover's quorum",
    "announce": "every mover to install its locator",
    "confirm": "the destination's members to have the route",
    "switch": "the wave that makes the movers prefer their locators",
}


@dataclass(frozen=True)
class _Hop:
    link: Link
    sender: int
    # When the sender and the receiver finished the phase.
    start_s: float
    end_s: float
    least_duration_s: float

    @property
    def receiver(self) -> int:
        return self.link.get_peer(self.sender)

    @property
    def excess_s(self) -> float:
        return self.end_s - self.start_s - self.least_duration_s


def _format_percent(share: float) -> str:
    return f"{100 * share:.1f}"


def _describe_node(timeline: Timeline, node: int) -> str:
    role = ", gateway" if node in timeline.scenario.gateways else ""
    return f"{node} ({len(timeline.scenario.node_links[node])}{role})"


def _trace_hops(timeline: Timeline, times_s: Mapping[int, float], node: int) -> list[_Hop]:
    """Returns the path of a flood to `node`. Each node's predecessor is the neighbor that finished first."""
    hops: list[_Hop] = []
    while math.isfinite(times_s[node]):
        candidates = [
            _Hop(link, peer, times_s[peer], times_s[node], get_hop_time(timeline.scenario, link, peer))
            for link in timeline.scenario.node_links[node]
            if times_s.get(peer := link.get_peer(node), math.inf) < times_s[node]
        ]
        if not candidates:
            break
        hops.insert(0, min(candidates, key=lambda hop: hop.start_s + hop.least_duration_s))
        node = hops[0].sender
    return hops


def _find_cause(timeline: Timeline, times_s: Mapping[int, float], last_node: int) -> str:
    """Names what delayed the slowest hop on the path to `last_node`."""
    if math.isinf(times_s[last_node]):
        return f"not finished after {timeline.end_s:.0f} s"
    hops = _trace_hops(timeline, times_s, last_node)
    if not hops:
        return "it began the phase"
    hop = max(hops, key=lambda hop: hop.excess_s)
    if hop.excess_s < sum(hop.least_duration_s for hop in hops) / 2:
        return "distance"
    for node in hop.link.ends:
        if timeline.get_cpu_load(node, hop.start_s, hop.end_s) >= _BUSY_SHARE:
            return f"busy CPU of {_describe_node(timeline, node)}"
    if any(
        timeline.get_cpu_shares(node, hop.start_s, hop.end_s)["stolen_s"] >= _STOLEN_SHARE
        for node in hop.link.ends
    ):
        return "CPU time stolen by the host"
    return "a wait on a lossy link" if "loss_percent" in hop.link.attributes else "a wait on a lossless link"


def _format_limits(timeline: Timeline) -> str:
    if not timeline.bridge:
        return ""
    limit = compute_merge_limit(timeline.scenario, timeline.bridge)
    terms = f"{1000 * limit.crossing_s:.0f} ms", f"{1000 * limit.flood_s:.0f} ms"
    rows = (
        (phase, max(times_s.values()), limit_s, formula.format(*terms))
        for phase, limit_s, formula in (
            (ROUTE_PHASE, limit.reachable_s, "3 bridge crossings of {}, 1 flood of {}"),
            (PREFERRED_PHASE, limit.settled_s, "7 bridge crossings of {}, 8 floods of {}"),
        )
        if (times_s := timeline.phases[phase])
    )
    return format_table(("Last node", "Time, s", "Limit, s", "Counted as"), rows)


def _list_phase_rows(timeline: Timeline) -> Iterator[Sequence[object]]:
    for phase, times_s in timeline.phases.items():
        if not times_s:
            continue
        percentiles_s = [get_percentile(times_s.values(), percent) for percent in (50, 90, 100)]
        tail = [node for node, time_s in times_s.items() if time_s >= percentiles_s[1]]
        causes = Counter(_find_cause(timeline, times_s, node) for node in tail)
        description = "; ".join(f"{count}: {cause}" for cause, count in causes.most_common(3))
        yield phase, len(times_s), *percentiles_s, description


def _format_first_contacts(timeline: Timeline) -> str:
    times_s = timeline.list_first_contact_times()
    rows = (
        [(len(times_s), *(get_percentile(times_s, percent) for percent in (50, 99, 100)))] if times_s else []
    )
    return format_table(("First contacts across the bridge", "50%, s", "99%, s", "Last, s"), rows)


def _list_cpu_rows(timeline: Timeline, end_s: float) -> Iterator[Sequence[object]]:
    nodes = timeline.measured_nodes
    if not nodes:
        return

    def create_row(label: str, members: Sequence[int], *interval_s: float) -> Sequence[object]:
        shares = [timeline.get_cpu_shares(node, *interval_s) for node in members]
        means = [statistics.fmean(share[field] for share in shares) for field in (*LOAD_FIELDS, "stolen_s")]
        return label, *map(_format_percent, [*means, max(0, 1 - sum(means))])

    yield create_row("Mean node", nodes, 0, end_s)
    if movers := [node for node in nodes if node in timeline.phases[PREFERRED_PHASE]]:
        yield create_row("Mean mover", movers, 0, end_s)
    for node in sorted(nodes, key=lambda node: -timeline.get_cpu_load(node, 0, end_s))[:3]:
        yield create_row(f"Busiest: {_describe_node(timeline, node)}", [node], 0, end_s)
    if timeline.event:
        node = max(nodes, key=lambda node: timeline.get_cpu_load(node, -_LEAD_DURATION_S, 0))
        label = f"Busiest in the {_LEAD_DURATION_S} s before: {_describe_node(timeline, node)}"
        yield create_row(label, [node], -_LEAD_DURATION_S, 0)


def _list_milestones(timeline: Timeline, end_s: float) -> list[tuple[float, str, str]]:
    """Returns the time of each step of the largest move, its description, and what it waits for."""
    movers = timeline.movers
    steps = [step for step in timeline.move_steps if step["t"] < end_s]
    level = max((step["value"] for step in steps if step["node"] in movers), default=0)
    milestones = [(0.0, "The link comes up", "the handshake and the first route")]
    if route_times_s := timeline.phases[ROUTE_PHASE].values():
        milestones.append(
            (min(route_times_s), "The first route", "the mover's coordinator to hear and decide")
        )
    for step in [step for step in steps if step["value"] >= level][:_MAX_STEP_COUNT]:
        name, reason = step["detail"].partition(":")[0], step["detail"].rpartition(" (")[2]
        wait = (
            _STEP_WAITS.get(name, "")
            if step["node"] in movers
            else "the mover to get the destination's answer"
        )
        milestones.append((step["t"], f"`{name}` at node {step['node']} ({reason}", wait))
    return sorted(milestones)


def _list_wait_rows(timeline: Timeline, bridge: Link, end_s: float) -> Iterator[Sequence[object]]:
    milestones = [*_list_milestones(timeline, end_s), (end_s, "", "")]
    for (start_s, step, wait), (next_s, *_) in pairwise(milestones):
        if next_s <= start_s:
            continue
        loads = [timeline.get_cpu_load(node, start_s, next_s) for node in timeline.measured_nodes]
        byte_count = timeline.count_control_bytes(bridge, start_s, next_s)
        rate_kbit = bridge.attributes.get("rate_kbit", math.inf)
        yield (
            start_s,
            step,
            wait,
            _format_percent((next_s - start_s) / end_s),
            _format_percent(byte_count * 8 / 1000 / rate_kbit / (next_s - start_s)),
            sum(load >= _BUSY_SHARE for load in loads),
        )


def _format_critical_path(timeline: Timeline, phase: str) -> str:
    times_s = timeline.phases[phase]
    hops = _trace_hops(timeline, times_s, max(times_s, key=times_s.__getitem__)) if times_s else []
    rows: list[Sequence[object]] = [
        (_describe_node(timeline, hop.sender), hop.start_s, *[""] * 5) for hop in hops[:1]
    ]
    rows += (
        (
            _describe_node(timeline, hop.receiver),
            hop.end_s,
            f"{1000 * (hop.end_s - hop.start_s):.0f}",
            f"{1000 * hop.least_duration_s:.0f}",
            f"{hop.link.attributes.get('loss_percent', 0):g}",
            *(
                _format_percent(timeline.get_cpu_load(node, hop.start_s, hop.end_s))
                for node in (hop.sender, hop.receiver)
            ),
        )
        for hop in hops
    )
    header = ("At, s", "Hop, ms", "Least, ms", "Loss, %", "Sender's CPU, %", "Own CPU, %")
    return format_table((f"{phase}: node (links)", *header), rows)


def format_time_table(timeline: Timeline) -> str:
    last_times_s = timeline.phases[PREFERRED_PHASE] or timeline.phases[ROUTE_PHASE]
    if not last_times_s:
        return "No node got a new locator or a route to another network.\n"
    end_s = min(get_percentile(last_times_s.values(), 90), timeline.end_s)
    phase_header = ("Phase", "Nodes", "50%, s", "90%, s", "Last, s", "The last tenth: why, by node count")
    cpu_header = ("Computing", "Sending", "Netlink", "Disk", "Stolen", "Waiting")
    wait_header = ("From, s", "Step", "Waits for", "Time, %", "Offered to the bridge, %", "Busy CPUs")
    tables = [
        _format_limits(timeline),
        format_table(phase_header, _list_phase_rows(timeline)),
        _format_first_contacts(timeline),
        format_table((f"Percent of the first {end_s:.2f} s", *cpu_header), _list_cpu_rows(timeline, end_s)),
        format_table(
            wait_header, _list_wait_rows(timeline, timeline.bridge, end_s) if timeline.bridge else ()
        ),
        *(
            _format_critical_path(timeline, phase)
            for phase in (ROUTE_PHASE, INSTALLED_PHASE, PREFERRED_PHASE)
        ),
    ]
    return "\n".join(filter(None, tables))
