"""WPA2 access points with stations."""

import time

import pytest
from daemon_network import wait_until
from edge_network import get_stable_address
from radio_network import EchoFlow, start_daemons

pytestmark = pytest.mark.long_radio


@pytest.mark.parametrize("setting", ["ap_isolate=0", "ap_isolate=1", "wds_sta=1"])
def test_station_fails_over_to_a_cable(network, setting):
    access_point = network.add_access_point(setting)
    first, second = (network.add_station(access_point, setting == "wds_sta=1") for _ in range(2))
    start_daemons([first, second, access_point])
    assert len(first.get_report("neighbors")) == (2 if setting == "ap_isolate=0" else 1)
    assert first.send_ping(second.get_locator())
    assert access_point.list_doctor_problems() == first.list_doctor_problems() == []

    network.add_link(first, second)
    wait_until(lambda: f"mesh-{second.name}" in {item["interface"] for item in first.get_report("neighbors")})
    flow = EchoFlow(first, get_stable_address(access_point))
    time.sleep(5)
    network.connect_radios(first, access_point, False)
    time.sleep(1)
    assert 0 < flow.stop_and_measure_outage() < 1
