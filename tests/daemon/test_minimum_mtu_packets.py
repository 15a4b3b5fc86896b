"""Packets of 1,280 bytes to a stable address arrive although the path MTU to its locator is unknown."""

import select
import signal
import socket

import pytest
from daemon_network import start_mesh, wait_until
from edge_traffic import open_socket
from test_daemon_mtu import get_stable_address, set_link_mtu

PAYLOAD_SIZE = 1232
PAYLOADS = [bytes([index]) * PAYLOAD_SIZE for index in range(20)]


def start_chain(network, mtu):
    """Returns three hosts, whose second link has `mtu`."""
    hosts = network.add_chain(3)
    set_link_mtu(*hosts[1:], mtu)
    start_mesh(hosts)
    return hosts


def check_burst_delivery(source, target):
    """Sends PAYLOADS while the daemon of `source` is paused, so that no reaction precedes the last one."""
    address = get_stable_address(target)
    sender, receiver = open_socket(source, address), open_socket(target, address)
    receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 200_000)
    receiver.bind(("::", 0))
    source.daemon.send_signal(signal.SIGSTOP)
    try:
        for payload in PAYLOADS:
            sender.sendto(payload, (address, receiver.getsockname()[1]))
    finally:
        source.daemon.send_signal(signal.SIGCONT)
    received = []
    while len(received) < len(PAYLOADS) and select.select([receiver], [], [], 10)[0]:
        received.append(receiver.recv(2 * PAYLOAD_SIZE))
    assert len(received) == len(PAYLOADS)
    assert sorted(received) == PAYLOADS


@pytest.mark.parametrize("mtu", [1280, 1500])
def test_buffered_packets_of_the_minimum_mtu_are_delivered(network, mtu):
    first, relay, last = start_chain(network, mtu)
    # The reply shows that the record of `last` is published.
    address = get_stable_address(last)
    wait_until(lambda: relay.send_ping(address))
    check_burst_delivery(first, last)


def test_packets_of_the_minimum_mtu_are_delivered_after_a_move(network):
    large_island = network.add_chain(5)
    start_mesh(large_island)
    first, _, last = hosts = start_chain(network, 1280)
    address, previous_locators = get_stable_address(last), {host.get_locator() for host in hosts}
    wait_until(lambda: first.send_ping(f"-M do -s {PAYLOAD_SIZE} {address}"))
    network.add_link(first, large_island[0])
    wait_until(lambda: previous_locators.isdisjoint(host.get_locator() for host in hosts), 60)
    wait_until(lambda: f" dst {last.get_locator()} " in first.run_command("ip -6 route show").stdout)
    wait_until(lambda: first.send_ping(address))
    check_burst_delivery(first, last)
