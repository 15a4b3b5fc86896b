"""The shrunk replays of former campaign failures."""

import subprocess
from pathlib import Path

import pytest
from vento_lab import get_program_path

SIMULATOR = get_program_path("vento-sim")
REPLAY_PATHS = sorted(Path(__file__).parent.glob("replays/*.json"))


@pytest.mark.parametrize("path", REPLAY_PATHS, ids=lambda path: path.stem)
def test_replay_breaks_no_promise(path):
    assert subprocess.run([SIMULATOR, "run", path]).returncode == 0
