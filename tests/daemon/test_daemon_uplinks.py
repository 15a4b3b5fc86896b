"""A gateway delivers through an ordinary home uplink, or does not announce it."""

import time
from pathlib import Path

import pytest
from daemon_network import wait_until
from edge_network import (
    SERVER,
    UPLINK_ADDRESS,
    add_home_uplink,
    add_lan,
    get_announcement_states,
    get_lan_address,
    get_stable_address,
    run_script,
    send_datagram,
    transfer_bytes,
)

SOURCE_SPECIFIC_ROUTE = "default from 2001:db8:2::/64"
CHECKED_GATEWAY = f'announce = "default"\nhealth-check = "{SERVER}"\n'


def wait_for_default_route(client):
    wait_until(lambda: client.query_ip("route show default"))


@pytest.mark.parametrize("route", ["default", SOURCE_SPECIFIC_ROUTE])
def test_uplink_without_a_return_route_delivers(network, chain, route):
    client, _, gateway = chain
    add_home_uplink(network, gateway, route)
    lan_host, lan_setting = add_lan(network, gateway)
    gateway.reload_daemon(CHECKED_GATEWAY + lan_setting)
    wait_for_default_route(client)
    assert send_datagram(client, SERVER, 5) == UPLINK_ADDRESS
    assert send_datagram(client, SERVER, 5, client.get_locator()) == UPLINK_ADDRESS
    wait_until(lambda: send_datagram(lan_host, SERVER) == UPLINK_ADDRESS)
    gateway.run_command("ip -6 route flush proto 120")
    wait_until(lambda: send_datagram(client, SERVER), 3)


def test_first_reply_passes_the_masquerading_of_another_table(network, chain):
    client, _, gateway = chain
    add_home_uplink(network, gateway)
    chain_text = 'type nat hook postrouting priority 100; oifname "wan*" masquerade;'
    gateway.run_command(["nft", f"table ip6 own {{ chain post {{ {chain_text} }}; }}"])
    gateway.reload_daemon('announce = "default"')
    wait_for_default_route(client)
    assert send_datagram(client, SERVER, 5) == UPLINK_ADDRESS


def test_source_specific_uplink_keeps_the_traffic_of_its_node(network, pair):
    router, gateway = pair
    add_home_uplink(network, gateway)
    run_script(
        gateway,
        "ip address del 2001:db8:2::2/64 dev wan-2",
        "ip address add 2001:db8:2::3/64 dev wan-2 nodad",
    )
    gateway.reload_daemon('announce = "default"')
    lan_host, lan_setting = add_lan(network, router)
    router.reload_daemon(lan_setting)
    wait_for_default_route(router)
    upstream = add_home_uplink(network, router, SOURCE_SPECIFIC_ROUTE)
    wait_until(lambda: send_datagram(router, SERVER) == UPLINK_ADDRESS, 5)
    wait_until(lambda: send_datagram(lan_host, SERVER) == "2001:db8:2::3")
    router.run_command(f"ip link delete wan-{upstream.name}")
    wait_until(lambda: send_datagram(router, SERVER) == "2001:db8:2::3")


def test_uplink_that_cannot_deliver_is_not_announced(network, pair):
    client, gateway = pair
    upstream = add_home_uplink(network, gateway)
    gateway.reload_daemon(CHECKED_GATEWAY + "no-masquerade = true")
    wait_until(lambda: send_datagram(gateway, SERVER))
    time.sleep(1)
    assert get_announcement_states(gateway) == ["no_reply"]
    assert "no health-check address answers" in gateway.run_ventoctl("doctor").stdout
    upstream.run_command(f"ip route add fc00::/7 via {UPLINK_ADDRESS}")
    wait_until(lambda: send_datagram(client, SERVER) == get_stable_address(client))

    gateway.reload_daemon('announce = "default"')
    gateway.run_command(f"ip address delete {UPLINK_ADDRESS}/64 dev wan-{upstream.name}")
    wait_until(lambda: get_announcement_states(gateway) == ["no_address"])
    wait_until(lambda: not client.query_ip("route show default"))


def test_transfer_from_a_server_that_ignores_packet_too_big(network, chain):
    router, _, gateway = chain
    upstream = add_home_uplink(network, gateway)
    upstream.run_command(f"ip route add fc00::/7 via {UPLINK_ADDRESS}")
    upstream.add_firewall_rule("input", "icmpv6 type packet-too-big drop")
    gateway.reload_daemon('announce = "default"')
    lan_host, lan_setting = add_lan(network, router)
    router.reload_daemon(lan_setting)
    wait_until(lambda: gateway.send_ping(get_lan_address(router)) and send_datagram(lan_host, SERVER))
    for client in (router, lan_host):
        assert transfer_bytes(client, SERVER, 1_000_000, 10)


def test_gateway_does_not_poll_a_large_routing_table(network, pair):
    client, gateway = pair
    upstream = add_home_uplink(network, gateway)
    gateway.reload_daemon(CHECKED_GATEWAY)
    routes = (
        f"route add 2a00:{index:x}::/32 via fe80::1 dev wan-{upstream.name}\n" for index in range(60_000)
    )
    gateway.run_command("ip -6 -batch -", stdin_text="".join(routes))
    wait_until(lambda: send_datagram(client, SERVER))

    def read_cpu_time_ns():
        return int(Path(f"/proc/{gateway.daemon.pid}/schedstat").read_text().split()[0])

    def measure_cpu_share():
        start_ns = read_cpu_time_ns()
        time.sleep(1)
        return (read_cpu_time_ns() - start_ns) / 1e9

    wait_until(lambda: measure_cpu_share() < 0.02, 10)
