"""Restarts with storage that is unwritable, or that belongs to another user."""

import os

import pytest
from daemon_network import start_mesh, wait_until, wait_until_settled
from vento_lab.namespaces import is_host_root

SERVICE_USER_ID = 64118


@pytest.mark.parametrize(
    "script",
    ['mount -o remount,ro,bind "$0"', '! cat /dev/zero >"$0/filler"'],
    ids=["read_only", "full"],
)
def test_restart_with_unwritable_state_keeps_the_node_id_and_locator(network, script):
    first, *_ = hosts = network.add_chain(3)
    first.run_command(f"mount -t tmpfs -o size=64k tmpfs {first.state_directory}")
    start_mesh(hosts)
    previous = first.get_report("status")
    first.stop_daemon()
    first.run_command(["sh", "-c", script, first.state_directory])
    assert first.run_command(["sh", "-c", 'echo >"$0/probe"', first.state_directory], check=False).returncode

    first.start_daemon()
    wait_until(lambda: first.get_counter("neighbor_ups") == 1)
    wait_until_settled(hosts)
    current = first.get_report("status")
    for key in ("node_id", "stable_address", "locators"):
        assert current[key] == previous[key]


def give_to_service_user(path):
    if not is_host_root():
        pytest.skip("the user namespace has only one user")
    os.chown(path, SERVICE_USER_ID, SERVICE_USER_ID)


@pytest.mark.parametrize("owned_name", [".", "state"], ids=["directory", "file"])
def test_run_as_root_leaves_the_state_to_the_service_user(network, owned_name):
    router = network.add_host()
    state_path = router.state_directory / "state"
    state_path.write_text("damaged")
    give_to_service_user(router.state_directory / owned_name)
    start_mesh([router])
    router.stop_daemon()
    assert (state_path.stat().st_uid, state_path.stat().st_mode & 0o777) == (SERVICE_USER_ID, 0o600)


def test_root_that_cannot_read_other_users_files_keeps_its_key(network):
    router = network.add_host()
    give_to_service_user(router.state_directory)
    router.state_directory.chmod(0o777)
    stable_addresses = []
    for _ in range(2):
        router.start_daemon(environment=["setpriv", "--bounding-set=-dac_override,-dac_read_search"])
        stable_addresses.append(router.get_report("status")["stable_address"])
        router.stop_daemon()
    assert stable_addresses[0] == stable_addresses[1]


def test_run_as_root_gives_the_service_user_no_linked_file_of_root(network):
    router = network.add_host()
    target_path = router.directory / "private"
    target_path.write_text("private")
    (router.state_directory / "state").symlink_to(target_path)
    give_to_service_user(router.state_directory)
    start_mesh([router])
    router.stop_daemon()
    assert target_path.stat().st_uid == (router.state_directory / "state.damaged").stat().st_uid == 0
