"""Known issues of homes and gateways whose kernel tables another program changes."""

from daemon_network import wait_until
from edge_network import IPV4_SERVER, run_script
from edge_traffic import UdpFlow, Uplink, get_states, start_announcing
from known_issues import expect_known_issue, mark_known_issue
from test_daemon_sessions import exchange_bytes, fail_gateway_of_connections, flush_tracked_connections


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
