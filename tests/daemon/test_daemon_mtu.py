"""Transfers over links with a small MTU, and over links that pass less than their MTU."""

import subprocess
import sys

import pytest
from daemon_network import start_mesh

TRANSFER_SIZE = 2_000_000
SERVER = f"""
import socket
server = socket.create_server(("::", 0), family=socket.AF_INET6)
print(server.getsockname()[1], flush=True)
server.accept()[0].sendall(bytes({TRANSFER_SIZE}))
"""
CLIENT = """
import socket, sys
print(len(socket.create_connection(tuple(sys.argv[1:]), timeout=10).makefile("rb").read()))
"""


def get_stable_address(host):
    return host.get_report("status")["stable_address"]


def count_downloaded_bytes(client, server, address):
    port = server.start_process([sys.executable, "-c", SERVER], stdout=subprocess.PIPE).stdout.readline()
    return int(client.run_command([sys.executable, "-c", CLIENT, address, port.strip()]).stdout)


def disable_segmentation_offload(hosts):
    """A veth device or bridge passes an unsegmented packet whatever its MTU."""
    for host in hosts:
        for link in host.query_ip("link show type veth"):
            host.run_command(f"ip link set {link['ifname']} gso_max_segs 1")


def set_link_mtu(first, second, mtu):
    first.run_command(f"ip link set mesh-{second.name} mtu {mtu}")
    second.run_command(f"ip link set mesh-{first.name} mtu {mtu}")


@pytest.mark.parametrize("link_index, mtu", [(1, 1280), (0, 1335)])
def test_stable_addresses_work_over_a_link_with_a_small_mtu(network, link_index, mtu):
    first, _, _, last = hosts = network.add_chain(4)
    set_link_mtu(hosts[link_index], hosts[link_index + 1], mtu)
    disable_segmentation_offload(hosts)
    start_mesh(hosts)
    assert count_downloaded_bytes(first, last, get_stable_address(last)) == TRANSFER_SIZE
    assert count_downloaded_bytes(last, first, get_stable_address(first)) == TRANSFER_SIZE
    assert first.send_ping(f"-M do -s 1232 {get_stable_address(last)}")
    last.stop_daemon()
    last.start_daemon()
    assert count_downloaded_bytes(first, last, get_stable_address(last)) == TRANSFER_SIZE
