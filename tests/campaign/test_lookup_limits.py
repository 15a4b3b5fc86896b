"""Lookups and confirmations of stable addresses across marginal links, in simulated meshes."""

import json
import subprocess

import pytest
from vento_lab import get_program_path


# The longer run spans several lifetimes of the cache entry, so its route depends on confirmations.
@pytest.mark.parametrize("duration_s", [60, 600])
def test_lookup_crosses_three_marginal_links(tmp_path, duration_s):
    scenario = {
        "nodes": [{"id": node} for node in range(4)],
        "links": [
            {"source": node, "target": node + 1, "delay_ms": 3, "loss_percent": 75} for node in range(3)
        ],
        "flows": [{"source": 0, "target": 3, "rate_pps": 5}],
        "duration_s": duration_s,
    }
    (tmp_path / "scenario.json").write_text(json.dumps(scenario))
    for seed in range(1, 13):
        command = [get_program_path("vento-sim"), "run", tmp_path / "scenario.json", f"--seed={seed}"]
        result = subprocess.run(command, stdout=subprocess.PIPE, text=True)
        assert result.returncode in (0, 1)
        assert "to the stable address of node 3 has lost every packet" not in result.stdout
