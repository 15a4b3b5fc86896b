"""802.11s and ad hoc cells."""

import os
import time
from functools import partial
from itertools import combinations, pairwise

import pytest
from daemon_network import wait_until
from edge_network import get_stable_address, run_script
from radio_network import (
    RADIO,
    SLOW_RATE_COMMAND,
    SLOW_RATES_KBIT,
    EchoFlow,
    join_ad_hoc_cell,
    join_encrypted_mesh,
    join_mesh,
    start_daemons,
    wait_for_one_network,
)

CABLE_COST_FLAGS = ("--interface-cost", "mesh-[0-9]=16")


@pytest.mark.long_radio
@pytest.mark.parametrize("join_cell", [join_mesh, join_encrypted_mesh, join_ad_hoc_cell])
def test_two_chains_merge_into_a_ring_that_survives_a_cut(network, join_cell):
    hosts = network.add_mesh_points(6, [(0, 1), (1, 2), (3, 4), (4, 5)], join_cell)
    start_daemons(hosts[:3])
    start_daemons(hosts[3:])
    flows = [EchoFlow(hosts[index], get_stable_address(hosts[index + 2])) for index in (0, 3)]
    time.sleep(10)
    network.connect_radios(hosts[2], hosts[3])
    wait_until(lambda: hosts[2].get_neighbor(hosts[3]), 3)
    wait_for_one_network(hosts)
    assert [flow.stop_and_measure_outage() for flow in flows] == [0, 0]

    network.connect_radios(hosts[5], hosts[0])
    wait_until(lambda: all(len(host.get_report("neighbors")) == 2 for host in hosts))
    flow = EchoFlow(hosts[0], get_stable_address(hosts[1]))
    time.sleep(5)
    network.connect_radios(hosts[0], hosts[1], False)
    time.sleep(1)
    assert 0 < flow.stop_and_measure_outage() < 1


def get_cost(host, peer):
    return host.get_neighbor(peer)["cost"]


def test_new_station_is_adjacent_at_once_and_its_rate_selects_the_route(network):
    hosts = network.add_mesh_points(4, [(0, 1), (2, 3)])
    _, first, second, relay = hosts
    network.add_link(first, relay)
    # The detour then costs 19, and the direct link 3 at first and 128 at the end.
    start_daemons(hosts, *CABLE_COST_FLAGS)
    # The hellos become 12 s apart.
    time.sleep(10)
    network.connect_radios(first, second)
    wait_until(lambda: first.count_mesh_links() == 2)
    wait_until(lambda: first.get_neighbor(second), 0.3)

    wait_until(lambda: first.get_route_device(second) == RADIO)
    first.run_command(SLOW_RATE_COMMAND)
    EchoFlow(first, second.get_locator())
    wait_until(lambda: first.get_route_device(second) == f"mesh-{relay.name}")


@pytest.mark.long_radio
def test_costs_ignore_contention_for_the_cpu(network):
    hosts = network.add_mesh_points(4, combinations(range(4), 2))
    loops = [hosts[0].start_process(["sh", "-c", "while :; do :; done"]) for _ in range(4)]
    for loop in loops:
        os.setpriority(os.PRIO_PROCESS, loop.pid, -5)
    start_daemons(hosts)
    for _ in range(10):
        costs = [neighbor["cost"] for host in hosts for neighbor in host.get_report("neighbors")]
        # The estimate of the rate control starts at 9 Mbit/s or more, and rises to 48 Mbit/s.
        assert 3 <= min(costs) <= max(costs) <= 15, costs
        time.sleep(0.5)


@pytest.mark.long_radio
def test_neighbor_behind_forwarding_mesh_points_has_the_cost_of_the_path(network):
    hosts = network.add_mesh_points(4, pairwise(range(4)), partial(join_mesh, parameters="mesh_fwding=1"))
    start_daemons(hosts)
    wait_until(lambda: len(hosts[0].get_report("neighbors")) == 3)
    EchoFlow(hosts[0], hosts[3].get_locator())
    wait_until(lambda: get_cost(hosts[0], hosts[3]) >= 2 * get_cost(hosts[0], hosts[1]), 60)
    (problem,) = hosts[0].list_doctor_problems()
    assert "mesh_fwding" in problem


@pytest.mark.long_radio
def test_interface_that_is_created_again_has_the_rate_of_its_radio(network):
    first, second = hosts = network.add_mesh_points(2, [(0, 1)])
    start_daemons(hosts)
    run_script(first, f"iw dev {RADIO} del", f"iw phy#0 interface add {RADIO} type mp")
    wait_until(lambda: first.get_neighbor(second) is None)
    join_mesh(first)
    first.run_command(SLOW_RATE_COMMAND)
    wait_until(lambda: (first.get_neighbor(second) or {}).get("rate_kbit") in SLOW_RATES_KBIT)
    wait_until(lambda: first.send_ping(second.get_locator()))


@pytest.mark.long_radio
def test_each_fade_of_a_point_to_point_link_is_detected_quickly(network):
    first, second = network.add_mesh_points(2, [(0, 1)])
    relay = network.add_host()
    for host in (first, second):
        network.add_link(host, relay)
    start_daemons([first, second, relay], *CABLE_COST_FLAGS)
    for _ in range(3):
        flow = EchoFlow(first, second.get_locator())
        time.sleep(8)
        network.connect_radios(first, second, False)
        time.sleep(1)
        assert 0 < flow.stop_and_measure_outage() < 0.3
        network.connect_radios(first, second)
