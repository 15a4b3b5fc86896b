"""Known issues of simulated meshes in which a hub or a coordinator fails, or all daemons restart."""

import json
import re
import subprocess
from collections import Counter
from itertools import combinations

from known_issues import expect_known_issue, mark_known_issue
from test_clone_limits import run_scenario
from vento_lab import get_program_path

SIMULATOR = get_program_path("vento-sim")
LARGER_SIZE, SMALLER_SIZE = 40, 20
# The time of a merge that has to elect a coordinator, without a timeout or a hold.
MAX_MERGE_TIME_S = 6


def generate_merge():
    arguments = f"merge --island-sizes={LARGER_SIZE},{SMALLER_SIZE} --duration-s=35 --flow-count=0"
    return json.loads(subprocess.check_output([SIMULATOR, "generate", *arguments.split()]))


@mark_known_issue("a new level has one voter, and its failure ends the larger network", is_intermittent=True)
def test_larger_network_keeps_its_locators_if_the_founder_of_a_new_level_is_killed(tmp_path):
    scenario = generate_merge()
    report = run_scenario(tmp_path, scenario, 1)
    assert report["renumbered_count"] == SMALLER_SIZE
    command = [SIMULATOR, "run", tmp_path / "scenario.json", "--trace"]
    trace = subprocess.check_output(command, stderr=subprocess.STDOUT, text=True)
    time_s, founder = re.search(r"([\d.]+) node (\d+) coordinator level 2", trace).groups()
    kill_s = float(time_s) - report["time_zero_s"] + 0.001
    scenario["events"].append({"at_s": kill_s, "op": "kill", "nodes": [int(founder)]})
    report = run_scenario(tmp_path, scenario, 1)
    with expect_known_issue():
        assert report["renumbered_count"] <= SMALLER_SIZE


@mark_known_issue("a move waits for a paused hub", is_intermittent=True)
def test_merge_does_not_wait_for_a_paused_hub_of_the_moving_network(tmp_path):
    scenario = generate_merge()
    [merge] = scenario["events"]
    ends = (link[end] for link in scenario["links"] for end in ("source", "target"))
    degrees = Counter(node for node in ends if node >= LARGER_SIZE and node not in merge["links"][0])
    [(hub, _)] = degrees.most_common(1)
    scenario["events"].append({"at_s": merge["at_s"] + 0.2, "op": "pause", "nodes": [hub]})
    settled_s = run_scenario(tmp_path, scenario, 1)["main_settled_s"]
    with expect_known_issue():
        assert settled_s < MAX_MERGE_TIME_S


@mark_known_issue("a slow hub admits its returning leaves late", is_intermittent=True)
def test_flows_return_within_12_s_after_a_slow_hub(tmp_path):
    leaves = range(1, 71)
    scenario = {
        "nodes": [{"id": 0, "cpu_mips": 25}, *({"id": leaf} for leaf in leaves)],
        "links": [{"source": 0, "target": leaf, "delay_ms": 2, "rate_kbit": 20_000} for leaf in leaves],
        "flows": [{"source": leaf, "target": leaf + 35, "rate_pps": 5} for leaf in leaves[:20]],
        "events": [{"at_s": 2, "op": "power_off", "nodes": [0]}, {"at_s": 37, "op": "start", "nodes": [0]}],
        "duration_s": 65,
    }
    outage_s = run_scenario(tmp_path, scenario, 1)["stable_max_outage_s"]
    with expect_known_issue():
        assert outage_s <= 12


@mark_known_issue(
    "the leaves of a starved hub time out before they hear of its backlog", is_intermittent=True
)
def test_starved_hub_returns_without_renumbering_its_leaves(tmp_path):
    leaves = range(1, 61)
    scenario = {
        "nodes": [{"id": 0, "cpu_mips": 10}, *({"id": leaf} for leaf in leaves)],
        "links": [
            {"source": 0, "target": leaf, "delay_ms": 1 + leaf % 5, "rate_kbit": 10_000} for leaf in leaves
        ],
        "events": [{"at_s": 1, "op": "power_off", "nodes": [0]}, {"at_s": 11, "op": "start", "nodes": [0]}],
        "duration_s": 56,
        "simulator": {"unlimited_cold_start": True},
    }
    counts = [run_scenario(tmp_path, scenario, seed)["renumbered_count"] for seed in range(1, 13)]
    with expect_known_issue():
        assert max(counts) <= 1


@mark_known_issue("no daemon keeps the slot table")
def test_restart_of_all_daemons_renumbers_nobody(tmp_path):
    nodes = list(range(12))
    scenario = {
        "nodes": [{"id": node} for node in nodes],
        "links": [{"source": first, "target": second} for first, second in combinations(nodes, 2)],
        "events": [{"at_s": 8, "op": "stop", "nodes": nodes}, {"at_s": 10, "op": "start", "nodes": nodes}],
        "duration_s": 30,
    }
    renumbered_count = run_scenario(tmp_path, scenario, 1)["renumbered_count"]
    with expect_known_issue():
        assert renumbered_count == 0
