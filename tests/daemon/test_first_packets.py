"""Packets to a stable address without a route are delivered or rejected, also during reloads and restarts."""

import select
import signal
import socket
import time

import pytest
from daemon_network import wait_until
from edge_network import get_stable_address
from known_issues import expect_known_issue, mark_known_issue

ABSENT_ADDRESS = "fc00:1:2:3::1"
PORT = 7000


def open_udp_socket(host):
    with host.namespace.enter():
        return host.network.resources.enter_context(socket.socket(socket.AF_INET6, socket.SOCK_DGRAM))


def test_reloads_lose_no_first_packet(pair):
    router = pair[0]
    sender = open_udp_socket(router)
    for index in range(1000):
        if index % 100 == 0:
            router.daemon.send_signal(signal.SIGHUP)
        sender.sendto(b"", (ABSENT_ADDRESS, PORT))
        time.sleep(0.001)
    wait_until(lambda: router.get_counter("captured_packets") == 1000, 10)


@pytest.mark.parametrize(
    "signal_number",
    [
        signal.SIGTERM,
        pytest.param(signal.SIGKILL, marks=mark_known_issue("first packets are dropped after a crash")),
    ],
    ids=["stopped", "killed"],
)
def test_first_packets_during_a_restart_are_delivered(pair, signal_number):
    router, peer = pair
    sender, receiver = open_udp_socket(router), open_udp_socket(peer)
    destination = (get_stable_address(peer), PORT)
    receiver.bind(destination)
    router.stop_daemon(signal_number)
    for index in range(10):
        sender.sendto(bytes([index]), destination)
    router.start_daemon()
    with expect_known_issue():
        for index in range(10):
            assert select.select([receiver], [], [], 4)[0] and receiver.recv(1) == bytes([index])


def test_first_packet_is_rejected_while_the_daemon_stays_stopped(pair):
    pair[0].stop_daemon()
    assert (
        "Address unreachable" in pair[0].run_command(f"ping -c 1 -W 10 {ABSENT_ADDRESS}", check=False).stdout
    )


def test_time_in_the_kernel_counts_towards_the_age_of_a_first_packet(pair):
    router, peer = pair
    sender, receiver = open_udp_socket(router), open_udp_socket(peer)
    destination = (get_stable_address(peer), PORT)
    receiver.bind(destination)
    peer.add_firewall_rule("output", "udp dport 26902 drop")
    router.stop_daemon()
    sender.sendto(b"stale", destination)
    time.sleep(2)
    router.start_daemon()
    time.sleep(1.2)
    peer.run_command("nft delete table inet test")
    wait_until(lambda: router.send_ping(destination[0]))
    assert not select.select([receiver], [], [], 0)[0]


def test_scan_from_one_address_does_not_delay_the_lookup_of_another(pair):
    router, peer = pair
    scanner, sender, receiver = open_udp_socket(router), open_udp_socket(router), open_udp_socket(peer)
    scanner_address = get_stable_address(router) + "00"
    router.run_command(f"ip address add {scanner_address}/128 dev lo nodad")
    scanner.bind((scanner_address, 0))
    sender.bind((get_stable_address(router), 0))
    destination = (get_stable_address(peer), PORT)
    receiver.bind(destination)
    # The searches for these addresses would take 50 s.
    for index in range(2500):
        scanner.sendto(bytes(200), (f"fc00:0:1:{index:x}::1", PORT))
        if index % 50 == 49:
            wait_until(lambda: router.get_counter("captured_packets") > index, 10)
    sender.sendto(b"first", destination)
    assert select.select([receiver], [], [], 3)[0] and receiver.recv(5) == b"first"
    warnings = [line for line in router.run_ventoctl("doctor").stdout.splitlines() if "lookups" in line]
    assert warnings and all(f"mostly for {scanner_address}" in line for line in warnings)
