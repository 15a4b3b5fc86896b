"""Simulates a group that merges into a larger network shortly after the power loss of a member."""

import json
import subprocess

import pytest
from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

TOWN_HUB, VILLAGE_HUB, NODE_COUNT = 0, 8, 14
MAX_DRAIN_TIME_S = 3
DEAD_MEMBER = pytest.param(True, marks=mark_known_issue("a drain waits 20 s for a member that has died"))


@pytest.mark.parametrize("has_dead_member", [False, DEAD_MEMBER])
def test_old_locator_is_removed_after_the_drain(tmp_path, has_dead_member):
    leaves = set(range(NODE_COUNT)) - {TOWN_HUB, VILLAGE_HUB}
    power_loss = [{"at_s": 5, "op": "power_off", "nodes": [NODE_COUNT - 1]}] if has_dead_member else []
    scenario = {
        "nodes": [{"id": node} for node in range(NODE_COUNT)],
        "links": [{"source": TOWN_HUB, "target": VILLAGE_HUB, "up": False}]
        + [{"source": TOWN_HUB if leaf < VILLAGE_HUB else VILLAGE_HUB, "target": leaf} for leaf in leaves],
        "events": [*power_loss, {"at_s": 9, "op": "link_up", "links": [[TOWN_HUB, VILLAGE_HUB]]}],
        "simulator": {"group_sizes": 6 * [8]},
    }
    (tmp_path / "scenario.json").write_text(json.dumps(scenario))
    command = [get_program_path("vento-sim"), "run", tmp_path / "scenario.json", "--trace"]
    lines = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()
    merge_time_s = next(float(line.split()[0]) for line in lines if "link_up" in line)
    removal_time_s = max(
        float(line.split()[0])
        for line in lines
        if f"node {VILLAGE_HUB} locator" in line and "removed" in line
    )
    assert merge_time_s < removal_time_s < merge_time_s + 20 + MAX_DRAIN_TIME_S
    with expect_known_issue():
        assert removal_time_s < merge_time_s + MAX_DRAIN_TIME_S
