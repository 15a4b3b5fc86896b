"""Certified membership on real daemons: enrolment, the change from the shared key, and revocation."""

import base64
import os
import signal
import subprocess
import time

import pytest
from authorities import Authority, format_settings, get_certificate_path, get_public_key
from daemon_network import (
    EQUAL_COST_FLAGS,
    VENTOCTL,
    VENTOD,
    wait_for_tunnels,
    wait_until,
    wait_until_settled,
)
from edge_network import IPV4_SERVER, SERVER, add_lan, get_stable_address, start_server
from edge_traffic import CHECKED_GATEWAY, UdpFlow, Uplink, repeat_in_background, start_announcing

REVOCATION_TIMEOUT_S = 5
SITE_PREFIX = "2001:db8:9::/48"


@pytest.fixture
def authority(network):
    return Authority(network.directory / "authority.key")


def start_router(host, config_text):
    host.config_path.write_text(config_text)
    host.passes_key_flag = False
    host.start_daemon(*EQUAL_COST_FLAGS)


def reload_router(host, config_text):
    assert host.reload_daemon(config_text) is None


def start_members(hosts, authority, prefixes_by_host=None):
    """Starts a mesh that never has a shared key."""
    for host in hosts:
        start_router(host, format_settings(host, [authority]))
        authority.enroll_host(host, *(prefixes_by_host or {}).get(host, ()))
        reload_router(host, format_settings(host, [authority]))
    wait_until_settled(hosts)
    wait_for_tunnels(hosts)


def add_ring(network, host_count):
    hosts = network.add_chain(host_count)
    network.add_link(hosts[-1], hosts[0])
    return hosts


def reboot_router(host, while_off=lambda: None):
    host.stop_daemon(signal.SIGKILL)
    host.run_command("ip -6 address flush scope global")
    host.run_command("ip -6 address flush to fe80::7665:0:0:0/80")
    host.run_command("ip -6 route flush proto 118")
    host.run_command("ip -6 neighbor flush all nud all", check=False)
    while_off()
    host.start_daemon(*EQUAL_COST_FLAGS)


def list_neighbor_keys(host):
    return {neighbor["public_key"] for neighbor in host.get_report("neighbors")}


def list_certificate_states(host):
    return sorted(neighbor["certificate"] for neighbor in host.get_report("neighbors"))


def get_revoked_count(host):
    return host.get_report("status")["revoked_count"]


def get_findings(host, check):
    return " ".join(
        f"{row['result']}: {row['detail']}" for row in host.get_report("doctor") if row["check"] == check
    )


def has_route(host, prefix):
    return any(route["prefix"] == prefix for route in host.get_report("routes"))


def test_a_mesh_changes_from_the_shared_key_to_certificates_without_loss(network, authority):
    home, relay, other_relay, gateway = hosts = network.add_chain(4)
    for host in hosts:
        start_router(host, format_settings(host, has_mesh_key=True))
    wait_until_settled(hosts)
    wait_for_tunnels(hosts)
    uplink = Uplink(gateway, 1)
    start_announcing(gateway, format_settings(gateway, has_mesh_key=True) + CHECKED_GATEWAY)
    start_server(gateway)
    flows = [
        UdpFlow(home, SERVER),
        UdpFlow(home, get_stable_address(gateway)),
        UdpFlow(home, gateway.get_locator()),
    ]
    uplink.wait_for_flows(flows[:1])
    wait_until(lambda: all(flow.query_source() for flow in flows))
    down_counts = [host.get_counter("neighbor_downs") for host in hosts]

    def reload_settings(host, has_mesh_key):
        extra_text = CHECKED_GATEWAY if host is gateway else ""
        reload_router(host, format_settings(host, [authority], has_mesh_key) + extra_text)

    with repeat_in_background(lambda: all([flow.query_source(2) for flow in flows]), 0.002) as results:
        for host in (home, relay, other_relay):
            authority.enroll_host(host)
            reload_settings(host, True)
        wait_until(lambda: list_certificate_states(other_relay) == ["mesh_key", "proven"])
        assert "has no certificate" in get_findings(other_relay, "shared_key")
        assert f"gateway {get_stable_address(gateway)}" in get_findings(home, "shared_key")
        nodes = home.get_report("topology")["nodes"]
        assert sum(node["properties"].get("has_certificate", False) for node in nodes) == 3
        authority.enroll_host(gateway, "default")
        reload_settings(gateway, True)
        for host in (relay, gateway, home, other_relay):
            wait_until(lambda host=host: "can go" in get_findings(host, "shared_key"), 5)
            reload_settings(host, False)
            time.sleep(0.3)
        time.sleep(2)
    assert len(results) > 100 and all(results)
    assert [host.get_counter("neighbor_downs") for host in hosts] == down_counts
    assert list_neighbor_keys(relay) == {get_public_key(home), get_public_key(other_relay)}
    assert get_findings(relay, "shared_key") == ""
    assert get_findings(relay, "membership").startswith("ok")

    stranger = network.add_host()
    network.add_link(stranger, relay)
    stranger.start_daemon()
    wait_until(lambda: relay.get_rejection_reasons() == ["no_certificate"])
    wait_until(lambda: stranger.get_rejection_reasons() == ["own_certificate_missing"])
    assert stranger.get_report("neighbors") == []


def test_a_revocation_ends_adjacencies_and_transit_and_outlasts_reboots(network, authority):
    first, stolen, third, fourth, fifth = hosts = add_ring(network, 5)
    start_members(hosts, authority)
    others = [first, third, fourth, fifth]
    stolen_key, target = get_public_key(stolen), fourth.get_locator()
    start_server(fourth)
    flow = UdpFlow(fifth, get_stable_address(fourth))
    wait_until(flow.query_source)
    # A thief keeps the routes, and sends without a daemon.
    stolen.daemon.send_signal(signal.SIGSTOP)
    stolen_flow = UdpFlow(stolen, target)
    assert stolen_flow.query_source()
    with repeat_in_background(lambda: flow.query_source(2)) as results:
        authority.revoke_keys(fifth, stolen_key)
        wait_until(lambda: all(get_revoked_count(host) == 1 for host in others), REVOCATION_TIMEOUT_S)
        assert stolen_key not in list_neighbor_keys(first) | list_neighbor_keys(third)
        sources = (fourth.directory / "sources").read_text
        count = sources().count(stolen.get_kernel_locators()[0])
        assert not stolen_flow.query_source()
        assert count > 0 and sources().count(stolen.get_kernel_locators()[0]) == count
        stolen.daemon.send_signal(signal.SIGCONT)
        wait_until(lambda: stolen.get_report("neighbors") == [], REVOCATION_TIMEOUT_S)
        wait_until(lambda: first.send_ping(third.get_locator()), REVOCATION_TIMEOUT_S)
    assert all(results)
    assert [node["properties"]["revoked_count"] for node in fifth.get_report("topology")["nodes"]] == [1] * 4
    assert "own_key_revoked" in stolen.run_ventoctl("neighbors").stdout
    assert "revoked" in first.run_ventoctl("neighbors").stdout

    first.run_command(f"ip link set mesh-{fifth.name} down")
    reboot_router(stolen, (stolen.state_directory / "revocations").unlink)
    reboot_router(first)
    assert get_revoked_count(first) == 1
    wait_until(lambda: first.get_rejection_reasons() == ["revoked"])
    assert first.get_counter("neighbor_ups") == 0


def test_a_thousand_revocations_reach_a_returning_island(network, authority):
    first, second, third, stolen, behind = hosts = network.add_chain(5)
    start_members(hosts, authority)
    second.run_command(f"ip link set mesh-{third.name} down")
    authority.revoke_keys(first, *(os.urandom(8).hex() for _ in range(999)))
    authority.revoke_keys(first, get_public_key(stolen))
    authority.revoke_keys(third, os.urandom(8).hex())
    wait_until(lambda: get_revoked_count(second) == 1000, REVOCATION_TIMEOUT_S)
    reboot_router(second)
    assert get_public_key(stolen) in list_neighbor_keys(third)
    second.run_command(f"ip link set mesh-{third.name} up")
    wait_until(lambda: len(second.get_report("neighbors")) == 2)
    wait_until(lambda: all(get_revoked_count(host) == 1001 for host in hosts[:3]), REVOCATION_TIMEOUT_S)
    assert list_neighbor_keys(third) == {get_public_key(second)}
    # The revoked router has passed on the list that names it.
    wait_until(lambda: behind.get_rejection_reasons() == ["revoked"], REVOCATION_TIMEOUT_S)
    wait_until(lambda: first.send_ping(third.get_locator()))


def test_a_revocation_ends_the_sessions_of_a_gateway_and_of_a_client(network, authority):
    near_gateway, home, relay, far_gateway = hosts = network.add_chain(4)
    start_members(hosts, authority, {near_gateway: ["default"], far_gateway: ["default"]})
    near_uplink, far_uplink = Uplink(near_gateway, 1), Uplink(far_gateway, 2)
    for gateway in (near_gateway, far_gateway):
        start_announcing(gateway, format_settings(gateway, [authority]) + CHECKED_GATEWAY)
    lan_host, lan_setting = add_lan(network, home)
    reload_router(home, format_settings(home, [authority]) + lan_setting)
    flows = [UdpFlow(home, SERVER), UdpFlow(lan_host, IPV4_SERVER)]
    near_uplink.wait_for_flows(flows)
    authority.revoke_keys(relay, get_public_key(near_gateway))
    far_uplink.wait_for_flows(flows, REVOCATION_TIMEOUT_S)
    wait_until(lambda: far_gateway.get_report("clients"))
    authority.revoke_keys(relay, get_public_key(home))
    wait_until(lambda: far_gateway.get_report("clients") == [], REVOCATION_TIMEOUT_S)
    assert far_gateway.get_report("status")["ipv4_lease_count"] == 0
    assert not any(flow.query_source() for flow in flows)


def test_a_session_ends_when_only_the_mesh_key_allowed_its_gateway(network, authority):
    gateway, home = hosts = network.add_chain(2)
    for host in hosts:
        start_router(host, format_settings(host, [authority], has_mesh_key=True))
        authority.enroll_host(host)
        reload_router(host, format_settings(host, [authority], has_mesh_key=True))
    wait_for_tunnels(hosts)
    uplink = Uplink(gateway, 1)
    start_announcing(gateway, format_settings(gateway, [authority], has_mesh_key=True) + CHECKED_GATEWAY)
    flow = UdpFlow(home, SERVER)
    uplink.wait_for_flows([flow])
    wait_until(lambda: any(row["state"] == "selected" for row in home.get_report("gateways")))
    reload_router(home, format_settings(home, [authority]))
    wait_until(lambda: not flow.query_source(), REVOCATION_TIMEOUT_S)
    assert all(row["state"] != "selected" for row in home.get_report("gateways"))


def test_only_certified_prefixes_are_routed_and_a_restart_keeps_them(network, authority):
    gateway, relay, home = hosts = network.add_chain(3)
    start_members(hosts, authority, {gateway: ["2001:db8::/40"]})
    uplink = Uplink(gateway, 1)
    settings = format_settings(gateway, [authority])
    start_announcing(gateway, settings + f'announce = ["default", "{SITE_PREFIX}", "2001:db9::/32"]\n')
    wait_until(lambda: has_route(home, SITE_PREFIX))
    time.sleep(1)
    for host in (relay, home):
        assert not has_route(host, "::/0") and not has_route(host, "2001:db9::/32")
        assert host.get_report("gateways") == []
    assert "does not allow the announcement of ::/0" in get_findings(gateway, "membership")

    flow = UdpFlow(home, SERVER)
    uplink.wait_for_flows([flow])
    with repeat_in_background(lambda: flow.query_source(2), 0.002) as results:
        relay.stop_daemon()
        relay.start_daemon(*EQUAL_COST_FLAGS)
        time.sleep(2)
    assert all(results)

    authority.enroll_host(gateway, "default")
    reload_router(gateway, gateway.config_path.read_text())
    wait_until(lambda: has_route(home, "::/0"), 5)
    assert not has_route(home, "2001:db9::/32")


def test_a_rebooted_hub_needs_no_public_key_operation(network, authority):
    hub, *leaves = hosts = [network.add_host() for _ in range(5)]
    network.add_segment(hosts)
    start_members(hosts, authority)
    counts = [leaf.get_report("status")["public_key_operations"] for leaf in leaves]
    reboot_router(hub)
    wait_until(lambda: list_certificate_states(hub) == ["proven"] * len(leaves))
    assert hub.get_report("status")["public_key_operations"] == 0
    assert [leaf.get_report("status")["public_key_operations"] for leaf in leaves] == counts


def damage_signature(text):
    label, encoding = text.split(":")
    content = base64.b64decode(encoding)
    return f"{label}:{base64.b64encode(content[:-9] + bytes([content[-9] ^ 1]) + content[-8:]).decode()}"


@pytest.mark.parametrize("fault", ["damaged", "copied", "foreign"])
def test_a_refused_certificate_has_a_reason_at_both_ends(network, authority, fault):
    member, applicant = hosts = network.add_chain(2)
    start_members([member], authority)
    start_router(applicant, format_settings(applicant, [authority]))
    wait_until(lambda: applicant.get_rejection_reasons() == ["own_certificate_missing"])
    certificate = {
        "damaged": damage_signature(authority.enroll_key(get_public_key(applicant))),
        "copied": get_certificate_path(member).read_text(),
        "foreign": Authority(network.directory / "other.key").enroll_key(get_public_key(applicant)),
    }[fault]
    get_certificate_path(applicant).write_text(certificate)
    error = applicant.reload_daemon(format_settings(applicant, [authority]))
    assert (error is None) == (fault == "foreign")
    applicant.stop_daemon()
    applicant.start_daemon()
    word = "foreign" if fault == "foreign" else "bad"
    wait_until(lambda: f"{word}_certificate" in member.run_ventoctl("neighbors").stdout, 5)
    wait_until(lambda: f"own_certificate_{word}" in applicant.run_ventoctl("neighbors").stdout, 5)
    assert get_findings(applicant, "membership").startswith("failed")
    assert member.get_counter("neighbor_ups") == 0
    # The neighbor entry of the handshake admits no transit traffic.
    assert "elements" not in member.run_command("nft list set inet vento neighbors").stdout

    authority.enroll_host(applicant)
    reload_router(applicant, format_settings(applicant, [authority]))
    wait_until_settled(hosts)
    assert "elements" in member.run_command("nft list set inet vento neighbors").stdout


def test_an_authority_is_replaced_without_losing_an_adjacency(network, authority):
    hosts = network.add_chain(2)
    start_members(hosts, authority)
    successor = Authority(network.directory / "successor.key")
    for host in hosts:
        reload_router(host, format_settings(host, [authority, successor]))
    for host in hosts:
        successor.enroll_host(host)
        reload_router(host, format_settings(host, [authority, successor]))
    for host in hosts:
        wait_until(lambda host=host: host.get_report("neighbors")[0]["authority"] == successor.public_key, 5)
        reload_router(host, format_settings(host, [successor]))
    wait_until_settled(hosts)
    assert [host.get_counter("neighbor_downs") for host in hosts] == [0, 0]
    result = hosts[0].run_ventoctl("revoke", "--authority-key", authority.path, get_public_key(hosts[1]))
    assert result.returncode == 1 and "not in this router's authorities" in result.stderr


def test_revoke_fails_if_the_list_is_not_stored(network, authority):
    (host,) = network.add_chain(1)
    start_members([host], authority)
    (host.state_directory / "revocations").mkdir()
    result = host.run_ventoctl("revoke", "--authority-key", authority.path, "0123456789abcdef")
    assert result.returncode == 1 and "cannot store the revocations" in result.stderr
    (host.state_directory / "revocations").rmdir()
    wait_until((host.state_directory / "revocations").is_file, 5)


def test_bad_arguments_are_named_and_never_quote_a_private_key(tmp_path):
    authority, router = Authority(tmp_path / "authority.key"), Authority(tmp_path / "router.key")
    private_key = authority.path.read_text().strip()
    enroll = [VENTOCTL, "enroll", "--authority-key", authority.path]
    check = [VENTOD, "--check-config", "mesh0", "--authorities"]
    for command, message in [
        ([*enroll, router.public_key[1:]], "PUBLIC_KEY: expected a public key"),
        ([*enroll, authority.public_key], "got that of the authority"),
        ([*enroll, private_key], "got a private one"),
        ([*enroll, "--announce", "fd76::/32", router.public_key], "--announce: 'fd76::/32' is inside"),
        (
            [*enroll, *(f"--announce=2001:db8:{index}::/48" for index in range(33)), router.public_key],
            "at most 32",
        ),
        ([VENTOCTL, "authority", "public", tmp_path / "absent"], "No such file"),
        ([VENTOCTL, "authority", "public", "/dev/null"], "'ventoctl authority keygen' prints"),
        ([*check, private_key], "authorities: expected a public key, got a private one"),
        ([*check, authority.public_key, "--open"], "open: cannot be combined with authorities"),
        ([*check, authority.public_key, "--certificate-file", authority.path], "'ventoctl enroll' prints"),
        ([VENTOD, "--check-config", "mesh0", "--certificate-file", "a"], "needs authorities"),
    ]:
        result = subprocess.run(command, capture_output=True, text=True)
        assert (result.returncode, result.stdout) == (2, ""), command
        assert message in result.stderr and private_key.split(":")[1] not in result.stderr


def test_files_may_have_a_byte_order_mark_comments_and_crlf(tmp_path):
    authority, router = Authority(tmp_path / "authority.key"), Authority(tmp_path / "router.key")
    certificate = authority.enroll_key(router.public_key)
    for path, text in [(authority.path, authority.path.read_text()), (tmp_path / "certificate", certificate)]:
        path.write_bytes(f"\ufeff# Roof 7\r\n\r\n {text.strip()} \r\n".encode())
    assert authority.enroll_key(router.public_key) == certificate
    flags = ["--authorities", authority.public_key, "--certificate-file", tmp_path / "certificate"]
    subprocess.run([VENTOD, "--check-config", *flags, "mesh0"], check=True)
