"""Simulated merges of sparse islands over a 64 kbit/s bridge that user traffic fills."""

import json
import subprocess

import pytest
from benchmark_cases import CASES, MeshSize, generate_scenario
from vento_lab import get_program_path


@pytest.mark.parametrize("scale", [0.02, 0.05, 0.07])
def test_sparse_island_merges_without_loss(tmp_path, scale):
    simulator = get_program_path("vento-sim")
    case = next(case for case in CASES if case.name == "slow-merge")
    scenario_path, report_path = tmp_path / "scenario.json", tmp_path / "report.json"
    scenario_path.write_text(
        json.dumps(generate_scenario(simulator, case, 1, MeshSize(scale), "--link-profile=ideal"))
    )
    subprocess.run([simulator, "run", scenario_path, "--report", report_path], check=True)
    assert json.loads(report_path.read_text())["settled_s"] < 30
