import json
import subprocess

from vento_lab import get_program_path


def test_settings_of_a_piped_scenario_apply(tmp_path):
    scenario = {"nodes": [{"id": 0}], "duration_s": 1, "simulator": {"seed": 7}}
    command = [get_program_path("vento-sim"), "run", "/dev/stdin", "--report", tmp_path / "report.json"]
    subprocess.run(command, input=json.dumps(scenario), text=True, check=True)
    assert json.loads((tmp_path / "report.json").read_text())["seed"] == 7
