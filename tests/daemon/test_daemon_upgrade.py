"""State directories that released versions wrote. Their node keys are for this test only."""

import json
import shutil
from pathlib import Path

import pytest
from daemon_network import start_mesh, wait_until

RELEASES = sorted((Path(__file__).parent / "released_states").iterdir())


@pytest.mark.parametrize("release", RELEASES, ids=lambda path: path.name)
def test_released_state_keeps_the_node_id_and_stable_address(network, release):
    first, second = hosts = network.add_chain(2)
    shutil.copytree(release / "state", first.state_directory, dirs_exist_ok=True)
    start_mesh(hosts)
    expected = json.loads((release / "status.json").read_text())
    status = first.get_report("status")
    assert {key: status[key] for key in expected} == expected
    assert wait_until(lambda: second.send_ping(expected["stable_address"]))
