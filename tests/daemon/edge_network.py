"""The networks around a mesh: home uplinks and LANs."""

import sys
from pathlib import Path

from daemon_network import wait_until

PEER_COMMAND = [sys.executable, "-S", Path(__file__).with_name("transport_peer.py")]
SERVER = "2001:db8:9::1"
IPV4_SERVER = "198.51.100.1"
UPLINK_ADDRESS = "2001:db8:2::2"
IPV4_UPLINK_ADDRESS = "203.0.113.2"
ON_LINK_HOST = "2001:db8:2::1"
PRIVATE_HOST = "fd12::1"


def run_script(host, *commands):
    host.run_command(["sh", "-ec", "\n".join(commands)])


def start_server(host):
    path = host.directory / "sources"
    with path.open("w") as output:
        host.start_process([*PEER_COMMAND, "serve"], stdout=output)
    wait_until(path.read_text)


def list_sources(host):
    """Returns the source address of each datagram and connection that the server on `host` has received."""
    return (host.directory / "sources").read_text().split()[1:]


def send_datagram(host, address, timeout_s=0.5, source="", size=1):
    """Returns the source address that the server saw, or "" without a reply."""
    command = [*PEER_COMMAND, "udp", address, str(timeout_s), source, str(size)]
    return host.run_command(command, check=False).stdout.strip()


def transfer_bytes(host, address, size=1, timeout_s=0.5):
    return (
        host.run_command([*PEER_COMMAND, "tcp", address, str(size), str(timeout_s)], check=False).returncode
        == 0
    )


def add_home_uplink(network, router, route="default"):
    """Returns a host that stands for the home's router and the Internet. It has no route to the mesh."""
    upstream = network.add_host()
    network.add_link(router, upstream, "wan")
    upstream_device, router_device = f"wan-{router.name}", f"wan-{upstream.name}"
    run_script(
        upstream,
        "ip link set lo up",
        *(f"ip address add {address} dev lo" for address in (SERVER, IPV4_SERVER, PRIVATE_HOST, "10.0.0.1")),
        *(
            f"ip address add {address}/64 dev {upstream_device} nodad"
            for address in (ON_LINK_HOST, "fe80::1")
        ),
        f"ip address add 203.0.113.1/24 dev {upstream_device}",
    )
    run_script(
        router,
        f"ip address add {UPLINK_ADDRESS}/64 dev {router_device} nodad",
        f"ip address add fe80::2/64 dev {router_device} nodad",
        f"ip -6 route add {route} via fe80::1 dev {router_device}",
        f"ip address add {IPV4_UPLINK_ADDRESS}/24 dev {router_device}",
        f"ip route add default via 203.0.113.1 dev {router_device}",
    )
    start_server(upstream)
    return upstream


def add_lan(network, router):
    """Returns a host behind `router`, and the setting that makes it a LAN host."""
    host = network.add_host()
    for end in (host, router):
        end.run_command("sysctl net.ipv6.conf.default.accept_dad=0")
    network.add_link(router, host, "lan")
    host.run_command(f"ip token set ::5 dev lan-{router.name}")
    router.run_command(f"ip address add 192.168.1.1/24 dev lan-{host.name}")
    run_script(
        host, f"ip address add 192.168.1.5/24 dev lan-{router.name}", "ip route add default via 192.168.1.1"
    )
    return host, f'lan-interface = "lan-{host.name}"\n'


def get_stable_address(router):
    return router.get_report("status")["stable_address"]


def get_lan_address(router):
    return get_stable_address(router).removesuffix(":1") + ":5"


def get_announcement_states(router):
    return [announcement["state"] for announcement in router.get_report("status")["announcements"]]
