"""Known issues of homes and gateways whose kernel tables another program or version has written."""

import os

import daemon_network
import pytest
from daemon_network import EQUAL_COST_FLAGS, wait_until
from edge_network import IPV4_SERVER, SERVER, get_stable_address, run_script
from edge_traffic import SERVERS, UdpFlow, Uplink, get_states, repeat_in_background, start_announcing
from known_issues import expect_known_issue, mark_known_issue
from test_daemon_sessions import exchange_bytes, fail_gateway_of_connections, flush_tracked_connections
from test_gateway_choice import UNCHECKED_GATEWAY, start_town

RELEASED_VENTOD = os.environ.get("VENTO_RELEASED_VENTOD")


@mark_known_issue("a flush of the tracked connections erases the slot of the former gateway")
def test_connection_on_the_former_gateway_survives_a_flush_of_the_tracked_connections(network):
    router, _, (ends, _) = fail_gateway_of_connections(network, "prerouting", "counter")
    exchange_bytes(*ends)
    flush_tracked_connections(router)
    with expect_known_issue():
        exchange_bytes(*ends)


@mark_known_issue("the health check cannot follow a rule to a route that has only a nexthop object")
def test_health_check_follows_a_rule_to_a_next_hop_object(network):
    [gateway] = network.start_chain(1)
    Uplink(gateway, 1)
    vpn = Uplink(gateway, 2, [])
    run_script(
        gateway,
        "sysctl net.ipv4.nexthop_compat_mode=0",
        f"ip nexthop add id 1 via {vpn.ipv4_router} dev {vpn.device}",
        "ip route add default nhid 1 table 9",
        "ip rule add not fwmark 9 table 9",
        "ip rule add table main suppress_prefixlength 0",
    )
    assert UdpFlow(gateway, IPV4_SERVER).query_source(5) == vpn.addresses[IPV4_SERVER]
    start_announcing(gateway)
    vpn.upstream.add_firewall_rule("input", "drop")
    with expect_known_issue():
        wait_until(lambda: get_states(gateway)["0.0.0.0/0"] == "no_reply", 4)


@pytest.mark.skipif(not RELEASED_VENTOD, reason="VENTO_RELEASED_VENTOD names no ventod of 0.3.0")
@mark_known_issue("0.3.0 does not mark the gateway of a UDP flow")
def test_udp_flows_from_before_an_upgrade_stay_with_a_former_gateway(network, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(daemon_network, "VENTOD", RELEASED_VENTOD)
        router, host, near_uplink, far_uplink = start_town(network, UNCHECKED_GATEWAY, EQUAL_COST_FLAGS)
    flows = [UdpFlow(host, server) for server in SERVERS]
    near_uplink.wait_for_flows(flows)
    near = near_uplink.router
    for node in (router, near, far_uplink.router):
        node.stop_daemon()
        node.start_daemon(*EQUAL_COST_FLAGS)
        wait_until(lambda: node.get_report("status")["lease_remaining_s"])
    near_uplink.wait_for_flows(flows)
    near.start_process([*near.files.get_ventoctl_command(), "drain"])
    wait_until(
        lambda: [UdpFlow(host, server).query_source() for server in SERVERS]
        == list(far_uplink.addresses.values())
    )
    with expect_known_issue():
        assert [flow.query_source(2) for flow in flows] == list(near_uplink.addresses.values())


@mark_known_issue("an IPv6 UDP flow from before the first session has no gateway", is_intermittent=True)
def test_udp_flow_that_runs_during_the_start_stays_with_a_former_gateway(network):
    router, host, near_uplink, far_uplink = start_town(network, UNCHECKED_GATEWAY, EQUAL_COST_FLAGS)
    router.stop_daemon()
    run_script(
        router, "nft flush ruleset", "ip link delete vento-stable", "ip -6 route flush table all proto 120"
    )
    flush_tracked_connections(router)
    flow = UdpFlow(host, SERVER)
    with repeat_in_background(lambda: flow.query_source(0.01)):
        router.start_daemon(*EQUAL_COST_FLAGS)
        gateway = wait_until(lambda: router.get_report("status")["ipv6_gateway"])
    former, better = sorted(
        (near_uplink, far_uplink), key=lambda uplink: get_stable_address(uplink.router) != gateway
    )
    former.wait_for_flows([flow])
    former.router.start_process([*former.router.files.get_ventoctl_command(), "drain"])
    wait_until(lambda: UdpFlow(host, SERVER).query_source() == better.addresses[SERVER], 15)
    with expect_known_issue():
        assert flow.query_source(2) == former.addresses[SERVER]
