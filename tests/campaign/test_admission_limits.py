"""Known issues of the routes between many small networks, in simulated meshes."""

import json
import re
import subprocess

from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

HUB = 0
LEAVES = range(1, 101)
# The hub would found a network if all its neighbors were alone. It joins that of this pair instead.
PAIR = (101, 102)
HUB_START_S = 5


def trace_star(directory, faults):
    """Returns the trace and report of a star whose hub starts after each leaf has founded a network."""
    scenario = {
        "nodes": [{"id": HUB, "up": False}] + [{"id": node} for node in (*LEAVES, *PAIR)],
        "links": [{"source": HUB, "target": node, "delay_ms": 3} for node in (*LEAVES, PAIR[0])]
        + [{"source": PAIR[0], "target": PAIR[1], "delay_ms": 3}],
        "events": [{"at_s": HUB_START_S, "op": "start", "nodes": [HUB]}, *faults],
        "flows": [{"source": leaf, "target": leaf + 1, "rate_pps": 5} for leaf in LEAVES[::4]],
        "duration_s": 30,
    }
    (directory / "scenario.json").write_text(json.dumps(scenario))
    command = [get_program_path("vento-sim"), "run", directory / "scenario.json", "--trace"]
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    assert result.returncode in (0, 1)
    return result.stdout


@mark_known_issue("over 40 small networks wait for their admission while a hold delays their merge")
def test_many_networks_are_routed_while_their_hub_is_held(tmp_path):
    trace = trace_star(tmp_path, [])
    assert " violated " not in trace
    group = re.search(rf"node {HUB} move_step commit: .* to group (\w+)", trace)[1]
    founder = int(re.search(rf"node (\d+) coordinator level 1 group {group}", trace)[1])
    assert founder in PAIR
    trace = trace_star(tmp_path, [{"at_s": HUB_START_S + 0.04, "op": "kill", "nodes": [founder]}])
    with expect_known_issue():
        assert [line for line in trace.splitlines() if "for over 12 s" in line] == []
