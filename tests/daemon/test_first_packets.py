"""Packets to a stable address without a route are delivered or rejected, also during reloads and restarts."""

import signal
import socket
import time

from daemon_network import wait_until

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
