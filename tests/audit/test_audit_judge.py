"""The judge passes a correct record, and reports each error that is planted in it."""

import random

import pytest
from audit_judge import judge_record
from audit_radio import PROBE_MARKER, Direction
from audit_streams import ChunkVerifier, build_chunk

# A chain 0-1-2-3-4. Node 3 is in group 2, and its identity connects the other nodes, which are in group 1.
GROUPS = [1, 1, 1, 2, 1]
PLAN = {"links": [(0, 1), (1, 2), (2, 3), (3, 4)], "lease_s": 300}
RING_PLAN = PLAN | {"links": [*PLAN["links"], (0, 2)]}


def format_address(group, position, network=1):
    return f"fd76{network:016x}{group:010x}{position:02x}"


def make_entry(time, entry_type, **fields):
    return [{"t": time, "type": entry_type, **fields}]


def make_operation(time, name, **operands):
    return make_entry(
        time, "operation", op=name, at_s=time, duration_s=0, **{"exit_statuses": [], **operands}
    )


def set_route(time, node, address, peer, present=True):
    return make_entry(time, "route", node=node, prefix=address, metric=1, peer=peer, present=present)


def add_locator(time, node, group, position=None, group_id=None, network=1, lifetime_s=300):
    address = format_address(group, node if position is None else position, network)
    entries = make_entry(time, "groups", node=node, address=address, group_ids=[group_id or group])
    entries += make_entry(
        time, "locator", node=node, address=address, present=True, preferred=True, lifetime_s=lifetime_s
    )
    for other in set(range(len(GROUPS))) - {node}:
        entries += set_route(time, other, address, other + 1 if other < node else other - 1)
    return entries


def remove_locator(time, node):
    return make_entry(time, "locator", node=node, address=format_address(GROUPS[node], node), present=False)


def move_nodes(time, nodes, group, **options):
    entries = [add_locator(time, node, group, **options) + remove_locator(time, node) for node in nodes]
    return sum(entries, [])


def send_round(time, kind, servers=(1,)):
    entries = make_entry(time, "sent", number=time, kind=kind, source=0, target=1)
    for server in servers:
        entries += make_entry(time, "request", number=time, node=server)
        entries += make_entry(time, "reply", number=time, node=0)
    return entries


def send_flow(lost_count, time=10):
    return sum(
        (send_round(time + index / 1000, "flow", [1] * (index >= lost_count)) for index in range(1000)), []
    )


def restart_node(node, state):
    restart = make_operation(11, "restart", nodes=[node], state=state, clone_origin=1)
    return make_operation(10, "power_off", nodes=[node]) + remove_locator(10, node) + restart


def pause_node(time, node):
    return make_operation(time, "pause", nodes=[node]) + make_operation(time + 0.5, "resume", nodes=[node])


def set_stable_address(time, node, address):
    return make_entry(time, "stable_address", node=node, address=address)


def deliver_to_clone(time, kind="stable", state="cloned", address="fc01"):
    """Node 4 restarts at 11 s with state and address, and receives a request that is sent to node 1."""
    entries = set_stable_address(1, 1, "fc01") + restart_node(4, state) + add_locator(11, 4, 1)
    entries += set_stable_address(11, 4, address) + send_round(time, kind, [])
    return entries + make_entry(time + 1, "request", number=time, node=4)


def restart_daemon(duration_s, node=0):
    restart = make_operation(10 + duration_s, "restart", nodes=[node], state="intact")
    return make_operation(10, "kill", nodes=[node]) + restart


def replace_locator(time, node=0):
    return move_nodes(time, [node], 1, position=9)


def transfer_data(time, error=None):
    return make_entry(time, "stream", source=0, target=1, error=error)


def interrupt_flow(name, kind, duration_s):
    """The link of the flow fails at 40 s, while the mesh stays connected through RING_PLAN's extra link."""
    entries = send_round(39, kind) + make_operation(40, name, links=[(0, 1)])
    return entries + send_round(40.1, kind, []) + send_round(40.1 + duration_s, kind, [])


def set_source_prefix(entries, prefix):
    return [entry | {"source_prefix": prefix} for entry in entries]


def judge_entries(planted_entries, plan=PLAN):
    entries = make_operation(0, "start", nodes=range(len(GROUPS)))
    entries += make_entry(1, "identities", node=3, identities=[[1]])
    for node, group in enumerate(GROUPS):
        entries += add_locator(1, node, group)
    entries = sorted(entries + send_round(2, "sample") + planted_entries, key=lambda entry: entry["t"])
    report = judge_record(plan, entries + make_entry(entries[-1]["t"] + 121, "end"))
    return {finding["rule"]: finding["status"] for finding in report["findings"]}


ISOLATE_NODE_0 = make_operation(10, "link_down", links=[(0, 1)])
ROUTING_LOOP = set_route(40, 1, format_address(1, 2), 0) + set_route(40.3, 1, format_address(1, 2), 2)
GROUP_PREFIX = format_address(1, 0)[:-2]
REMOVE_ROUTE_FROM_1_TO_2 = set_route(40, 1, format_address(1, 2), 2, present=False)
DUPLICATE = add_locator(10, 0, 1, position=1)
TCP_OUTAGE = transfer_data(9) + ISOLATE_NODE_0 + send_round(19, "stable", [])
TCP_OUTAGE += make_operation(20, "link_up", links=[(0, 1)])
CORRECT_RECORDS = {
    "idle": [],
    "aggregated_route": set_route(39, 1, GROUP_PREFIX, 2) + REMOVE_ROUTE_FROM_1_TO_2,
    "smaller_part_renumbers_in_59_s": ISOLATE_NODE_0 + move_nodes(69, [0], 3),
    "smaller_part_moves_with_its_group": ISOLATE_NODE_0
    + move_nodes(20, [1, 2, 4], 2)
    + move_nodes(30, [0], 3, group_id=1)
    + make_entry(31, "identities", node=3, identities=[]),
    "loss_below_limit": move_nodes(10, [3], 3) + send_flow(9),
    "outage": make_operation(9, "link_cut", links=[(0, 1)]) + send_flow(1000) + move_nodes(30, [0], 3),
    "identity_returns_after_pause": make_operation(10, "pause", nodes=[3])
    + make_operation(15, "resume", nodes=[3]),
    "restart": restart_node(0, "empty") + add_locator(12, 0, 1, position=9),
    "lookup_finds_a_later_clone": deliver_to_clone(10.5) + set_stable_address(20, 4, "fc04"),
    "reclaim": restart_daemon(1) + send_flow(0) + add_locator(100, 0, 1) + add_locator(170, 0, 1),
    "new_locator_after_a_split": restart_daemon(20, node=1) + replace_locator(31, node=1),
    "new_locator_after_another_fault": restart_daemon(1)
    + make_operation(12, "kill", nodes=[4])
    + make_entry(13, "identities", node=3, identities=[])
    + replace_locator(13),
    "link_local_source": remove_locator(9, 0)
    + set_source_prefix(send_round(10, "flow"), "fe80")
    + add_locator(11, 0, 1),
    "tcp_backoff": TCP_OUTAGE + send_round(38, "stable"),
    "tcp_reset_after_power_loss": transfer_data(9)
    + restart_node(0, "intact")
    + add_locator(12, 0, 1, position=9)
    + transfer_data(13, "reset"),
    "source_addresses": set_source_prefix(send_round(10, "flow"), "fd76")
    + set_source_prefix(send_round(11, "stable"), "fc01"),
}
DETOUR_FAULTS = {
    "none": [],
    "detour_pauses": pause_node(43, 3),
    "detour_paused_as_a_former_member": pause_node(3, 3),
    "smaller_part_pauses": pause_node(50, 0),
    "smaller_part_regains_its_locator": remove_locator(50, 0) + add_locator(50.5, 0, 1),
}
PLANTED_ERRORS = [
    ("unique_addresses.overlap", DUPLICATE + remove_locator(10.000001, 1)),
    ("unique_addresses.overlap", make_operation(5, "pause", nodes=[1]) + DUPLICATE),
    ("unique_addresses.overlap", ISOLATE_NODE_0 + add_locator(20, 0, 2, group_id=7)),
    ("unique_addresses.overlap", DUPLICATE[:1] + remove_locator(11, 1) + add_locator(12, 0, 1, position=1)),
    ("unique_addresses.delivery", send_round(10, "flow", servers=[1, 2])),
    ("unique_addresses.delivery", deliver_to_clone(9)),
    ("unique_addresses.delivery", deliver_to_clone(10.5) + set_stable_address(11.2, 4, "fc04")),
    ("unique_addresses.delivery", deliver_to_clone(12, kind="flow")),
    ("unique_addresses.delivery", deliver_to_clone(12, state="empty")),
    ("unique_addresses.delivery", deliver_to_clone(12, address="fc04")),
    ("unique_addresses.delivery", deliver_to_clone(21) + set_stable_address(20, 4, "fc04")),
    ("group_connectivity.voluntary_split", make_entry(10, "identities", node=3, identities=[])),
    ("group_connectivity.split_repair", ISOLATE_NODE_0 + move_nodes(71, [0], 3)),
    (
        "group_connectivity.split_repair",
        ISOLATE_NODE_0
        + make_operation(60, "link_down", links=[(3, 4)])
        + move_nodes(65, [4], 4)
        + move_nodes(80, [0], 3),
    ),
    (
        "group_connectivity.route_change",
        set_route(40, 1, format_address(1, 2), None) + set_route(40.00001, 1, format_address(1, 2), 2),
    ),
    (
        "group_connectivity.route_change",
        set_route(20, 0, format_address(1, 2), None)
        + set_route(39, 1, GROUP_PREFIX, 0)
        + REMOVE_ROUTE_FROM_1_TO_2,
    ),
    ("group_connectivity.route_loop", set_route(39, 1, GROUP_PREFIX, 0) + REMOVE_ROUTE_FROM_1_TO_2),
    ("group_connectivity.smaller_part", ISOLATE_NODE_0 + move_nodes(20, [1, 2, 4], 2)),
    ("traffic_continuity.migration_loss", move_nodes(10, [3], 3) + send_flow(10)),
    (
        "traffic_continuity.migration_loss",
        move_nodes(10, [3], 3)
        + send_flow(10)
        + send_round(15, "flow")
        + add_locator(20, 3, 4)
        + send_flow(0, time=20),
    ),
    ("traffic_continuity.idle_loss", send_flow(10)),
    ("traffic_continuity.mover", add_locator(9, 1, 1, position=9) + send_round(10, "mover", [])),
    (
        "traffic_continuity.mover",
        make_operation(5, "kill", nodes=[4]) + add_locator(9, 1, 1, position=9) + send_round(10, "mover", []),
    ),
    ("route_convergence.walks", ROUTING_LOOP),
    ("route_convergence.walks", set_route(20, 4, format_address(1, 0), None)),
    ("route_convergence.addressed", remove_locator(20, 0)),
    ("route_convergence.packets", send_round(40, "sample", [])),
    ("restart_safety.overlap", restart_node(0, "cloned") + add_locator(12, 0, 1, position=1)),
    ("restart_safety.corrupt", restart_node(0, "corrupt")),
    ("restart_safety.reclaim", restart_daemon(3) + replace_locator(14)),
    ("restart_safety.reclaim", restart_daemon(3, node=1) + replace_locator(14, node=1)),
    ("restart_safety.lossless", restart_daemon(3, node=2) + send_flow(1, time=12)),
    ("restart_safety.reclaim", restart_daemon(20) + replace_locator(31)),
    ("restart_safety.reclaim", pause_node(10, 1) + replace_locator(11, node=1)),
    ("restart_safety.reclaim", restart_daemon(1, node=1) + replace_locator(12, node=1)),
    ("restart_safety.renewal", restart_daemon(1) + add_locator(170, 0, 1)),
    ("restart_safety.renewal", restart_daemon(1, node=1) + add_locator(170, 1, 1)),
    ("restart_safety.lossless", restart_daemon(1, node=2) + send_flow(1, time=10.01)),
    ("restart_safety.lossless", restart_daemon(0.1) + send_flow(1, time=10.01)),
    ("restart_safety.lossless", pause_node(10, 0) + send_flow(1, time=10.01)),
    ("restart_safety.lossless", send_round(9, "stable") + restart_daemon(3) + send_round(14, "stable", [])),
    ("stable_address.tcp_reset", transfer_data(9) + replace_locator(10) + transfer_data(11, "reset")),
    ("stable_address.tcp_reset", transfer_data(9) + restart_daemon(20) + transfer_data(31, "reset")),
    ("stable_address.tcp_progress", transfer_data(9) + replace_locator(10) + send_round(20, "stable")),
    ("stable_address.tcp_progress", TCP_OUTAGE + send_round(40, "stable")),
    ("stable_address.tcp_integrity", [transfer_data(9)[0] | {"corrupt_count": 1}]),
    ("restart_safety.addressed", remove_locator(20, 0) + pause_node(40, 4) + add_locator(51, 0, 1)),
    ("stable_address.source", set_source_prefix(send_round(10, "flow"), "fc01")),
    ("stable_address.source", set_source_prefix(send_round(10, "stable"), "fd76")),
    ("stable_address.source", set_source_prefix(send_round(10, "flow"), "fe80")),
    ("end_conditions.one_network", move_nodes(10, [0], 3, network=2)),
    ("end_conditions.one_locator", add_locator(10, 0, 3)),
    ("end_conditions.needed_identity", make_entry(10, "identities", node=2, identities=[[2]])),
    ("lease.lifetime", add_locator(10, 0, 1, lifetime_s=301)),
    ("lease.expiry", make_operation(300, "pause", nodes=[0])),
    ("stable_address.reachable", send_round(70, "stable", [])),
    ("stable_address.loss", send_round(10, "stable") + send_round(11, "stable", [])),
    ("stable_address.clone", set_stable_address(1, 0, "fc01") + set_stable_address(1, 1, "fc01")),
    (
        "stable_address.follows_key",
        set_stable_address(1, 0, "fc01") + restart_node(0, "intact") + set_stable_address(12, 0, "fc02"),
    ),
    ("daemon.crash", make_entry(10, "crash", node=0, exit_status=-11)),
    ("daemon.shutdown", make_operation(10, "stop", nodes=[0], exit_statuses=[1])),
    ("daemon.logged_first", add_locator(10, 0, 3)[1:]),
]


@pytest.mark.parametrize("name", CORRECT_RECORDS)
def test_correct_record_has_no_finding(name):
    assert judge_entries(CORRECT_RECORDS[name]) == {}


@pytest.mark.parametrize("rule, entries", PLANTED_ERRORS)
def test_planted_error_is_a_violation(rule, entries):
    assert judge_entries(entries).get(rule) == "violated"


@pytest.mark.parametrize(
    "move_time, expected", [(99, {}), (101, {"group_connectivity.renumbering": "violated"})]
)
@pytest.mark.parametrize("fault_name", DETOUR_FAULTS)
def test_detour_does_not_replace_renumbering(move_time, expected, fault_name):
    """Node 3 leaves group 1 with node 4, and later connects node 0 to the rest of that group."""
    entries = move_nodes(5, [4], 2) + make_entry(5, "identities", node=3, identities=[])
    entries += make_operation(40, "link_down", links=[(0, 1)])
    entries += make_entry(42, "identities", node=3, identities=[[1]]) + DETOUR_FAULTS[fault_name]
    plan = PLAN | {"links": [*PLAN["links"], (0, 3)]}
    statuses = judge_entries(entries + move_nodes(move_time, [0], 2), plan)
    assert {rule: statuses[rule] for rule in statuses if rule.startswith("group_connectivity")} == expected


@pytest.mark.parametrize(
    "identities, split_time, is_detour",
    [([[1]], 40, False), ([[1]], 39.2, True), ([[3]], 40, True), ([], 40, True)],
)
def test_member_during_its_shutdown_returns_as_a_former_member(identities, split_time, is_detour):
    """Node 3 has identities after its SIGTERM, and connects node 0 to group 1 after its restart."""
    entries = move_nodes(5, [4], 2) + make_entry(5, "identities", node=3, identities=[])
    entries += make_operation(39, "stop", nodes=[3])
    entries += make_entry(39.5, "identities", node=3, identities=identities)
    entries += make_operation(split_time, "link_down", links=[(0, 1)])
    entries += make_operation(41, "restart", nodes=[3], state="intact")
    entries += make_entry(42, "identities", node=3, identities=[[1]])
    statuses = judge_entries(entries, PLAN | {"links": [*PLAN["links"], (0, 3)]})
    assert ("group_connectivity.renumbering" in statuses) == is_detour


@pytest.mark.parametrize("kind", ["flow", "stable"])
@pytest.mark.parametrize("name, limit_s", [("link_down", 3), ("link_cut", 12)])
def test_outage_limit_depends_on_the_fault(kind, name, limit_s):
    rule = f"traffic_continuity.{kind}_outage"
    assert rule not in judge_entries(interrupt_flow(name, kind, limit_s - 0.1), RING_PLAN)
    assert rule in judge_entries(interrupt_flow(name, kind, limit_s + 0.1), RING_PLAN)


def test_verifier_counts_changed_and_repeated_chunks():
    first, second, third = (build_chunk("stream", index) for index in range(3))
    verifier = ChunkVerifier("stream")
    assert verifier.count_corrupt_chunks(first + second[:9]) == 0
    assert verifier.count_corrupt_chunks(second[9:]) == 0
    assert verifier.count_corrupt_chunks(third[:-1] + bytes([third[-1] ^ 1]) + third) == 2


def test_radio_link_delays_every_frame_and_drops_no_probe():
    conditions = {"rate_kbit": 1000, "delay_ms": 5, "loss_percent": 100}
    direction = Direction((0, 1), None, conditions, random.Random(1))
    arrivals = [direction.schedule_frame(PROBE_MARKER.ljust(1250), 0) for _ in range(10)]
    assert arrivals == pytest.approx([0.015 + 0.01 * index for index in range(10)])
    assert direction.schedule_frame(bytes(100), 0) is None
    assert direction.schedule_frame(bytes(100), 1) is None
    assert direction.overflow_count == 1


def test_starvation_labels_a_timing_failure_but_not_a_duplicate():
    stalls = [entry for time in (10, 40) for entry in make_entry(time, "stall", cause="kernel", duration_s=2)]
    statuses = judge_entries(stalls + ROUTING_LOOP + DUPLICATE)
    assert statuses["route_convergence.walks"] == "starved"
    assert statuses["unique_addresses.overlap"] == "violated"
