"""Start-up errors, reload, key rotation and the service manager protocol."""

import socket
from pathlib import Path

import pytest
from daemon_network import VENTOD, generate_key, wait_until, wait_until_settled


@pytest.mark.parametrize(
    "arguments, message",
    [
        ("mesh0", "key-file: a mesh key is required"),
        ("--key-file /nonexistent mesh0", "key-file: /nonexistent: No such file"),
        ("--open --lease-seconds soon mesh0", "lease-seconds: expected an integer"),
    ],
)
def test_bad_arguments(network, arguments, message):
    result = network.add_host().run_command([VENTOD, *arguments.split()], check=False)
    assert result.returncode == 2
    assert message in result.stderr


def test_missing_privilege(network):
    host = network.add_host()
    arguments = [VENTOD, "--open", "--socket", host.socket_path, "--state-dir", host.state_directory, "mesh*"]
    result = host.run_command(["setpriv", "--bounding-set=-net_admin", *arguments], check=False)
    assert result.returncode == 1
    assert "needs CAP_NET_ADMIN" in result.stderr


def test_reload_applies_rate_and_cost_and_refuses_bad_files(pair):
    first = pair[0]
    assert first.reload_daemon('interface-rate = ["mesh*=256"]\ninterface-cost = ["mesh-1=500"]') is None
    wait_until(lambda: first.get_report("neighbors")[0]["cost"] == 500)
    assert "vento.toml:1: interface-cost" in first.reload_daemon('interface-cost = "mesh-1=high"')
    assert first.reload_daemon("group-sizes = [4, 4]") == "group-sizes: a change needs a restart"
    [interface] = first.get_report("interfaces")
    assert (interface["rate_kbit"], interface["cost"]) == (256, 500)
    assert first.get_counter("neighbor_downs") == 0


def test_reload_changes_the_interfaces(network):
    first, second = hosts = network.add_chain(2)
    first.config_path.write_text('interfaces = ["other"]')
    for host in hosts:
        host.start_daemon()
    assert first.get_events("warning") == ["interfaces: nothing matches other yet"]
    first.reload_daemon('interfaces = ["mesh-1"]')
    wait_until_settled(hosts)
    first.reload_daemon('interfaces = ["other"]')
    wait_until(lambda: not first.get_report("neighbors"))
    assert "fe80::7665" not in first.run_command("ip address").stdout


def test_key_rotation_keeps_every_adjacency(network, chain):
    old_key, new_key = network.mesh_key, generate_key()
    for content in (old_key + new_key, new_key + old_key, new_key):
        for host in chain:
            host.key_path.write_text(content)
            assert host.reload_daemon() is None
            assert chain[0].send_ping(chain[2].get_locator())
    outdated, updated = network.add_host(), network.add_host()
    updated.key_path.write_text(new_key)
    for host in (outdated, updated):
        network.add_link(chain[0], host)
        host.start_daemon()
    wait_until(lambda: chain[0].get_rejection_reasons() == ["other_key"])
    wait_until_settled([*chain, updated])
    assert [host.get_counter("neighbor_downs") for host in chain] == [0, 0, 0]


def test_other_group_sizes_never_merge(network):
    first, second = network.add_chain(2)
    first.start_daemon()
    second.start_daemon("--group-sizes=4,4,4,4,4,4")
    wait_until(lambda: first.get_rejection_reasons() == ["other_group_sizes"])
    assert "other_group_sizes" in first.run_ventoctl("status").stdout
    assert first.get_report("neighbors") == []


def test_service_manager_notifications(network):
    host = network.add_host()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(host.directory / "notify"))
        manager.settimeout(30)
        host.start_daemon(environment=[f"NOTIFY_SOCKET={manager.getsockname()}", "WATCHDOG_USEC=300000"])
        messages = [manager.recv(100) for _ in range(3)]
    assert sorted(messages) == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]


def test_reload_check_ignores_a_setting_that_the_daemon_has_as_a_flag(network):
    host = network.add_host()
    host.start_daemon("--lease-seconds=60")
    command = [VENTOD, "--open", "--socket", host.socket_path, "--check-reload", "mesh0"]
    assert "open: a change needs a restart" in host.run_command(command, check=False).stderr
    host.run_command([VENTOD, "--key-file", host.key_path, *command[2:]])


@pytest.mark.parametrize("setting", ["", "lease-seconds = 100", "lease-seconds = 'soon'"])
def test_service_reload_and_doctor_report_the_same_result(network, setting):
    host = network.add_host()
    host.start_daemon()
    host.config_path.write_text(setting)
    unit = (Path(__file__).parents[2] / "packaging/systemd/ventod.service.in").read_text()
    commands = [line.partition("=")[2] for line in unit.splitlines() if line.startswith("ExecReload=")]
    arguments = " ".join(map(str, [host.config_path, *host.files.list_ventod_options(), "'mesh*'"]))
    script = (
        " && ".join(commands)
        .replace("@CMAKE_INSTALL_PREFIX@/bin/ventod", str(VENTOD))
        .replace("/etc/vento/ventod.toml", arguments)
        .replace("${MAINPID}", str(host.daemon.pid))
    )
    assert host.run_command(["sh", "-c", script], check=False).returncode == (2 if setting else 0)
    wait_until(lambda: host.get_events("reloaded", "reload_failed"))
    results = [row["result"] for row in host.get_report("doctor") if row["check"] == "config"]
    assert results == ["failed" if setting else "ok"]
