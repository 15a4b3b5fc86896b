"""A simulated marginal link that is the only path between two networks."""

import json
import subprocess

from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

SIMULATOR = get_program_path("vento-sim")


def count_withdrawals(trace, node):
    """Counts the networks whose route node removes and later installs again."""
    removed_prefixes, restored_prefixes = set(), set()
    for words in map(str.split, trace.splitlines()):
        if words[1:4] != ["node", str(node), "route"] or not words[4].endswith("/80"):
            continue
        if words[5] == "removed":
            removed_prefixes.add(words[4])
        elif words[4] in removed_prefixes:
            restored_prefixes.add(words[4])
    return len(restored_prefixes)


@mark_known_issue("a starting node puts the only link to another network on standby", is_intermittent=True)
def test_route_across_a_marginal_link_between_starting_nodes_is_not_withdrawn(tmp_path):
    links = [{"source": node, "target": node + 1, "delay_ms": 3} for node in range(5)]
    links[3]["loss_percent"] = 70
    scenario = {
        "nodes": [{"id": node, "up": node not in (3, 4)} for node in range(6)],
        "links": links,
        "events": [{"at_s": 5, "op": "start", "nodes": [3, 4]}],
        "duration_s": 20,
    }
    path = tmp_path / "scenario.json"
    path.write_text(json.dumps(scenario))
    withdrawal_counts = []
    for seed in range(1, 31):
        command = [SIMULATOR, "run", path, f"--seed={seed}", "--trace-routes"]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode in (0, 1)
        withdrawal_counts.append(count_withdrawals(result.stdout, node=2))
    with expect_known_issue():
        assert sum(withdrawal_counts) == 0
