"""Known issues of splits and their repair, in simulated meshes."""

import json
import subprocess
from collections import defaultdict
from ipaddress import ip_network
from pathlib import Path

import pytest
from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

SIMULATOR = get_program_path("vento-sim")
SAMPLE_INTERVAL_S = 0.5


def run_simulator(scenario_path, *options):
    result = subprocess.run([SIMULATOR, "run", scenario_path, *options], stdout=subprocess.PIPE, text=True)
    assert result.returncode in (0, 1)
    return result.stdout.splitlines()


def find_next_hop(routes, destination):
    matches = [prefix for prefix in routes if destination.subnet_of(prefix)]
    return routes[max(matches, key=lambda prefix: prefix.prefixlen)] if matches else None


class KernelModel:
    """The routes, locators and failed links that a trace has shown so far."""

    def __init__(self):
        self.tables, self.locators, self.failed_links = defaultdict(dict), defaultdict(set), set()

    def apply_operation(self, operation):
        for node in map(str, operation["nodes"] if operation["op"] == "power_off" else ()):
            self.tables[node].clear()
            self.locators[node].clear()
        links = {frozenset(map(str, link[:2])) for link in operation.get("links", ())}
        self.failed_links = (
            self.failed_links - links if operation["op"] == "link_up" else self.failed_links | links
        )

    def apply_line(self, words):
        if words[1] == "operation":
            self.apply_operation(json.loads(words[2]))
        elif words[3] == "locator" and words[5] == "removed":
            self.locators[words[2]].discard(ip_network(words[4]))
        elif words[3] == "locator":
            self.locators[words[2]].add(ip_network(words[4]))
        elif words[3] == "route" and words[5] == "removed":
            self.tables[words[2]].pop(ip_network(words[4]), None)
        elif words[3] == "route":
            self.tables[words[2]][ip_network(words[4])] = words[-1]

    def list_loops(self):
        """Returns the host routes whose next hop receives the packets and sends them back."""
        return {
            (node, prefix)
            for node, routes in self.tables.items()
            for prefix, next_hop in routes.items()
            if prefix.prefixlen == 128
            and prefix not in self.locators[node] | self.locators[next_hop]
            and frozenset((node, next_hop)) not in self.failed_links
            and find_next_hop(self.tables.get(next_hop, {}), prefix) == node
        }


def list_lasting_loops(trace_lines):
    """Returns the loops that are in two consecutive samples."""
    model, previous_loops, lasting_loops, sample_time_s = KernelModel(), set(), set(), 0
    for words in map(str.split, trace_lines):
        if words[1:2] not in (["node"], ["operation"]):
            continue
        while float(words[0]) > sample_time_s:
            loops = model.list_loops()
            lasting_loops |= loops & previous_loops
            previous_loops, sample_time_s = loops, sample_time_s + SAMPLE_INTERVAL_S
        model.apply_line(words)
    return lasting_loops


@mark_known_issue("a split outlasts 60 s if two daemons on its path never run at the same time")
def test_alternating_pauses_are_repaired_within_the_limit():
    for seed in range(1, 5):
        lines = run_simulator(Path(__file__).parent / "open/alternating-pauses.json", f"--seed={seed}")
        with expect_known_issue():
            assert [line for line in lines if "was not repaired within 60 s" in line] == []


def test_alternating_pauses_lose_no_traffic(tmp_path):
    scenario = json.loads((Path(__file__).parent / "open/alternating-pauses.json").read_text())
    scenario["flows"] = [{"source": 0, "target": 7}, {"source": 7, "target": 0}]
    (tmp_path / "scenario.json").write_text(json.dumps(scenario))
    for seed in range(1, 5):
        run_simulator(tmp_path / "scenario.json", f"--seed={seed}", "--report", tmp_path / "report.json")
        flows = json.loads((tmp_path / "report.json").read_text())["flows"]
        assert [flow["lost_count"] + flow["outage_packet_count"] for flow in flows] == [0, 0]


FULL_ADDRESS_SPACE = pytest.param(
    [8, 4, 1, 1, 1, 1], marks=mark_known_issue("a repair divides a group in a nearly full address space")
)


@pytest.mark.parametrize("group_sizes", [6 * [8], [8, 4, 4, 4, 4, 4], FULL_ADDRESS_SPACE])
def test_repair_renumbers_only_the_failed_part(tmp_path, group_sizes):
    scenario = {
        "nodes": [{"id": node} for node in range(18)],
        "links": [{"source": hub, "target": leaf, "delay_ms": 3} for leaf in range(2, 18) for hub in (0, 1)],
        "events": [{"at_s": 5, "op": "power_off", "nodes": [0]}],
        "duration_s": 60,
        "simulator": {"group_sizes": group_sizes},
    }
    (tmp_path / "scenario.json").write_text(json.dumps(scenario))
    for seed in range(1, 21):
        lines = run_simulator(tmp_path / "scenario.json", f"--seed={seed}", "--trace")
        fault_index = next(index for index, line in enumerate(lines) if "power_off" in line)
        requests = [line.split() for line in lines[fault_index:] if "move_step commit: level 0" in line]
        repaired_nodes = {words[2] for words in requests if words[-1] != "(division)"}
        with expect_known_issue():
            assert {words[2] for words in requests} == repaired_nodes


def test_routes_to_removed_locators_do_not_loop(tmp_path):
    options = "--nodes=100 --churn-rate=1000 --churn-duration-s=150 --duration-s=170".split()
    for seed in range(1, 4):
        path = tmp_path / f"scenario-{seed}.json"
        subprocess.run(
            [SIMULATOR, "generate", "radio-churn", f"--seed={seed}", *options, "--output", path], check=True
        )
        assert not list_lasting_loops(run_simulator(path, "--trace-routes"))


def test_simultaneous_restarts_cause_no_lasting_loop(tmp_path):
    scenario_path = Path(__file__).parent / "scenarios/identities-retire-together.json"
    for seed in range(1, 13):
        run_simulator(scenario_path, f"--seed={seed}", "--report", tmp_path / "report.json")
        loop_time_s = json.loads((tmp_path / "report.json").read_text())["max_loop_s"]
        assert loop_time_s < 1


def run_stars(tmp_path, leaves_by_hub, events, extra_links=(), **fields):
    """Returns the trace and the summary of a mesh of stars. `fields` override those of the scenario."""
    links = [{"source": hub, "target": leaf} for hub, leaves in leaves_by_hub.items() for leaf in leaves]
    nodes = [{"id": node} for node in range(len(links) + 1)]
    scenario = {"nodes": nodes, "links": [*links, *extra_links], "events": events, "duration_s": 90, **fields}
    (tmp_path / "scenario.json").write_text(json.dumps(scenario))
    lines = run_simulator(tmp_path / "scenario.json", "--trace")
    assert ["unique_addresses", "held"] in (line.split()[:2] for line in lines)
    return lines


SILENT_SECOND_SPLIT = pytest.param(
    "link_cut", marks=mark_known_issue("a loss expires before the next one is detected")
)


@pytest.mark.parametrize("fault", ["link_down", SILENT_SECOND_SPLIT])
def test_losses_within_20_s_add_up(tmp_path, fault):
    # The first split leaves 8 of 15 nodes, and the second 6. The pause keeps the other 7 at their locators.
    other_part = list(range(8, 15))
    events = [
        {"at_s": 5, "op": "link_down", "links": [[7, 8]]},
        {"at_s": 5, "op": "pause", "nodes": other_part},
        {"at_s": 21, "op": "resume", "nodes": other_part},
        {"at_s": 24, "op": fault, "links": [[0, 1], [0, 2]]},
    ]
    for seed in range(1, 7):
        lines = run_stars(
            tmp_path, {0: range(1, 8), 8: [7, *other_part[1:]]}, events, simulator={"seed": seed}
        )
        with expect_known_issue():
            assert ["renumbered_count", "15"] in map(str.split, lines), f"seed is {seed}"
        assert [line for line in lines if line.split()[1:2] == ["violated"]] == [], f"seed is {seed}"


@mark_known_issue("nodes that join just before a split are not counted", is_intermittent=True)
def test_new_nodes_behind_a_split_count_for_their_part(tmp_path):
    # The part of node 6 has 10 of 16 nodes, but only after 9 have started.
    stars = {0: range(1, 7), 6: range(7, 16)}
    nodes = [{"id": node, "up": node < 7} for node in range(16)]
    start = {"at_s": 5, "op": "start", "nodes": list(stars[6])}
    for seed in range(1, 21):
        fields = {"nodes": nodes, "simulator": {"seed": seed, "group_sizes": 6 * [4]}}
        trace = [line.split() for line in run_stars(tmp_path, stars, [start], **fields)]
        time_zero_s = next(float(words[0]) for words in trace if words[1:] == ["time_zero"])
        join_times_s = {words[2]: float(words[0]) for words in reversed(trace) if words[3:4] == ["locator"]}
        split = {
            "at_s": max(join_times_s.values()) - time_zero_s + 0.001,
            "op": "link_down",
            "links": [[0, 6]],
        }
        lines = run_stars(tmp_path, stars, [start, split], **fields)
        with expect_known_issue():
            assert [line for line in lines if "a smaller part kept the prefix" in line] == []


@mark_known_issue("a restarted node takes inherited exports for a membership")
def test_restart_of_a_node_with_exports_hides_no_split(tmp_path):
    for member in range(1, 13):
        neighbor = member % 12 + 1
        events = [
            {"at_s": 10, "op": "link_up", "links": [[member, neighbor]]},
            {"at_s": 15, "op": "link_down", "links": [[0, member]]},
            {"at_s": 18, "op": "kill", "nodes": [0, member, neighbor]},
            {"at_s": 18.1, "op": "start", "nodes": [0, member, neighbor]},
        ]
        bypass = {"source": member, "target": neighbor, "up": False}
        lines = run_stars(
            tmp_path, {0: range(1, 13)}, events, extra_links=[bypass], simulator={"group_sizes": 6 * [8]}
        )
        with expect_known_issue():
            assert [line for line in lines if "only a detour connects" in line] == []


def list_renumbered_nodes(tmp_path, downtime_s, uptime_s, duration_s):
    """Flaps the only link between nodes 0 to 7 and nodes 8 to 11 for duration_s, where the run ends."""
    period_s = downtime_s + uptime_s
    events = [
        {"at_s": 5 + index * period_s + offset_s, "op": operation, "links": [[0, 8]]}
        for index in range(int(duration_s / period_s))
        for offset_s, operation in ((0, "link_down"), (downtime_s, "link_up"))
    ]
    lines = run_stars(tmp_path, {0: range(1, 9), 8: range(9, 12)}, events, duration_s=5 + duration_s)
    trace = [line.split() for line in lines[[line.endswith("time_zero") for line in lines].index(True) :]]
    return {int(words[2]) for words in trace if words[3:4] == ["renumbered"]}


@pytest.mark.parametrize(
    "downtime_s", [8, pytest.param(3, marks=mark_known_issue("each return restarts the founding delay"))]
)
def test_flapping_link_does_not_postpone_a_repair(tmp_path, downtime_s):
    renumbered_nodes = list_renumbered_nodes(tmp_path, downtime_s, uptime_s=0.3, duration_s=60)
    with expect_known_issue():
        assert renumbered_nodes >= {8, 9, 10, 11}


def test_flapping_link_does_not_renumber_the_larger_part(tmp_path):
    assert list_renumbered_nodes(tmp_path, downtime_s=4, uptime_s=2, duration_s=120) == {8, 9, 10, 11}


def test_returned_nodes_that_divide_their_group_count_once(tmp_path):
    # The former slots of the 20 returning nodes are still leased, so 25 + 20 nodes fill the group.
    events = [
        {"at_s": at_s, "op": operation, "links": [[0, 25]]}
        for at_s, operation in ((5, "link_down"), (20.5, "link_up"), (23, "link_down"))
    ]
    for seed in range(1, 7):
        lines = run_stars(tmp_path, {0: range(1, 26), 25: range(26, 45)}, events, simulator={"seed": seed})
        assert [line for line in lines if "may be the smaller part" in line] == [], f"seed is {seed}"


SECOND_CUT_IN_THE_HOLD = pytest.param(
    5, marks=mark_known_issue("a majority with the nodes of a failed child is not verified again")
)


@pytest.mark.parametrize("interval_s", [0, SECOND_CUT_IN_THE_HOLD])
def test_smallest_part_renumbers_after_two_cuts(tmp_path, interval_s):
    # A chain of stars of 9, 7 and 6 nodes. The first two fill one group.
    stars = {0: range(1, 10), 9: range(10, 16), 16: range(17, 22)}
    links = [{"source": hub, "target": leaf} for hub, leaves in stars.items() for leaf in leaves]
    events = [
        {"at_s": 5, "op": "link_up", "links": [[9, 16]]},
        {"at_s": 25, "op": "link_down", "links": [[0, 9]]},
        {"at_s": 25 + interval_s, "op": "link_down", "links": [[9, 16]]},
    ]
    for seed in range(1, 9):
        fields = {
            "nodes": [{"id": node} for node in range(22)],
            "links": [*links, {"source": 9, "target": 16, "up": False}],
            "simulator": {"seed": seed, "group_sizes": [16, 32, 32, 32, 32, 32]},
        }
        lines = run_stars(tmp_path, stars, events, **fields)
        fault_index = next(index for index, line in enumerate(lines) if "link_down" in line)
        with expect_known_issue():
            assert any(" node 21 renumbered " in line for line in lines[fault_index:]), f"seed is {seed}"


@mark_known_issue(
    "a new root counts nodes that return into a sibling both as lost and as present", is_intermittent=True
)
def test_third_outage_of_a_bridge_keeps_the_larger_network(tmp_path):
    events = [
        {"at_s": at_s, "op": "link_up" if index % 2 else "link_down", "links": [[0, 8]]}
        for index, at_s in enumerate((5, 21, 23, 37, 38))
    ]
    for seed in range(1, 7):
        simulator = {"seed": seed, "group_sizes": [16, 32, 32, 32, 32, 32]}
        lines = run_stars(tmp_path, {0: range(1, 9), 8: range(9, 12)}, events, simulator=simulator)
        with expect_known_issue():
            assert [line for line in lines if "may be the smaller part" in line] == [], f"seed is {seed}"
