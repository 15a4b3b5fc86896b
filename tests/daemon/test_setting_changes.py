"""A setting has the same effect whether it arrives by a reload, by a restart or at the first start."""

import re
import time

import pytest
from daemon_network import wait_until, wait_until_settled
from edge_network import get_stable_address, run_script

DEFAULT_GATEWAY = 'announce = "default"\n'
LAN = 'lan-interface = "eth1"\n'
# Each pair is tested in both directions.
CONFIG_PAIRS = {
    "interfaces": ('interfaces = "mesh0"', 'interfaces = "mesh0, eth1"'),
    "links_and_name": ("", 'interface-rate = "mesh0=256"\ninterface-cost = "mesh0=99"\nhost-name = "roof"'),
    "announce_default": ("", DEFAULT_GATEWAY),
    "announce_prefix": (DEFAULT_GATEWAY, 'announce = "2001:db8:2::/64"'),
    "health_check": (DEFAULT_GATEWAY, DEFAULT_GATEWAY + 'health-check = "2001:db8:7::1"'),
    "no_masquerade": (DEFAULT_GATEWAY, DEFAULT_GATEWAY + "no-masquerade = true"),
    "accept_prefixes": ("", 'accept-prefixes = "2001:db8:8::/48"'),
    "accept_gateways": ("", 'accept-gateways = "fc00:1:2:3::1"'),
    "lan": ("", LAN),
    "other_lan": (LAN, 'lan-interface = "eth2"'),
    "lan_becomes_mesh": (LAN, 'interfaces = "mesh0, eth1"'),
    "expose": (LAN, LAN + 'expose = "::5"'),
    "no_stable_address": (LAN, "no-stable-address = true"),
    "gateway_without_tunnel": (DEFAULT_GATEWAY, DEFAULT_GATEWAY + "no-stable-address = true"),
}
STATE_COMMANDS = [
    "ip -brief link | cut -d' ' -f1",
    "ip -o address | awk '{print $2, $4}'",
    "ip route show table all",
    "ip -4 rule",
    "ip -6 rule",
    "ip addrlabel",
    "nft --stateless list ruleset",
    "cd /proc/sys/net",
    "grep . ipv[46]/conf/*/forwarding ipv6/conf/*/accept_ra ipv6/conf/*/disable_ipv6",
]
# These parts differ between routers with the same configuration.
VARIABLE_TEXT = re.compile(
    r"@if\d+|\bfc(?!00::)[0-9a-f]{2}:[0-9a-f:]+|(?<=fe80::7665)[0-9a-f:]+|(?<=fe80::)(?!7665)[0-9a-f:]+"
    r"|timeout \d\w+|expires \w+|(?<=\" \. )[0-9a-f:]{17}"
)
# A random group of another address can be fd76 too.
LOCATOR = re.compile(r"(?<![\w:])fd76:\w")
# They are installed when the first gateway appears, stay afterwards, and affect no packet.
TRAFFIC_COUNTERS = re.compile(
    r"\t(chain count_|counter \w+ {).*?\n\t}\n|\t\t[^\n]*jump count_\w+\n", re.DOTALL
)


def add_unused_interface(host, name):
    run_script(
        host, f"ip link add {name} up type veth peer {name}-peer", f"ip link set {name}-peer addrgenmode none"
    )
    run_script(host, f"sysctl net.ipv6.conf.{name}-peer.disable_ipv6=1", f"ip link set {name}-peer up")


def add_router(network, hub):
    router = network.add_host()
    router.run_command(f"ip link add mesh0 up type veth peer mesh-{router.name} netns {hub.namespace.path}")
    hub.run_command(f"ip link set mesh-{router.name} up")
    for name in ("eth1", "eth2", "wan"):
        add_unused_interface(router, name)
    run_script(
        router,
        "ip address add 2001:db8:2::2/64 dev wan nodad",
        "ip address add 203.0.113.2/24 dev wan",
        "ip -6 route add default via 2001:db8:2::1",
        "ip route add default via 203.0.113.1",
    )
    return router


def complete_config(text):
    return text if "interfaces" in text else f'interfaces = "mesh0"\n{text}'


def start_router(router, text):
    router.config_path.write_text(complete_config(text))
    router.start_daemon()


def read_state(router):
    text = router.run_command(["sh", "-c", "\n".join(STATE_COMMANDS)], check=False).stdout
    text = TRAFFIC_COUNTERS.sub("", text)
    lines = [VARIABLE_TEXT.sub("", line) for line in text.splitlines() if not LOCATOR.search(line)]
    status = router.get_report("status")
    for key in ("name", "announcements", "ipv4_announcement", "stable_address_error", "edge_firewall_error"):
        lines.append(f"{key} {status[key]}")
    for interface in router.get_report("interfaces"):
        lines.append(str([interface[key] for key in ("name", "state", "rate_kbit", "cost")]))
    return sorted(lines)


def list_differences(routers, reference):
    expected_lines = set(read_state(reference))
    differences = []
    for method, router in routers.items():
        lines = set(read_state(router))
        differences += [f"{method} has: {line}" for line in lines - expected_lines]
        differences += [f"{method} lacks: {line}" for line in expected_lines - lines]
    return differences


@pytest.mark.parametrize("name", CONFIG_PAIRS)
def test_state_depends_only_on_the_configuration(network, name):
    hub = network.add_host()
    add_unused_interface(hub, "site")
    hub.run_command("ip address add 2001:db8:9::1/48 dev site nodad")
    hub.start_daemon("--announce=2001:db8:9::/48")
    for first, second in (CONFIG_PAIRS[name], reversed(CONFIG_PAIRS[name])):
        routers = {method: add_router(network, hub) for method in ("reload", "restart", "restart_and_reload")}
        first_reference, second_reference = add_router(network, hub), add_router(network, hub)
        start_router(second_reference, second)
        for router in (first_reference, *routers.values()):
            start_router(router, first)
        for router in (first_reference, second_reference, *routers.values()):
            wait_until_settled([hub, router])
        for method, text in (("restart", second), ("restart_and_reload", first)):
            routers[method].stop_daemon()
            start_router(routers[method], text)
        for method in ("reload", "restart_and_reload"):
            assert routers[method].reload_daemon(complete_config(second)) is None
        deadline = time.monotonic() + 30
        while differences := list_differences(routers, second_reference):
            assert time.monotonic() < deadline, "\n".join(differences)
            time.sleep(0.5)
        # read_state observes the setting.
        wait_until(lambda: read_state(first_reference) != read_state(second_reference))


def test_relay_without_stable_address_forwards_tunnels_of_a_new_interface(network, pair):
    first, relay = pair
    relay.reload_daemon("no-stable-address = true")
    second = network.add_host()
    network.add_link(relay, second)
    second.start_daemon()
    wait_until(lambda: second.send_ping(get_stable_address(first)))


def test_saved_ingress_filter_loads_without_the_mesh_interfaces(network, pair):
    table = pair[0].run_command("nft list table inet vento").stdout
    assert "mesh-1" in table
    network.add_host().run_command("nft -f -", stdin_text=table)
