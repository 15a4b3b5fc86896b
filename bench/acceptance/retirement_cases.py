"""Connectivity identities stay exactly as long as they are needed.

The address space has no room for another group, so none can divide. One group is a full chain of six.
One or two of its cut vertices C touch a group with one free slot, so a joiner N makes a cut vertex migrate:

            .... bypass .....
            :               :
    N - o - o - C - o - C - o
                |       |
            5 nodes   5 nodes

A trial runs one copy of this mesh for every 50 nodes of its size.
"""

from dataclasses import dataclass

from vento_lab import LabError, Operation
from vento_lab.scenario import NodePair

from .runners import Run, Settings
from .topology import Document, add_chain, add_link, add_joiner
from .trial import Trial

_TIMEOUT_S = 60
# Covers several attempts to retire, and the detection of a silent cut.
_OBSERVATION_S = 15


@dataclass
class _Copy:
    chain: list[int]
    cut_vertices: list[int]
    joiners: list[int]
    border_links: list[NodePair]
    bypass: NodePair
    group: str = ""


def _add_copy(scenario: Document, mover_count: int, has_end_to_end_flow: bool) -> _Copy:
    chain = add_chain(scenario, 6)
    cut_vertices = [chain[2], chain[4]][:mover_count]
    ends = (chain[0], chain[5] if has_end_to_end_flow else chain[3])
    for source, target in (ends, ends[::-1]):
        scenario["flows"].append({"source": source, "target": target, "rate_pps": 200})
    return _Copy(
        chain,
        cut_vertices,
        [add_joiner(scenario, chain[0]) for _ in cut_vertices],
        [add_link(scenario, node, add_chain(scenario, 5)[0], up=False) for node in cut_vertices],
        add_link(scenario, chain[1], chain[5], up=False),
    )


def _equalize_ring_costs(scenario: Document, copy: _Copy) -> None:
    """With random radio attributes, the longer way around the ring can be the cheaper one."""
    for link in scenario["links"]:
        if {link["source"], link["target"]} <= set(copy.chain):
            link.update(rate_kbit=12_000, delay_ms=3)


def _start_copies(trial: Trial, mover_count: int, has_end_to_end_flow: bool) -> tuple[Run, list[_Copy]]:
    scenario: Document = {"nodes": [], "links": [], "flows": []}
    copy_count = max(1, trial.node_count // 50)
    copies = [_add_copy(scenario, mover_count, has_end_to_end_flow) for _ in range(copy_count)]
    if not has_end_to_end_flow and trial.link_profile == "radio":
        for copy in copies:
            _equalize_ring_costs(scenario, copy)
    trial.add_measurement("copy_count", copy_count)
    # Real daemons that start at once can found two networks in a chain, which then stays two groups.
    founders = [trial.random.choice(copy.chain) for copy in copies]
    settings = Settings(group_sizes=(6, 1 + mover_count), changes_any_link=True, founders=founders)
    run = trial.start_run(scenario, settings)
    run.apply_operation(Operation("link_up", links=[link for copy in copies for link in copy.border_links]))
    run.wait_until_settled()
    for copy in copies:
        copy.group = run.view.get_group(copy.chain[0], 1) or ""
        if run.view.list_groups(1).get(copy.group) != set(copy.chain):
            raise LabError(f"the chain {copy.chain} is not one group after the merge")
    return run, copies


def _migrate_cut_vertices(trial: Trial, run: Run, copies: list[_Copy]) -> None:
    """Measures that every cut vertex leaves an identity, which then never retires."""
    joiners = [node for copy in copies for node in copy.joiners]
    run.view.events.clear()
    run.apply_operation(Operation("start", joiners))
    run.wait_until(lambda: all(map(run.view.get_locator, joiners)), _TIMEOUT_S)
    run.advance_time(_OBSERVATION_S)
    retirements = run.view.list_events("identity_retired")
    staying_count = sum(
        copy.group in run.view.supported_groups[node]
        and not any(event["node"] == node and copy.group in event["detail"] for event in retirements)
        for copy in copies
        for node in copy.cut_vertices
    )
    trial.add_measurement("staying_identity_count", staying_count, f"= {len(joiners)}")


def run_bypass(trial: Trial, mover_count: int) -> None:
    """The bypass closes a ring, which can lose one identity. A second one is the first one's only bypass."""
    run, copies = _start_copies(trial, mover_count, has_end_to_end_flow=True)
    _migrate_cut_vertices(trial, run, copies)
    path_count = len(run.view.list_events("migration_path"))
    trial.add_measurement("migration_path_count", path_count, f">= {len(copies) * mover_count}")

    def count_correct_copies() -> int:
        return sum(len(run.view.list_supporters(copy.group)) == mover_count - 1 for copy in copies)

    run.apply_operation(Operation("link_up", links=[copy.bypass for copy in copies]))
    retirement_s = run.wait_until(lambda: count_correct_copies() == len(copies), _TIMEOUT_S)
    trial.add_measurement("bypass_to_retirement_s", retirement_s, "<= 10", needs_full_size=True)
    trial.add_measurement("lost_packet_count", trial.finish_run(run)["lost_packet_count"], "= 0")
    trial.add_measurement("copies_with_one_retirement", count_correct_copies(), f"= {len(copies)}")


def run_cut_bypass(trial: Trial) -> None:
    """No flow uses the bypass, so its silent cut is still undetected when the cut vertex migrates."""
    run, copies = _start_copies(trial, mover_count=1, has_end_to_end_flow=False)
    bypasses = [copy.bypass for copy in copies]
    run.apply_operation(Operation("link_up", links=bypasses))
    run.advance_time(_OBSERVATION_S)
    run.apply_operation(Operation("link_cut", links=bypasses))
    _migrate_cut_vertices(trial, run, copies)
    flows = trial.finish_run(run)["flows"]
    lost_count = sum(flow["lost_count"] + flow["outage_packet_count"] for flow in flows)
    trial.add_measurement("lost_packet_count", lost_count, "= 0")
