"""WPA2 access points with stations."""

import time

import pytest
from daemon_network import wait_until
from edge_network import get_stable_address
from radio_network import FULL_RATES_KBIT, RADIO, SLOW_RATE_COMMAND, SLOW_RATES_KBIT, EchoFlow, start_daemons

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


def test_main_interface_without_stations_does_not_delay_a_cold_start(network):
    access_point = network.add_access_point("wds_sta=1")
    hosts = [access_point, *(network.add_station(access_point, has_four_addresses=True) for _ in range(3))]
    for host in hosts:
        host.start_daemon()
    wait_until(lambda: all(host.get_report("status")["locators"] for host in hosts), 2)


def test_vlan_on_a_bridge_has_the_rate_of_the_radio_below(network):
    access_point = network.add_access_point("wds_sta=1", "bridge=br0", "wds_bridge=br0")
    station = network.add_station(access_point, has_four_addresses=True)
    access_point.run_command("ip link set br0 up")
    for host, parent in ((access_point, "br0"), (station, RADIO)):
        host.run_command(f"ip link add link {parent} name vlan7 up type vlan id 7")
        host.config_path.write_text('interfaces = ["vlan7"]')
    station.run_command(SLOW_RATE_COMMAND)
    start_daemons([access_point, station])
    wait_until(lambda: station.get_neighbor(access_point)["rate_kbit"] in SLOW_RATES_KBIT)
    wait_until(lambda: access_point.get_neighbor(station)["rate_kbit"] in FULL_RATES_KBIT)
