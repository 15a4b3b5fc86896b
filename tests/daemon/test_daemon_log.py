"""The records of the log, and readers that stop."""

import fcntl
import json
import os
import select
import signal
import socket
import time

import pytest
from daemon_network import VENTOD, start_mesh, wait_until, wait_until_settled


def open_pipe():
    read_end, write_end = os.pipe()
    fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, 4096)
    return read_end, write_end


def open_socket_pair():
    reader, writer = socket.socketpair()
    writer.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
    return reader.detach(), writer.detach()


def start_with_log(host, open_channel):
    """Returns the descriptor from which the log can be read."""
    read_end, write_end = open_channel()
    for descriptor in (read_end, write_end):
        host.network.resources.callback(os.close, descriptor)
    host.daemon = host.start_process(
        [VENTOD, "--config", host.config_path, *host.files.list_ventod_options(), "mesh*"], stderr=write_end
    )
    wait_until(lambda: host.run_ventoctl("status").returncode == 0)
    assert os.get_blocking(write_end), "other processes share the file status flags"
    return read_end


def log_reload_errors(host, error_count):
    """Each error is a line of over 3,000 bytes."""
    for index in range(error_count):
        key = f"key{index}-{'x' * 3000}"
        host.config_path.write_text(f"{key} = 1")
        host.daemon.send_signal(signal.SIGHUP)
        wait_until(lambda: key in (host.get_report("status")["reload_error"] or ""))


def read_records(descriptor, end_marker):
    text = b""
    while end_marker not in text or not text.endswith(b"\n"):
        assert select.select([descriptor], [], [], 10)[0], f"the log has no {end_marker}"
        text += os.read(descriptor, 1 << 16)
    return [json.loads(line) for line in text.splitlines()]


@pytest.mark.parametrize("open_channel", [open_pipe, open_socket_pair, os.openpty])
def test_daemon_routes_and_keeps_its_records_while_the_log_is_not_read(network, open_channel):
    first, router, last = hosts = network.add_chain(3)
    log_descriptor = start_with_log(router, open_channel)
    log_reload_errors(router, 40)
    for host in (first, last):
        host.start_daemon()
    wait_until_settled(hosts)
    records = read_records(log_descriptor, b"key39-")
    assert [record.get("kind") for record in records].count("reload_failed") == 40


def test_lines_beyond_the_buffer_are_counted(network):
    host = network.add_host()
    log_descriptor = start_with_log(host, open_pipe)
    log_reload_errors(host, 120)
    records = read_records(log_descriptor, b"log: dropped")
    written_count = [record.get("kind") for record in records].count("reload_failed")
    [dropped_count] = [record["value"] for record in records if "log: dropped" in record.get("detail", "")]
    assert 60 < written_count < 120 <= written_count + dropped_count


def test_daemon_stops_while_the_log_is_not_read(network):
    host = network.add_host()
    start_with_log(host, open_pipe)
    log_reload_errors(host, 4)
    host.stop_daemon()


def test_renumbering_is_logged_after_the_old_locator_has_expired(network):
    *_, leaf = network.start_chain(4, "--lease-seconds=20")
    old_locator = leaf.get_locator()
    leaf.daemon.send_signal(signal.SIGSTOP)
    time.sleep(24)
    leaf.daemon.send_signal(signal.SIGCONT)
    wait_until(lambda: any(event.startswith(f"{old_locator} to ") for event in leaf.get_events("renumbered")))


@pytest.mark.parametrize("redirections", ["2>&-", "<&- >&- 2>&-"])
def test_daemon_answers_and_stops_without_standard_descriptors(network, redirections):
    host = network.add_host()
    host.start_daemon(environment=["sh", "-c", f'exec "$@" {redirections}', "sh"])
    host.stop_daemon()


def test_groups_of_a_locator_are_logged_as_an_identity_before_the_kernel_expires_it(network):
    hosts = network.add_chain(6)
    *others, leaf = hosts
    start_mesh(others, "--lease-seconds=5")
    wait_until(lambda: sum(len(host.get_report("status")["committees"]) for host in others) >= 3)
    leaf.start_daemon("--lease-seconds=5")
    wait_until_settled(hosts)
    locator = leaf.get_locator()
    group_ids = [record for record in leaf.read_log() if record.get("address") == locator][-1]["group_ids"]

    def is_identity_logged():
        records = [record for record in leaf.read_log() if record["type"] == "identities"]
        return group_ids in records[-1]["identities"]

    # An idle adjacency outlasts the lease.
    time.sleep(7)
    wait_until(lambda: not is_identity_logged())
    record_count = len(leaf.read_log())
    # The leaf's move waits for its neighbor, so the old locator stays until its lifetime ends.
    for host in others:
        host.daemon.send_signal(signal.SIGSTOP)
    wait_until(lambda: locator not in leaf.get_kernel_locators())
    assert any(group_ids in record.get("identities", []) for record in leaf.read_log()[record_count:])
