"""Node operations."""

import signal
import socket
from pathlib import Path

import pytest
from lab_fixtures import StaticChain, can_cross_middle_node, create_chain, get_address, wait_until_ready
from vento_lab import Mesh, Operation, parse_scenario


@pytest.fixture
def mesh():
    with Mesh(parse_scenario(create_chain(3)), StaticChain(3)) as mesh:
        wait_until_ready(mesh)
        assert mesh.wait_until(lambda: can_cross_middle_node(mesh), 20)
        yield mesh


@pytest.mark.parametrize(("name", "signal_number"), [("stop", signal.SIGTERM), ("kill", signal.SIGKILL)])
def test_kernel_keeps_forwarding_after_a_paused_daemon_is_ended(mesh, name, signal_number):
    mesh.apply_operation(Operation("pause", [1]))
    mesh.apply_operation(Operation(name, [1]))
    assert mesh.nodes[1].process.wait(10) == -signal_number
    assert can_cross_middle_node(mesh)


def test_pause_resume_and_redundant_start_keep_the_process(mesh):
    status_path = Path(f"/proc/{mesh.nodes[1].process.pid}/status")
    for name, expected_state in [("pause", "(stopped)"), ("start", "(stopped)"), ("resume", "(sleeping)")]:
        mesh.apply_operation(Operation(name, [1]))
        assert mesh.wait_until(lambda: expected_state in status_path.read_text(), 10)


def test_resume_restarts_a_daemon_that_ended_itself_while_paused(mesh):
    mesh.apply_operation(Operation("pause", [1]))
    process = mesh.nodes[1].process
    process.kill()
    assert not mesh.wait_until(lambda: False, 1)
    mesh.apply_operation(Operation("resume", [1]))
    assert mesh.nodes[1].process is not process
    assert mesh.nodes[1].process.poll() is None


def test_power_off_clears_the_kernel_until_start(mesh):
    assert mesh.run_process(1, ["ip", "link", "add", "extra0", "type", "bridge"]).returncode == 0
    assert mesh.run_process(1, ["ip", "route", "add", "unreachable", "fd76::/16"]).returncode == 0
    mesh.apply_operation(Operation("power_off", [1]))
    assert not can_cross_middle_node(mesh)
    for table in (["address"], ["route", "show", "table", "all"], ["neighbor"]):
        assert mesh.run_process(1, ["ip", "-6", *table]).stdout == ""
    mesh.apply_operation(Operation("start", [1]))
    assert "extra0" not in mesh.run_process(1, ["ip", "link"]).stdout
    assert mesh.wait_until(lambda: can_cross_middle_node(mesh), 20)


def test_power_off_does_not_close_the_tcp_connections_of_the_daemon():
    class TcpClient(StaticChain):
        def prepare_command(self, node, files, interfaces):
            _, option, script = super().prepare_command(node, files, interfaces)
            connect = f"until exec 3<>/dev/tcp/{get_address(0)}/9000; do sleep 0.1; done; exec sleep"
            return ["bash", option, script.replace("exec sleep", connect) if node == 1 else script]

    with Mesh(parse_scenario(create_chain(2)), TcpClient(2)) as mesh:
        with mesh.network.namespaces[0].enter():
            server = socket.create_server(("::", 9000), family=socket.AF_INET6)
        server.settimeout(60)
        with server, server.accept()[0] as connection:
            mesh.apply_operation(Operation("power_off", [1]))
            connection.settimeout(0.5)
            with pytest.raises(TimeoutError):
                connection.recv(1)


def test_state_operations(mesh):
    paths = [mesh.nodes[node].files.state_directory / "state" for node in range(3)]
    paths[0].write_bytes(b"old")
    mesh.apply_operation(Operation("snapshot_state", [0]))
    paths[0].write_bytes(b"new")
    mesh.apply_operation(Operation("clone_state", [0, 1, 2]))
    assert [path.read_bytes() for path in paths] == [b"new"] * 3
    mesh.apply_operation(Operation("restore_state", [0]))
    mesh.apply_operation(Operation("corrupt_state", [1]))
    mesh.apply_operation(Operation("wipe_state", [2]))
    assert paths[0].read_bytes() == b"old"
    assert paths[1].read_bytes() != b"new"
    assert not paths[2].exists()
