"""Campaign seeds that still fail, and the shrunk replays of former failures."""

import subprocess
from pathlib import Path

import pytest
from known_issues import expect_known_issue, mark_known_issue
from vento_lab import get_program_path

SIMULATOR = get_program_path("vento-sim")
REPLAY_PATHS = sorted(Path(__file__).parent.glob("replays/*.json"))


@mark_known_issue(
    "a stable address is out for over 12 s although its locator is routed", is_intermittent=True
)
def test_stable_address_recovers_in_time(tmp_path):
    command = [SIMULATOR, "campaign", "--seeds=8109931", "--shrink-count=0", "--output-directory", tmp_path]
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    assert result.returncode == 0 or "to the stable address" in result.stdout, result.stdout
    with expect_known_issue():
        assert result.returncode == 0, result.stdout


@pytest.mark.parametrize("path", REPLAY_PATHS, ids=lambda path: path.stem)
def test_replay_breaks_no_promise(path):
    assert subprocess.run([SIMULATOR, "run", path]).returncode == 0
