"""The files and kernel state that released versions leave. Their node keys are for this test only."""

import json
import shutil
import time
from pathlib import Path

import pytest
from daemon_network import start_mesh, wait_until
from edge_network import SERVER
from edge_traffic import (
    UdpFlow,
    Uplink,
    get_states,
    repeat_in_background,
    start_announcing,
)
from known_issues import expect_known_issue, mark_known_issue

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


def upgrade_gateway(gateway):
    """Restarts the daemon without the records of its announcements, which 0.2.0 does not write."""
    gateway.stop_daemon()
    gateway.run_command("ip -6 route flush table 123")
    gateway.start_daemon()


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


@mark_known_issue("0.2.0 does not record whether it announced a prefix")
def test_upgrade_keeps_a_fixed_prefix_until_its_first_health_check(pair):
    gateway, _ = pair
    prefix = "2001:db8:9::/48"
    Uplink(gateway, 1)
    start_announcing(gateway, f'announce = "{prefix}"\nhealth-check = "{SERVER}"')
    event_count = len(gateway.get_events("gateway"))
    upgrade_gateway(gateway)
    wait_until(lambda: set(get_states(gateway).values()) == {"announced"})
    with expect_known_issue():
        assert set(gateway.get_events("gateway")[event_count:]) == {f"{prefix} announced"}
