"""Small versions of the cases of bench/run-acceptance. Targets for speed and large meshes do not apply."""

import json
import subprocess
from functools import partial

import pytest
from acceptance.aimed_fault_cases import ROLES, run_aimed_faults
from acceptance.catalog import CASES
from acceptance.split_cases import run_splits
from acceptance.trial import Measurement, Trial
from vento_lab import get_program_path

MESH_SIZE = 32

AIMED_CASES = {f"aimed-at-{role}": partial(run_aimed_faults, roles=[role]) for role in ROLES}
SIMULATED_CASES = {name: case for name, case in CASES.items() if name != "aimed-faults"} | AIMED_CASES
LAB_CASE_NAMES = """crowd-at-hubs nearly-full-scattered exhaustion mutual-bypass cut-bypass partition
    three-islands flapping-bridge power-loss restarts""".split()
LAB_CASES = {
    **{name: CASES[name] for name in LAB_CASE_NAMES},
    **AIMED_CASES,
    "splits-with-outside-path": partial(run_splits, cut="link_cut", outside_paths=(True,)),
    "isolating-splits": partial(run_splits, cut="link_down", outside_paths=(False,)),
}


def run_trial(case, runner, directory, link_profile="ideal"):
    trial = Trial(
        runner, seed=1, node_count=MESH_SIZE, directory=directory / "trial", is_quick=True, stable_s=31
    )
    trial.link_profile = link_profile
    with trial.resources:
        case(trial)
    return trial


def list_missed_targets(trial):
    return [item for item in trial.measurements if not (item.is_met() or item.needs_full_size)]


@pytest.mark.parametrize("name", LAB_CASES)
def test_case_with_real_daemons(name, tmp_path):
    trial = run_trial(LAB_CASES[name], "lab", tmp_path)
    report = json.loads((trial.directory / "report.json").read_text())
    assert report["promises"]["unique_addresses"]["held"], trial.violations
    assert not list_missed_targets(trial), (trial.violations, f"rtnl_wait_max_s {report['rtnl_wait_max_s']}")


@pytest.mark.parametrize("name", SIMULATED_CASES)
def test_simulated_case(name, tmp_path):
    trial = run_trial(SIMULATED_CASES[name], "sim", tmp_path)
    assert not list_missed_targets(trial), trial.violations


def test_replay_file_repeats_an_interactive_run(tmp_path):
    directory = run_trial(AIMED_CASES["aimed-at-mover"], "sim", tmp_path).directory
    command = [get_program_path("vento-sim"), "run", "replay.json", "--record=replayed.jsonl"]
    subprocess.run(command, cwd=directory, check=True)
    original, replayed = (
        [line for line in (directory / name).read_text().splitlines() if '"type":"address"' in line]
        for name in ("record.jsonl", "replayed.jsonl")
    )
    assert original and original == replayed


@pytest.mark.parametrize(
    "request_line, field",
    [
        ('{"duration_s": 1}', "duration_s"),
        ('{"duration_s": 5, "events": [{"at_s": 1, "op": "kill", "nodes": [0]}]}', "events[0].at_s"),
        ('{"duration_s": 5, "events": [{"at_s": 3, "op": "kill", "nodes": [9]}]}', "events[0].nodes"),
    ],
)
def test_interactive_run_rejects_a_bad_request(request_line, field, tmp_path):
    (tmp_path / "input.json").write_text('{"nodes": [{"id": 0}], "duration_s": 2}')
    command = [get_program_path("vento-sim"), "run", "input.json", "--interactive"]
    result = subprocess.run(command, cwd=tmp_path, input=request_line, capture_output=True, text=True)
    assert result.returncode == 2
    assert field in result.stderr


@pytest.mark.parametrize("value, is_met", [(10, True), (10.1, False), (float("inf"), False), (None, False)])
def test_a_timeout_or_a_missing_value_misses_its_target(value, is_met):
    assert Measurement("repair_s", value, "<= 10").is_met() == is_met
