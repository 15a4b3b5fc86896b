"""Lookups while both ends change their network, in a simulated mesh."""

import subprocess
from pathlib import Path

from vento_lab import get_program_path


def test_lookup_crosses_lossy_links_during_merges():
    scenario_path = Path(__file__).parent / "open/move-restarts-91000421.json"
    for seed in range(1, 65):
        command = [get_program_path("vento-sim"), "run", scenario_path, f"--seed={seed}"]
        result = subprocess.run(command, stdout=subprocess.PIPE, text=True)
        assert result.returncode in (0, 1)
        assert "the flow from node 32 to the stable address" not in result.stdout
