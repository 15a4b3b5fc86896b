"""Links that deliver the link layer's probes, but not all user packets."""

import re
import socket
import sys
import time

import pytest
from daemon_network import start_mesh, wait_until
from known_issues import expect_known_issue, mark_known_issue

FAULT_TIMEOUT_S = 12


def get_route(source, target):
    return source.run_command(f"ip -6 route get {target.get_locator()}", check=False).stdout


def list_problems(host, check):
    return [
        row["detail"] for row in host.get_report("doctor") if row["check"] == check and row["result"] != "ok"
    ]


def add_link_with_mtu(network, mtu):
    """Returns two hosts whose link silently drops larger packets."""
    hosts = network.add_chain(2)
    for host in hosts:
        host.add_firewall_rule("prerouting", f'iifname "mesh*" meta length > {mtu} drop')
    return hosts


@pytest.mark.parametrize(
    "match, check, expected_detail",
    [
        ("ip6 dscp != cs6", "peers", "delivers only packets with priority"),
        ("meta length > 1000", "mtu", "drops packets of 1280 bytes"),
    ],
    ids=["best_effort", "below_minimum_mtu"],
)
def test_routes_avoid_a_defective_link_until_it_recovers(network, match, check, expected_detail):
    source, _, target = hosts = network.add_chain(3)
    network.add_link(source, target)
    start_mesh(hosts, "--interface-rate=mesh*=100000")
    arguments = f"-s 1100 {target.get_locator()}"
    source.start_process(["ping", "-q", "-i", "0.05", *arguments.split()])
    wait_until(lambda: "dev mesh-2" in get_route(source, target))
    target.add_firewall_rule("prerouting", f"iifname mesh-0 {match} drop")
    wait_until(lambda: source.send_ping(arguments), FAULT_TIMEOUT_S)
    wait_until(lambda: any(expected_detail in detail for detail in list_problems(source, check)))
    target.run_command("nft delete table inet test")
    wait_until(lambda: "dev mesh-2" in get_route(source, target) and not list_problems(source, check))
    assert not source.get_events("neighbor_lost")


def test_filtered_echo_requests_are_no_defect(pair):
    first, second = pair
    first.start_process(["ping", "-q", "-i", "0.05", second.get_locator()])
    second.add_firewall_rule("input", "ip6 daddr fe80::/10 icmpv6 type echo-request drop")
    time.sleep(FAULT_TIMEOUT_S)
    [neighbor] = first.get_report("neighbors")
    assert not neighbor["drops_best_effort"] and not neighbor["is_below_minimum_mtu"]


def test_reduced_mtu_outlives_a_carrier_loss(network):
    first, second = hosts = add_link_with_mtu(network, 1300)
    start_mesh(hosts)
    wait_until(lambda: "mtu lock 1300" in get_route(first, second))
    # A new search cannot succeed.
    second.add_firewall_rule("input", "icmpv6 type echo-request drop")
    second.run_command("ip link set mesh-0 down")
    time.sleep(3)
    second.run_command("ip link set mesh-0 up")
    assert wait_until(lambda: first.get_report("neighbors"))[0]["reduced_mtu"] == 1300


def test_inherited_mtu_does_not_exceed_that_of_the_interface(network):
    first, second = hosts = add_link_with_mtu(network, 1400)
    start_mesh(hosts)
    wait_until(lambda: "mtu lock 1400" in get_route(first, second))
    first.stop_daemon()
    first.run_command("ip link set mesh-1 mtu 1280")
    first.start_daemon()
    wait_until(lambda: "mtu lock" not in first.run_command("ip -6 route show protocol 118").stdout, 3)


def test_mtu_search_stays_within_the_control_budget(network):
    rate_kbit, window_s = 128, 5
    first, _ = hosts = add_link_with_mtu(network, 1400)
    first.add_firewall_rule("postrouting", "oifname mesh-1 counter")
    start_mesh(hosts, f"--interface-rate=mesh*={rate_kbit}")
    # The times before and after each reading, and the bytes with Ethernet headers.
    samples = []
    while not samples or samples[-1][0] < samples[0][0] + 15:
        start_time = time.monotonic()
        counters = re.search(
            r"packets (\d+) bytes (\d+)", first.run_command("nft list table inet test").stdout
        )
        samples.append((start_time, time.monotonic(), 14 * int(counters[1]) + int(counters[2])))
        time.sleep(0.2)
    peak_byte_count = max(
        end_count - start_count
        for start_time, _, start_count in samples
        for _, end_time, end_count in samples
        if end_time - start_time <= window_s
    )
    assert peak_byte_count * 8 <= 0.2 * rate_kbit * 1000 * window_s
    assert wait_until(lambda: first.get_report("neighbors")[0]["reduced_mtu"]) <= 1400


def test_doctor_reports_a_small_ipv6_mtu_setting(pair):
    pair[0].run_command("sysctl net.ipv6.conf.mesh-1.mtu=1280")
    [problem] = list_problems(pair[0], "mtu")
    assert "MTU 1280 in net.ipv6.conf.mesh-1.mtu" in problem


def test_filter_for_large_echo_requests_is_no_defect(network):
    first, second = hosts = network.add_chain(2)
    second.add_firewall_rule("input", "icmpv6 type echo-request meta length > 1000 drop")
    start_mesh(hosts, "--interface-rate=mesh*=100000")
    assert "delivers 1280 bytes" in wait_until(lambda: first.get_events("link_mtu"))[0]


@pytest.mark.parametrize(
    "match, field",
    [("ip6 dscp != cs6", "drops_best_effort"), ("meta length > 1000", "is_below_minimum_mtu")],
    ids=["best_effort", "below_minimum_mtu"],
)
def test_restarted_daemon_learns_of_a_defect_from_its_neighbor(network, match, field):
    first, second = network.start_chain(2, "--interface-rate=mesh*=100000")
    first.start_process(["ping", "-q", "-i", "0.05", second.get_locator()])
    second.add_firewall_rule("prerouting", f"iifname mesh-0 {match} drop")
    wait_until(lambda: first.get_report("neighbors")[0][field])
    wait_until(lambda: second.get_report("neighbors")[0]["is_suspect"])
    # The restarted daemon cannot find the defect itself.
    first.add_firewall_rule("output", "icmpv6 type echo-request drop")
    first.stop_daemon()
    first.start_daemon()
    time.sleep(3)
    assert wait_until(lambda: first.get_report("neighbors"))[0]["is_suspect"]


def test_defect_of_any_neighbor_on_a_busy_segment_is_found_in_time(network):
    source, target, station = (network.add_host() for _ in range(3))
    # Each interface of the station is one more neighbor of the source.
    switch = network.add_segment([source, target] + [station] * 20)
    start_mesh([source, target, station], "--interface-rate=mesh*=100000")
    source.start_process(["ping", "-q", "-i", "0.05", station.get_locator()])
    source_address, target_address = (
        host.get_report("interfaces")[0]["address"] for host in (source, target)
    )
    match = f"iifname mesh1-{switch.name} ip6 saddr {source_address} ip6 dscp != cs6"
    # The fault follows a request, which is the worst case.
    target.add_firewall_rule("input", f"{match} icmpv6 type echo-request counter")
    wait_until(lambda: "packets 0 " not in target.run_command("nft list table inet test").stdout, 60)
    target.add_firewall_rule("prerouting", f"{match} drop")
    wait_until(
        lambda: [row["address"] for row in source.get_report("neighbors") if row["drops_best_effort"]]
        == [target_address],
        FAULT_TIMEOUT_S + 3,
    )


def test_stopped_queue_on_an_idle_segment_is_found_once_traffic_enters_it(network):
    source, target, *_ = hosts = [network.add_host() for _ in range(20)]
    network.add_segment(hosts)
    start_mesh(hosts, "--interface-rate=mesh*=100000")
    wait_until(lambda: not any(row["is_busy"] for row in source.get_report("neighbors")), 30)
    (interface,) = (row["name"] for row in source.get_report("interfaces"))
    # The fault follows a request, so the next is 15 s away.
    source.add_firewall_rule("output", "ip6 dscp cs0 ip6 length 8 icmpv6 type echo-request counter")
    wait_until(lambda: "packets 0 " not in source.run_command("nft list table inet test").stdout, 30)
    source.add_firewall_rule("postrouting", f"oifname {interface} ip6 dscp != cs6 drop")
    source.start_process(["ping", "-q", "-i", "0.2", target.get_locator()])
    wait_until(
        lambda: any(row["drops_best_effort"] for row in source.get_report("neighbors")), FAULT_TIMEOUT_S
    )


def start_slow_segment(network):
    """Returns a host with 30 neighbors on 256 kbit/s, and the host whose interfaces those are."""
    access_point, station = network.add_host(), network.add_host()
    switch = network.add_segment([access_point] + [station] * 30)
    for index in range(1, 31):
        switch.run_command(f"bridge link set dev mesh{index}-{station.name} isolated on")
    start_mesh([access_point, station])
    wait_until(lambda: len(access_point.get_report("neighbors")) == 30)
    assert access_point.reload_daemon('interface-rate = ["mesh*=256"]') is None
    wait_until(lambda: all(row["pacing_kbit"] <= 3 for row in access_point.get_report("neighbors")))
    return access_point, station


def test_silent_failure_on_a_slow_segment_ends_the_adjacency_in_time(network):
    access_point, station = start_slow_segment(network)
    station.add_firewall_rule("postrouting", 'oifname "mesh*" drop')
    wait_until(lambda: not access_point.get_report("neighbors"), FAULT_TIMEOUT_S)


def test_defect_on_a_slow_segment_is_found_in_time(network):
    access_point, station = start_slow_segment(network)
    station.add_firewall_rule("prerouting", 'iifname "mesh*" ip6 dscp != cs6 drop')
    wait_until(
        lambda: all(row["drops_best_effort"] for row in access_point.get_report("neighbors")),
        FAULT_TIMEOUT_S,
    )


def start_udp_flow(source, target, rate_kbit, frame_size=1250):
    """Sends frames of frame_size bytes, which target drops without a reply."""
    target.add_firewall_rule("input", "udp dport 9 drop")
    script = f"""
import itertools, socket, time
sender, start_time = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM), time.monotonic()
for index in itertools.count():
    time.sleep(max(0, start_time + index * {frame_size} / 125 / {rate_kbit} - time.monotonic()))
    sender.sendto(bytes({frame_size - 62}), ("{target.get_locator()}", 9))
"""
    source.start_process([sys.executable, "-c", script])


def test_defect_of_a_link_at_most_of_its_rate_is_found_in_time(network):
    first, second = network.start_chain(2, "--interface-rate=mesh*=10000")
    start_udp_flow(first, second, 9000)
    time.sleep(4)
    second.add_firewall_rule("prerouting", "iifname mesh-0 ip6 dscp != cs6 drop")
    wait_until(lambda: first.get_report("neighbors")[0]["is_suspect"], FAULT_TIMEOUT_S)


@pytest.mark.parametrize("rate_kbit", [512, 700])
def test_long_best_effort_queue_is_no_defect(network, rate_kbit):
    source, sender, receiver = hosts = network.add_chain(3)
    sender.run_command("tc qdisc add dev mesh-2 root handle 1: tbf rate 512kbit burst 4000 latency 1s")
    sender.run_command("tc qdisc add dev mesh-2 parent 1:1 pfifo_fast")
    start_mesh(hosts, f"--interface-rate=mesh-2={rate_kbit}", f"--interface-rate=mesh-1={rate_kbit}")
    receiver.add_firewall_rule("input", "udp dport 9 counter drop")
    # The burst takes 16 s.
    with source.namespace.enter(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as client:
        destination = (receiver.get_locator(), 9)
        for _ in range(800):
            client.sendto(bytes(1200), destination)
    wait_until(lambda: "packets 800 " in receiver.run_command("nft list table inet test").stdout)
    assert not sender.get_events("neighbor_suspected") + receiver.get_events("neighbor_suspected")


def test_one_end_of_an_idle_link_sends_the_requests(network):
    first, _ = hosts = network.add_chain(2)
    start_mesh(hosts)
    time.sleep(3)
    wait_until(lambda: not any(host.get_report("neighbors")[0]["is_busy"] for host in hosts))
    first.add_firewall_rule(
        "input", "ip6 dscp cs0 ip6 length 8 icmpv6 type { echo-request, echo-reply } counter"
    )
    time.sleep(19)
    assert 2 <= int(re.search(r"packets (\d+)", first.run_command("nft list table inet test").stdout)[1]) <= 5


def test_mtu_is_probed_soon_after_an_inconclusive_search(network):
    first, second = network.start_chain(2, "--interface-rate=mesh*=100000")
    first.start_process(["ping", "-q", "-i", "0.05", second.get_locator()])
    first.add_firewall_rule("input", "icmpv6 type echo-reply ip6 length 1460 counter")
    wait_until(lambda: "packets 0 " not in first.run_command("nft list table inet test").stdout)
    second.add_firewall_rule("input", "icmpv6 type echo-request ip6 length 1460 counter")
    second.add_firewall_rule("input", "ip6 daddr fe80::/10 icmpv6 type echo-request drop")
    wait_until(lambda: "packets 6 " in second.run_command("nft list table inet test").stdout)
    second.run_command("nft delete table inet test")
    second.add_firewall_rule("prerouting", 'iifname "mesh*" meta length > 1400 drop')
    wait_until(lambda: first.get_report("neighbors")[0]["reduced_mtu"])


@mark_known_issue("a stopped queue looks like a full one until 1,200 packets could have passed")
def test_defect_of_a_slow_link_at_most_of_its_rate_is_found_in_time(network):
    first, second = network.start_chain(2, "--interface-rate=mesh*=512")
    start_udp_flow(first, second, 400)
    time.sleep(4)
    second.add_firewall_rule("prerouting", "iifname mesh-0 ip6 dscp != cs6 drop")
    with expect_known_issue():
        wait_until(lambda: first.get_report("neighbors")[0]["is_suspect"], FAULT_TIMEOUT_S)


def start_bridged_radio(network):
    """Returns two hosts that are configured for 512 kbit/s, and the bridge between them."""
    hosts = [network.add_host(), network.add_host()]
    switch = network.add_segment(hosts)
    start_mesh(hosts, "--interface-rate=mesh*=512")
    return *hosts, switch


def add_bridge_rule(switch, rule):
    chain = f"chain on_forward {{ type filter hook forward priority 0; {rule}; }}"
    switch.run_command(["nft", f"table bridge test {{ {chain}; }}"])


def add_bridge_queue(switch):
    """Limits the direction to the second host to 512 kbit/s, with 1,000 packets for each priority."""
    switch.run_command("tc qdisc add dev mesh1-1 root handle 1: tbf rate 512kbit burst 4000 latency 1s")
    switch.run_command("tc qdisc add dev mesh1-1 parent 1:1 pfifo_fast")
    add_bridge_rule(switch, "ip6 dscp cs6 meta priority set 6")


def deliver_burst(source, target, address, packet_count):
    """Returns once the packets have reached target. At 512 kbit/s, 50 of them take 1 s."""
    target.add_firewall_rule("input", "udp dport 10 counter drop")
    with source.namespace.enter(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as client:
        destination = socket.getaddrinfo(address, 10)[0][4]
        for _ in range(packet_count):
            client.sendto(bytes(1200), destination)
    wait_until(lambda: f"packets {packet_count} " in target.run_command("nft list table inet test").stdout)


LONG_QUEUE_ALLOWANCE = mark_known_issue("a stopped queue looks like a full one", is_intermittent=True)


@pytest.mark.parametrize(
    "rates_kbit",
    [
        pytest.param(rates, marks=LONG_QUEUE_ALLOWANCE)
        for rates in [(400, 400), (900, 400), (900,), (400, 900)]
    ],
    ids=str,
)
def test_stopped_queue_of_a_loaded_bridge_is_found_in_time(network, rates_kbit):
    first, second, switch = start_bridged_radio(network)
    for (source, target), rate_kbit in zip([(first, second), (second, first)], rates_kbit):
        start_udp_flow(source, target, rate_kbit)
    time.sleep(4)
    add_bridge_rule(switch, "oifname mesh1-1 ip6 dscp != cs6 drop")
    with expect_known_issue():
        wait_until(lambda: first.get_report("neighbors")[0]["is_suspect"], FAULT_TIMEOUT_S)


def test_burst_in_the_queue_of_a_loaded_bridge_is_no_defect(network):
    first, second, switch = start_bridged_radio(network)
    add_bridge_queue(switch)
    start_udp_flow(first, second, 400)
    time.sleep(4)
    deliver_burst(first, second, second.get_locator(), 700)
    assert not first.get_events("neighbor_suspected") + second.get_events("neighbor_suspected")


def test_burst_in_the_queue_of_an_asymmetric_bridge_is_no_defect(network):
    """The burst has left the interface of the sender, and is a small load at the rate of the receiver."""
    first, second = hosts = [network.add_host(), network.add_host()]
    add_bridge_queue(network.add_segment(hosts))
    start_mesh(hosts)
    for host, peer, rate_kbit in (first, second, 512), (second, first, 100000):
        assert host.reload_daemon(f'interface-rate = ["mesh*={rate_kbit}"]') is None
        start_udp_flow(host, peer, 20)
    time.sleep(4)
    deliver_burst(first, second, second.get_locator(), 600)
    assert not first.get_events("neighbor_suspected") + second.get_events("neighbor_suspected")


@pytest.mark.parametrize(
    "rate_kbit",
    [400, pytest.param(20, marks=mark_known_issue("a queue that another host fills looks stopped"))],
    ids=["loaded", "lightly_loaded"],
)
def test_burst_of_another_host_in_a_shared_queue_is_no_defect(network, rate_kbit):
    first, second, station = hosts = [network.add_host() for _ in range(3)]
    switch = network.add_segment(hosts)
    add_bridge_queue(switch)
    start_mesh([first, second], "--interface-rate=mesh*=512")
    start_udp_flow(first, second, rate_kbit)
    address = f"{second.get_report('interfaces')[0]['address']}%mesh2-{switch.name}"
    wait_until(lambda: station.send_ping(address))
    time.sleep(4)
    deliver_burst(station, second, address, 600)
    with expect_known_issue():
        assert not first.get_events("neighbor_suspected") + second.get_events("neighbor_suspected")


def start_probed_radio(network, tbf_options):
    """Returns two hosts and the 4 Mbit/s bridge between them, once an MTU probe has crossed it."""
    first, second = hosts = [network.add_host(), network.add_host()]
    switch = network.add_segment(hosts)
    switch.run_command(f"tc qdisc add dev mesh1-1 root handle 1: tbf rate 4mbit burst 2000 {tbf_options}")
    first.add_firewall_rule("input", "icmpv6 type echo-reply ip6 length 1460 counter")
    start_mesh(hosts, "--interface-rate=mesh*=4000")
    wait_until(lambda: "packets 0 " not in first.run_command("nft list table inet test").stdout)
    return first, second, switch


def test_queue_that_small_packets_fill_keeps_the_mtu(network):
    # A small frame takes the airtime of 800 bytes, as on a radio.
    first, second, _ = start_probed_radio(network, "mpu 800 limit 32k")
    # The next search meets the full queue, and sends a request of 1,280 bytes after a loss.
    first.add_firewall_rule("output", "icmpv6 type echo-request ip6 length 1240 counter")
    start_udp_flow(first, second, 1200, frame_size=200)
    wait_until(lambda: "packets 0 " not in first.run_command("nft list table inet test").stdout, 60)
    time.sleep(10)
    assert not first.get_events("link_mtu") and not first.get_report("neighbors")[0]["reduced_mtu"]


@pytest.mark.parametrize("is_full", [False, True], ids=["standing", "full"])
def test_smaller_mtu_is_found_behind_a_queue(network, is_full):
    first, second, switch = start_probed_radio(network, "latency 1s")
    switch.run_command("tc qdisc add dev mesh1-1 parent 1:1 pfifo limit 40")
    second.add_firewall_rule("prerouting", 'iifname "mesh*" meta length > 1400 drop')
    if is_full:
        start_udp_flow(first, second, 4400)
    else:
        first.start_process(["ping", "-q", "-f", "-l", "25", "-s", "1100", second.get_locator()])
    wait_until(lambda: first.get_report("neighbors")[0]["reduced_mtu"])
