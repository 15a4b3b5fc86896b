"""One mesh of every kind of link.

    home ~~~~ relay      station ~ ~ access point ===== gateway ---- Internet
        ~    ~                            |                  ~~~ 802.11s      === WireGuard
        border ---------------------------+ VLAN             ~ ~ WPA2
"""

import time

from daemon_network import wait_until
from edge_network import SERVER, get_stable_address
from edge_traffic import UdpFlow, Uplink, start_announcing
from radio_network import EchoFlow, start_daemons, wait_for_one_network


def test_merge_gateway_and_failover(network):
    home, relay, border = town = network.add_mesh_points(3, [(0, 1), (1, 2), (0, 2)])
    access_point = network.add_access_point()
    station, gateway = network.add_station(access_point), network.add_host()
    network.add_wireguard_link(access_point, gateway)
    village = [station, access_point, gateway]
    start_daemons(town)
    start_daemons(village)

    flows = [EchoFlow(home, get_stable_address(border)), EchoFlow(station, get_stable_address(gateway))]
    network.add_vlans(border, access_point, [10])
    wait_for_one_network(town + village)
    assert [flow.stop_and_measure_outage() for flow in flows] == [0, 0]

    uplink = Uplink(gateway, 1)
    start_announcing(gateway)
    uplink.wait_for_flows([UdpFlow(home, SERVER)])

    flow = EchoFlow(home, SERVER)
    wait_until(lambda: home.get_neighbor(border)["is_busy"] and border.get_neighbor(home)["is_busy"])
    network.connect_radios(home, border, False)
    time.sleep(1)
    assert 0 < flow.stop_and_measure_outage() < 1
    assert relay.list_doctor_problems() == []
