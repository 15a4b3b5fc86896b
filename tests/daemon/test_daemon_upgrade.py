"""The files and kernel state that released versions leave. Their node keys are for this test only."""

import json
import shutil
import time
from pathlib import Path

import pytest
from daemon_network import start_mesh, wait_until
from edge_network import SERVER
from edge_traffic import UdpFlow, Uplink, repeat_in_background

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


def add_advertised_uplink(gateway):
    uplink = Uplink(gateway, 1, [])
    gateway.run_command("ip route add default via fe80::1 dev wan1 proto ra")
    assert gateway.reload_daemon('announce = "::/0"') is None
    return uplink


def test_restart_does_not_open_an_uplink_that_awaits_its_advertisement(pair):
    gateway, client = pair
    add_advertised_uplink(gateway)
    wait_until(lambda: gateway.get_events("gateway"))
    gateway.stop_daemon()
    gateway.start_daemon()
    flow = UdpFlow(client, SERVER)
    with repeat_in_background(flow.query_source) as sources:
        time.sleep(3)
    assert not any(sources)
