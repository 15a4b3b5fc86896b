"""802.11s."""

import time

import pytest
from daemon_network import wait_until
from edge_network import get_stable_address
from radio_network import EchoFlow, start_daemons, wait_for_one_network


@pytest.mark.long_radio
def test_two_chains_merge_into_a_ring_that_survives_a_cut(network):
    hosts = network.add_mesh_points(6, [(0, 1), (1, 2), (3, 4), (4, 5)])
    start_daemons(hosts[:3])
    start_daemons(hosts[3:])
    flows = [EchoFlow(hosts[index], get_stable_address(hosts[index + 2])) for index in (0, 3)]
    network.connect_radios(hosts[2], hosts[3])
    wait_for_one_network(hosts)
    assert [flow.stop_and_measure_outage() for flow in flows] == [0, 0]

    network.connect_radios(hosts[5], hosts[0])
    wait_until(lambda: all(len(host.get_report("neighbors")) == 2 for host in hosts))
    flow = EchoFlow(hosts[0], get_stable_address(hosts[1]))
    time.sleep(5)
    network.connect_radios(hosts[0], hosts[1], False)
    time.sleep(1)
    assert 0 < flow.stop_and_measure_outage() < 1
