"""The node key survives read failures and clones, and a key that is not on disk is reported."""

import shutil
import time

import pytest

from daemon_network import VENTOD, start_mesh, wait_until, wait_until_settled


def get_stable_address(host):
    return host.get_report("status")["stable_address"]


def test_unreadable_state_file_is_kept_and_loaded_later(pair):
    host, peer = pair
    address = get_stable_address(host)
    host.stop_daemon()
    # The daemon runs as root, so a symbolic link loop stands in for a missing permission.
    state_path, saved_path = host.state_directory / "state", host.directory / "saved"
    link_path = host.directory / "link"
    shutil.move(state_path, saved_path)
    state_path.symlink_to(link_path)
    link_path.symlink_to(link_path)
    for _ in range(2):
        host.start_daemon()
        assert "temporary node key" in (host.get_report("status")["state_error"] or "")
        assert "temporary node key" in host.run_ventoctl("doctor").stdout
        host.stop_daemon()
    host.start_daemon()
    wait_until_settled(pair)
    saved_path.replace(link_path)
    wait_until(lambda: peer.send_ping(address))
    assert host.get_report("status")["state_error"] is None


def test_deleted_state_file_is_reported(pair):
    state_path = pair[0].state_directory / "state"

    def is_deletion_reported():
        # A pending write of the restart hint restores the file.
        state_path.unlink(missing_ok=True)
        return "is missing" in (pair[0].get_report("status")["state_error"] or "")

    wait_until(is_deletion_reported, timeout_s=10)


def test_node_without_a_tunnel_answers_no_lookup(pair):
    client, owner = pair
    address = get_stable_address(owner)
    assert owner.reload_daemon("no-stable-address = true") is None
    wait_until(lambda: "vento" not in owner.run_command("ip link").stdout)
    assert client.get_report("resolve", address)["state"] == "unknown"


def test_clone_without_a_tunnel_replaces_its_key_and_keeps_the_former_one(network):
    original, middle, clone = network.add_chain(3)
    start_mesh([original, middle])
    address = get_stable_address(original)
    content = (original.state_directory / "state").read_bytes()
    (clone.state_directory / "state").write_bytes(content)
    clone.start_daemon("--no-stable-address")
    wait_until(lambda: clone.get_events("clone_detected"))
    assert get_stable_address(original) == address
    assert clone.get_report("status")["state_error"] is None
    key_section = slice(54)
    assert (clone.state_directory / "state.replaced").read_bytes()[key_section] == content[key_section]


def test_adjacent_clone_gets_no_new_flow_of_a_reachable_original(network):
    original, middle, client, clone = hosts = network.add_chain(4)
    start_mesh(hosts[:3])
    address = get_stable_address(original)
    wait_until(
        lambda: middle.get_report("status")["stored_record_count"]
        + client.get_report("status")["stored_record_count"]
        + original.get_report("status")["stored_record_count"]
        >= 6
    )
    # The clone gets no answer to its probes, as in the first seconds behind a slow path.
    clone.add_firewall_rule("input", f"ip6 saddr {original.get_locator()} udp dport 26902 drop")
    for host in (original, clone):
        host.add_firewall_rule("input", "udp dport 9 counter")
    shutil.copy(original.state_directory / "state", clone.state_directory)
    clone.start_daemon()
    wait_until(lambda: client.send_ping(clone.get_locator()))
    client.run_command(["bash", "-c", f"echo > /dev/udp/{address}/9"])

    def has_packet(host):
        return "counter packets 1 " in host.run_command("nft list table inet test").stdout

    assert wait_until(lambda: list(filter(has_packet, (original, clone)))) == [original]


@pytest.mark.parametrize("is_linked", [True, False], ids=["link", "directory"])
def test_storage_that_is_mounted_late_restores_the_stable_address(pair, is_linked):
    router, peer = pair
    expected_address = get_stable_address(router)
    router.stop_daemon()
    storage = router.directory / "storage"
    mount_point = router.directory / "mount" if is_linked else router.state_directory
    for directory in (storage, mount_point):
        directory.mkdir(exist_ok=True)
    (router.state_directory / "state").rename(storage / "state")
    if is_linked:
        (router.state_directory / "state").symlink_to(mount_point / "state")
    # The second start finds the key that the first one wrote beneath the mount.
    for _ in range(2):
        router.start_daemon()
        assert get_stable_address(router) != expected_address
        router.run_command(["mount", "--bind", storage, mount_point])
        wait_until(lambda: get_stable_address(router) == expected_address, 12)
        wait_until(lambda: peer.send_ping(expected_address))
        assert router.get_report("status")["state_error"] is None
        router.run_command(["umount", mount_point])
        # Longer than the interval at which the daemon checks its mounts.
        time.sleep(3)
        assert get_stable_address(router) == expected_address
        router.stop_daemon()


@pytest.mark.parametrize("hides_link", [False, True])
def test_empty_storage_that_is_mounted_late_on_a_parent_gets_the_key(network, hides_link):
    router = network.add_host()
    mount_point, storage = router.directory / "mount", router.directory / "storage"
    for directory in (mount_point, storage):
        directory.mkdir()
    if hides_link:
        (mount_point / "vento").symlink_to(router.state_directory)
    command = [
        VENTOD,
        "--open",
        f"--state-dir={mount_point}/vento",
        f"--socket={router.socket_path}",
        "mesh*",
    ]
    router.daemon = router.start_process(command)
    state_path = mount_point / "vento/state"
    # The restart hint is the last write that is due.
    wait_until(lambda: state_path.exists() and router.get_locator())
    time.sleep(1)
    key_section = state_path.read_bytes()[:54]
    router.run_command(["mount", "--bind", storage, mount_point])
    wait_until((storage / "vento/state").exists, 5)
    assert (storage / "vento/state").read_bytes()[:54] == key_section


def test_key_is_written_to_late_storage_behind_a_linked_state_directory(network):
    router = network.add_host()
    mount_point, storage = router.directory / "mount", router.directory / "storage"
    for directory in (mount_point / "vento", storage):
        directory.mkdir(parents=True)
    router.state_directory.rmdir()
    router.state_directory.symlink_to(mount_point / "vento")
    start_mesh([router])
    expected_address = get_stable_address(router)
    time.sleep(1)
    router.run_command(["mount", "--bind", storage, mount_point])
    wait_until(lambda: "cannot write" in router.get_report("status")["state_error"], 5)
    (storage / "vento").mkdir()
    router.stop_daemon()
    router.start_daemon()
    assert get_stable_address(router) == expected_address


def test_topology_page_has_the_unique_name_of_a_replaced_key(network):
    original, _, clone = hosts = network.add_chain(3)
    start_mesh(hosts[:2], "--host-name=twin")
    shutil.copy(original.state_directory / "state", clone.state_directory / "state")
    clone.start_daemon("--host-name=twin")
    wait_until(lambda: clone.get_events("clone_detected"))
    wait_until_settled(hosts)
    page_path = original.directory / "mesh.html"
    assert original.run_ventoctl("topology", "--html", page_path).returncode == 0
    for host in hosts:
        assert host.get_report("status")["unique_name"] in page_path.read_text()
