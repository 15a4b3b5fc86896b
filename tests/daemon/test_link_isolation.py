"""A fault or a flood on one interface does not affect the other interfaces."""

import re
import signal
import socket
import time
from contextlib import closing

import pytest
from daemon_network import LINK_PORT, start_mesh, wait_until
from vento_lab.background import BackgroundLoop

IPV6_FREEBIND = 78


def add_vxlan_link(network, first, second):
    """The outer packets stay in two further hosts, so ventod needs no echo request to admit a peer."""
    underlays = network.add_chain(2)
    for index, (host, other) in enumerate([(first, second), (second, first)]):
        underlay = underlays[index]
        underlay.run_command(f"ip address add 10.0.0.{1 + index}/24 dev mesh-{underlays[1 - index].name}")
        underlay.run_command(
            f"ip link add mesh-{other.name} netns {host.namespace.path} "
            f"type vxlan id 1 remote 10.0.0.{2 - index} dstport 4789"
        )
        host.run_command(f"ip link set mesh-{other.name} up")


def test_unauthenticated_sources_do_not_block_a_tunnel_peer(network):
    router, peer, outsider = (network.add_host() for _ in range(3))
    add_vxlan_link(network, router, peer)
    add_vxlan_link(network, router, outsider)
    start_mesh([router])
    with outsider.namespace.enter():
        sender = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
        destination = ("ff02::7665:6e74", LINK_PORT, 0, socket.if_nametoindex("mesh-0"))
    with sender:
        sender.setsockopt(socket.IPPROTO_IPV6, IPV6_FREEBIND, 1)
        for source_count in range(1, 4201):
            source = socket.inet_pton(socket.AF_INET6, f"fe80::1:{source_count:x}")
            sender.sendmsg(
                [b"x"], [(socket.IPPROTO_IPV6, socket.IPV6_PKTINFO, source + bytes(4))], 0, destination
            )
            time.sleep(0.0005)
    wait_until(lambda: router.get_counter("malformed_packets") >= 4096)
    peer.start_daemon()
    wait_until(lambda: router.get_report("neighbors"), 10)


def read_receive_drop_count(host):
    return int(re.search(r"Udp6RcvbufErrors\s+(\d+)", host.run_command("cat /proc/net/snmp6").stdout)[1])


def test_layer_2_loop_does_not_starve_the_other_interfaces_of_a_slow_router(network):
    left, router, right = network.add_chain(3)
    station = network.add_host()
    switch = network.add_segment([router, station])
    start_mesh([left, router, right, station])
    switch.run_command("ip link add loop0 master segment type veth peer name loop1")
    switch.run_command("ip link set loop1 master segment")
    for name in ("loop0", "loop1"):
        switch.run_command(f"tc qdisc add dev {name} root tbf rate 30mbit burst 3000 limit 200000")
        switch.run_command(f"ip link set {name} up")
    # These packets stay in the loop. The hellos of the daemons may be seconds away.
    with station.namespace.enter(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as sender:
        index = socket.if_nametoindex(f"mesh1-{switch.name}")
        for _ in range(200):
            sender.sendto(bytes(40), ("ff02::7665:6e74", LINK_PORT, 0, index))
    wait_until(lambda: any("is flooded" in warning for warning in router.get_events("warning")), 10)
    time.sleep(1)
    drop_count = read_receive_drop_count(router)

    def pause_router():
        router.daemon.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        router.daemon.send_signal(signal.SIGCONT)

    with closing(BackgroundLoop(pause_router, 0.005)) as loop:
        result = left.run_command(f"ping -nq -c 100 -i 0.05 {right.get_locator()}")
        loop.check_health()
    assert " 100 received" in result.stdout
    assert read_receive_drop_count(router) == drop_count
    assert not left.get_events("neighbor_lost") and not right.get_events("neighbor_lost")
    switch.run_command("ip link delete loop0")
    wait_until(lambda: left.send_ping(station.get_locator()))


def stop_transmit_queue(host, interface):
    # Queued ICMPv6 replies would be charged to kernel sockets that all network namespaces share.
    host.add_firewall_rule("output", f'oifname "{interface}" icmpv6 type != echo-request drop')
    host.run_command(f"tc qdisc add dev {interface} root handle 1: tbf rate 8bit burst 1600 limit 100000000")
    host.run_command(f"tc qdisc add dev {interface} parent 1:1 pfifo limit 20000")


def get_queue_length(host, interface):
    return int(
        re.search(r"backlog \S+ (\d+)p", host.run_command(f"tc -s qdisc show dev {interface}").stdout)[1]
    )


def test_stopped_transmit_queue_does_not_block_other_interfaces(network):
    first, router, second = hosts = network.add_chain(3)
    # Each of its interfaces is one more neighbor, to which the router sends challenges after the fault.
    station = network.add_host()
    switch = network.add_segment([router] + [station] * 100)
    for index in range(1, 101):
        switch.run_command(f"bridge link set dev mesh{index}-{station.name} isolated on")
    start_mesh([*hosts, station])
    wait_until(lambda: len(router.get_report("neighbors")) == 102)
    radio = f"mesh0-{switch.name}"
    stop_transmit_queue(router, radio)
    # The send buffer holds about 5,100 packets.
    wait_until(lambda: get_queue_length(router, radio) > 7000, 60)
    assert not first.get_events("neighbor_lost") + second.get_events("neighbor_lost")
    wait_until(lambda: first.send_ping(second.get_locator()))


def test_stopped_transmit_queue_does_not_block_other_fragmented_flows(network):
    first, router, second = hosts = network.add_chain(3)
    for host, peer in [(first, router), (router, first), (router, second), (second, router)]:
        host.run_command(f"ip link set mesh-{peer.name} mtu 1280")
    start_mesh(hosts)
    first_address, second_address = (host.get_report("status")["stable_address"] for host in (first, second))
    for address in (first_address, second_address):
        wait_until(lambda: router.send_ping(f"-s 1232 {address}"))
    with router.namespace.enter():
        sender = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    stop_transmit_queue(router, "mesh-0")
    with sender:
        for _ in range(500):
            sender.sendto(bytes(1232), (first_address, 9))
            time.sleep(0.001)
    wait_until(lambda: router.send_ping(f"-s 1232 {second_address}"), 10)


@pytest.mark.parametrize("action, expected_check", [("drop", "firewall"), ("prohibit", "interfaces")])
def test_doctor_names_the_cause_of_a_send_error(network, action, expected_check):
    host, _ = network.add_chain(2)
    start_mesh([host])
    if action == "drop":
        host.add_firewall_rule("output", f"udp dport {LINK_PORT} drop")
    else:
        host.run_command("ip -6 rule add priority 2 table local")
        host.run_command("ip -6 rule add priority 1 fwmark 0x76 prohibit")
        host.run_command("ip -6 rule delete priority 0")
    assert [row["check"] for row in host.get_report("doctor") if row["result"] == "failed"] == [
        expected_check
    ]
