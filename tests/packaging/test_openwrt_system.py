"""Runs the OpenWrt package's configure-system in BusyBox's shell, with a mock of uci."""

import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "packaging/openwrt/vento/files/configure-system"
INITIAL_VALUES = {
    "network.home": "interface",
    "network.home.device": "br-lan",
    "network.wan": "interface",
    "dhcp.cfg00": "dnsmasq",
    "dhcp.cfg00.server": "192.0.2.1",
    "dhcp.cfg00.rebind_domain": "example.test",
    "dhcp.cfg01": "dhcp",
    "dhcp.cfg01.interface": "home",
    "dhcp.cfg01.ra_default": "1",
    "firewall.cfg03": "defaults",
    "firewall.cfg03.flow_offloading": "1",
    "firewall.cfg02": "zone",
    "firewall.cfg02.name": "lan",
    "firewall.cfg02.network": "guest home",
    "vento.main.interfaces": "mesh* eth1 l[o]",
    "vento.main.lan_interface": "br-lan",
    "vento.main.announce": "default 2001:db8::/48",
    "vento.main.expose": "::5 ::6 2001:db8:1::5",
}


class Router:
    def __init__(self, directory):
        self.uci_directory = directory / "uci"
        self.uci_directory.mkdir()
        for key, value in INITIAL_VALUES.items():
            self.set_value(key, value)

    def set_value(self, key, value):
        (self.uci_directory / key).write_text(value + "\n")

    def read_values(self):
        return {path.name: path.read_text().strip() for path in self.uci_directory.iterdir()}

    def run_script(self, action):
        command = ["busybox", "ash", Path(__file__).with_name("uci_mock.sh"), SCRIPT, action]
        return subprocess.check_output(command, cwd=self.uci_directory.parent, text=True).splitlines()


@pytest.fixture
def router(tmp_path):
    instance = Router(tmp_path)
    assert instance.run_script("apply") == [
        "commit firewall",
        "commit dhcp",
        "commit network",
        "reload_config",
    ]
    return instance


def test_zone_has_the_mesh_and_tunnel_devices(router):
    values = router.read_values()
    assert values["firewall.vento.device"] == "mesh+ eth1 lo vento-stable vento-lookup"
    assert values["firewall.vento.input"] == "REJECT"
    assert values["firewall.vento_from_lan.src"] == "lan"
    assert values["firewall.vento_uplink.dest"] == "wan"
    assert values["firewall.vento_prefixes.dest_ip"] == "2001:db8::/48"
    assert values["firewall.vento_exposed.dest_ip"] == "fc00::/8 2001:db8:1::5"


def test_ipv4_passes_only_through_the_tunnel(router):
    values = router.read_values()
    assert (values["firewall.vento_ipv4.device"], values["firewall.vento_ipv4.family"]) == (
        "vento-stable",
        "ipv4",
    )
    assert values["firewall.vento_ipv4_from_lan.src"] == "lan"
    assert values["firewall.vento_ipv4_uplink.dest"] == "wan"


@pytest.mark.parametrize("options", [("announce", "lan_interface"), ("lan_interface", "announce")])
def test_only_a_relay_keeps_flow_offloading(router, options):
    for option, expected_value in zip(options, "01"):
        (router.uci_directory / f"vento.main.{option}").unlink()
        router.run_script("apply")
        assert router.read_values()["firewall.cfg03.flow_offloading"] == expected_value


def test_odhcpd_agrees_with_the_daemon(router):
    values = router.read_values()
    assert (values["dhcp.cfg01.ra_default"], values["dhcp.cfg01.ra_hoplimit"]) == ("2", "255")


def test_lan_gets_delegated_prefixes_but_no_ula(router):
    assert router.read_values()["network.home.ip6class"] == "home home_6 wan wan_6"
    for classes, expected_classes in [("local wan", "wan"), ("local", "none")]:
        router.set_value("network.home.ip6class", classes)
        router.run_script("apply")
        assert router.read_values()["network.home.ip6class"] == expected_classes


def test_dnsmasq_forwards_the_mesh_zones(router):
    values = router.read_values()
    assert values["dhcp.cfg00.server"] == "192.0.2.1 /vento.internal/c.f.ip6.arpa/::1#26905"
    assert values["dhcp.cfg00.rebind_domain"] == "example.test vento.internal"


def test_second_run_writes_nothing(router):
    assert router.run_script("apply") == []


def test_removed_options_close_the_firewall(router):
    for option in ("announce", "lan_interface", "expose"):
        (router.uci_directory / f"vento.main.{option}").unlink()
    router.run_script("apply")
    assert not [key for key in router.read_values() if key.endswith((".dest", "_before_vento"))]


def test_removal_restores_the_initial_values(router):
    router.run_script("remove")
    assert router.read_values() == INITIAL_VALUES


def test_commas_separate_the_elements_of_a_list(router):
    for key in ("vento.main.interfaces", "vento.main.announce", "vento.main.expose"):
        router.set_value(key, INITIAL_VALUES[key].replace(" ", ","))
    assert router.run_script("apply") == []


def test_prefix_classes_are_a_list(router, tmp_path):
    assert "add_list network.home.ip6class=wan_6" in (tmp_path / "uci_calls").read_text().splitlines()


def test_removal_keeps_a_prefix_class_that_the_operator_has_added(tmp_path):
    router = Router(tmp_path)
    router.set_value("network.home.ip6class", "local wan")
    router.run_script("apply")
    router.set_value("network.home.ip6class", "wan wanb")
    router.run_script("remove")
    assert router.read_values()["network.home.ip6class"] == "local wan wanb"


def test_staged_changes_of_the_operator_are_not_committed(router, tmp_path):
    path = tmp_path / "staged/network"
    path.parent.mkdir()
    path.write_text("network.wan.proto='pppoe'\n")
    assert "commit network" in router.run_script("remove")
    assert path.read_text() == "network.wan.proto='pppoe'\n"
