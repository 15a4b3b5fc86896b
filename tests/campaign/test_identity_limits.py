"""Known issues of connectivity identities, in simulated meshes."""

import json
import subprocess

from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path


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
        with expect_known_issue():
            assert "has a redundant identity" not in result.stdout
