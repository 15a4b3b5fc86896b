"""Simulates a ring of two level-1 groups in which one link becomes marginal."""

import json
import re
import subprocess

from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

RING_SIZE = 10
RELAY = RING_SIZE


def list_marginal_routes(tmp_path, node, seed):
    """Returns the kernel routes of `node` to its successor, 75 s after only a marginal link connects them."""
    successor = node + 1
    clean_links = [(other, (other + 1) % RING_SIZE) for other in range(RING_SIZE) if other != node]
    # The loss of a link is constant, so the marginal link replaces a clean path through RELAY.
    clean_links += [(node, RELAY), (RELAY, successor)]
    scenario = {
        "nodes": [{"id": other} for other in range(RING_SIZE + 1)],
        "links": [{"source": source, "target": target, "delay_ms": 1} for source, target in clean_links]
        + [{"source": node, "target": successor, "delay_ms": 1, "loss_percent": 60, "up": False}],
        "events": [
            {"at_s": 5, "op": "link_up", "links": [[node, successor]]},
            {"at_s": 25, "op": "power_off", "nodes": [RELAY]},
        ],
        "duration_s": 100,
        "simulator": {"seed": seed, "group_sizes": [8, 8, 8]},
    }
    scenario_path = tmp_path / "scenario.json"
    scenario_path.write_text(json.dumps(scenario))
    command = [get_program_path("vento-sim"), "run", scenario_path, "--dump", f"--only-nodes={node}"]
    dump = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return re.findall(rf"^  route \S+ via node {successor} cost \d+$", dump, re.MULTILINE)


@mark_known_issue("routes between the members of a group stay inside it, even over a marginal link")
def test_routes_avoid_a_marginal_link_inside_a_group(tmp_path):
    cases = [(node, seed) for node in range(0, RING_SIZE, 2) for seed in (1, 2, 3)]
    routes = [route for node, seed in cases for route in list_marginal_routes(tmp_path, node, seed)]
    with expect_known_issue():
        assert routes == []
