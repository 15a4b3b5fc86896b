"""Known issues of connectivity identities, in simulated meshes."""

import json
import subprocess

import pytest
from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path


def list_violated_promises(summary):
    """Returns the promises that the summary of a run reports as violated."""
    rows = [line.split() for line in summary.splitlines()]
    assert ["unique_addresses", "held"] in (row[:2] for row in rows)
    return [row[0] for row in rows if row[1:2] == ["violated"] and row[0] != "end_conditions"]


@mark_known_issue("an identity stays if its only bypass is a marginal link on standby")
def test_identity_retires_in_favor_of_a_standby_link(tmp_path):
    clean_links = [(0, 1), (0, 2), (1, 3), (3, 4), (5, 6), (6, 7), (7, 8)]
    marginal_links = [(2, 7), (0, 6), (0, 8)]
    start_times_s = {1: 5, 5: 15, 2: 25}
    scenario = {
        "nodes": [{"id": node, "up": node not in start_times_s} for node in range(9)],
        "links": [
            {"source": source, "target": target, "delay_ms": 3, "loss_percent": loss_percent}
            for links, loss_percent in ((clean_links, 0), (marginal_links, 78))
            for source, target in links
        ],
        "events": [
            {"at_s": time_s, "op": "start", "nodes": [node]} for node, time_s in start_times_s.items()
        ],
        "duration_s": 200,
        "simulator": {"group_sizes": [5, 8, 8, 8, 8, 8]},
    }
    (tmp_path / "scenario.json").write_text(json.dumps(scenario))
    for seed in range(1, 13):
        command = [get_program_path("vento-sim"), "run", tmp_path / "scenario.json", f"--seed={seed}"]
        result = subprocess.run(command, stdout=subprocess.PIPE, text=True)
        assert result.returncode in (0, 1)
        assert not list_violated_promises(result.stdout)
        with expect_known_issue():
            assert "has a redundant identity" not in result.stdout


def build_hub_scenario(second_link_up_s):
    """Node 0 is the identity on the clean path 1 - 0 - 2. The marginal link 2 - 3 can bypass it via 9 - 1."""
    clean_links = [(0, 1), (0, 2), (1, 3), (2, 4), (0, 5), (0, 6), (0, 7), (0, 8), (3, 10), (3, 11), (3, 12)]
    # Node 8 divides the group. The others make node 3 the centroid of the new one.
    start_times_s = {8: 25, 9: 30, 10: 31, 11: 32, 12: 33}
    links = [{"source": source, "target": target} for source, target in clean_links] + [
        {"source": 3, "target": 9, "up": False},
        {"source": 1, "target": 9, "loss_percent": 70},
        {"source": 2, "target": 3, "loss_percent": 70, "up": False},
    ]
    events = [{"at_s": time_s, "op": "start", "nodes": [node]} for node, time_s in start_times_s.items()] + [
        # The restart moves the coordinator to node 3.
        {"at_s": 50, "op": "stop", "nodes": [1]},
        {"at_s": 50, "op": "start", "nodes": [1]},
        # The loss of a link is constant, so the active marginal link 1 - 9 replaces the clean link 1 - 3.
        {"at_s": 80, "op": "link_up", "links": [[3, 9]]},
        {"at_s": 80.3, "op": "link_down", "links": [[1, 3]]},
        {"at_s": second_link_up_s, "op": "link_up", "links": [[2, 3]]},
    ]
    return {
        "nodes": [{"id": node, "up": node not in start_times_s} for node in range(13)],
        "links": [{**link, "delay_ms": 1} for link in links],
        "events": events,
        "duration_s": 180,
        "simulator": {"group_sizes": [8, 8, 8]},
    }


@pytest.mark.parametrize(
    ("second_link_up_s", "seed_count"),
    [
        pytest.param(5, 4, id="standby_link"),
        pytest.param(
            120, 40, id="new_link", marks=mark_known_issue("a new marginal link is active at first")
        ),
    ],
)
def test_identity_on_the_only_clean_path_stays(tmp_path, second_link_up_s, seed_count):
    path = tmp_path / "scenario.json"
    path.write_text(json.dumps(build_hub_scenario(second_link_up_s)))
    for seed in range(1, seed_count + 1):
        command = [get_program_path("vento-sim"), "run", path, f"--seed={seed}", "--only-nodes=0"]
        result = subprocess.run([*command, "--dump-at=80", "--dump"], stdout=subprocess.PIPE, text=True)
        assert result.returncode in (0, 1)
        assert not list_violated_promises(result.stdout)
        _, initial_dump, final_dump = result.stdout.split("state at t=")
        assert "identity level 1" in initial_dump
        with expect_known_issue():
            assert "identity level 1" in final_dump
