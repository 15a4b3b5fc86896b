"""Simulated 802.11 radios (mac80211_hwsim), VLANs and WireGuard links for the hosts of a Network."""

import json
import re
import signal
import socket
import subprocess
import time
from pathlib import Path

from daemon_network import Host, Network, wait_for_tunnels, wait_until
from edge_network import run_script

RADIO_COUNT = 8
RADIO = "mesh-radio"
FREQUENCY_MHZ = 2412
WPA_KEY = "ab" * 32
# What the rate control expects of the fastest and the slowest modulations. A packet train measures far more.
FULL_RATES_KBIT = range(45_000, 50_000)
SLOW_RATES_KBIT = range(700, 1001)
SLOW_RATE_COMMAND = f"iw {RADIO} set bitrates legacy-2.4 1 ht-mcs-2.4"


class GuestHost(Host):
    def get_report(self, *arguments):
        """Reads the reports that tests poll from the control socket, since a process is slow to emulate."""
        if arguments not in (("status",), ("neighbors",)):
            return super().get_report(*arguments)
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(str(self.socket_path))
            client.sendall(f"{arguments[0]}\n".encode())
            return json.loads(client.makefile().readline())

    def get_neighbor(self, peer):
        """Returns the report of the first adjacency with the host `peer`, or None."""
        node_id = peer.get_report("status")["node_id"]
        return next((item for item in self.get_report("neighbors") if item["node_id"] == node_id), None)

    def get_route_device(self, peer):
        return self.query_ip(f"route get {peer.get_locator()}")[0]["dev"]

    def count_mesh_links(self):
        return self.run_command(f"iw {RADIO} station dump").stdout.count("ESTAB")

    def list_doctor_problems(self):
        return [row["detail"] for row in self.get_report("doctor") if row["result"] != "ok"]


class EchoFlow:
    """Echo requests every 20 ms. The constructor waits for the first reply."""

    INTERVAL_S = 0.02

    def __init__(self, source, address):
        self.path = source.directory / f"flow-{address}"
        with self.path.open("w") as output:
            self.process = source.start_process(
                f"ping -n -i {self.INTERVAL_S} {address}".split(), stdout=output
            )
        wait_until(self._list_sequence_numbers)

    def _list_sequence_numbers(self):
        return [int(number) for number in re.findall(r"icmp_seq=(\d+) ttl", self.path.read_text())]

    def stop_and_measure_outage(self):
        """Runs for another second. Returns the seconds of requests without a reply, since the first reply."""
        time.sleep(1)
        self.process.send_signal(signal.SIGINT)
        self.process.wait()
        sent_count = int(re.search(r"(\d+) packets transmitted", self.path.read_text())[1])
        numbers = self._list_sequence_numbers()
        # The last request may still be in flight.
        return len(set(range(numbers[0], sent_count)) - set(numbers)) * self.INTERVAL_S


def join_mesh(host, parameters="mesh_fwding=0"):
    run_script(
        host,
        f"iw {RADIO} set type mp",
        f"ip link set {RADIO} up",
        f"iw {RADIO} mesh join vento freq {FREQUENCY_MHZ} HT20 {parameters}",
    )


def join_encrypted_mesh(host):
    lines = ["p2p_disabled=1", "network={", 'ssid="vento"', "mode=5", f"frequency={FREQUENCY_MHZ}"]
    lines += ["key_mgmt=SAE", f'sae_password="{WPA_KEY}"', "ieee80211w=2", "mesh_fwding=0", "}"]
    start_program(host, ["wpa_supplicant", "-i", RADIO, "-c"], lines, "MESH-GROUP-STARTED")


def join_ad_hoc_cell(host):
    run_script(
        host,
        f"iw {RADIO} set type ibss",
        f"ip link set {RADIO} up",
        f"iw {RADIO} ibss join vento {FREQUENCY_MHZ} HT20 fixed-freq 02:11:22:33:44:55",
    )


class RadioNetwork(Network):
    """A host has at most one radio, which receives only the hosts that connect_radios has given it."""

    def __init__(self):
        super().__init__()
        self.radio_indexes = {}
        # The bit of each pair in the group masks of both radios.
        self.pair_bits = {}
        self.connected_pairs = set()

    def add_host(self):
        self.hosts.append(GuestHost(self, str(len(self.hosts))))
        return self.hosts[-1]

    def add_radio_host(self):
        subprocess.run(["modprobe", "mac80211_hwsim", f"radios={RADIO_COUNT}"], check=True)
        host = self.add_host()
        index = self.radio_indexes[host] = len(self.radio_indexes)
        holder = host.start_process(["sleep", "infinity"])
        subprocess.run(["iw", f"phy{index}", "set", "netns", str(holder.pid)], check=True)
        host.run_command(f"ip link set wlan{index} name {RADIO}")
        self._write_group_mask(host)
        return host

    def connect_radios(self, first, second, is_connected=True):
        """A disconnection is silent: both radios keep their carrier and their stations."""
        pair = frozenset((first, second))
        self.pair_bits.setdefault(pair, 1 << len(self.pair_bits))
        (self.connected_pairs.add if is_connected else self.connected_pairs.remove)(pair)
        for host in pair:
            self._write_group_mask(host)

    def _write_group_mask(self, host):
        mask = sum(self.pair_bits[pair] for pair in self.connected_pairs if host in pair)
        Path(f"/sys/kernel/debug/ieee80211/phy{self.radio_indexes[host]}/hwsim/group").write_text(str(mask))

    def add_mesh_points(self, host_count, pairs, join_cell=join_mesh):
        """Returns hosts of one cell. `pairs` has the indexes of those that receive each other."""
        hosts = [self.add_radio_host() for _ in range(host_count)]
        for first, second in pairs:
            self.connect_radios(hosts[first], hosts[second])
        for host in hosts:
            join_cell(host)
        return hosts

    def add_access_point(self, *settings):
        """Returns a host that runs a WPA2 access point. `settings` are further lines for hostapd."""
        host = self.add_radio_host()
        lines = [f"interface={RADIO}", "ssid=vento", "hw_mode=g", "channel=1", "ieee80211n=1", "wpa=2"]
        lines += ["wmm_enabled=1", "wpa_key_mgmt=WPA-PSK", "rsn_pairwise=CCMP", f"wpa_psk={WPA_KEY}"]
        start_program(host, ["hostapd"], [*lines, *settings], "AP-ENABLED")
        return host

    def add_station(self, access_point, has_four_addresses=False):
        """Returns a host that is associated with `access_point`."""
        host = self.add_radio_host()
        self.connect_radios(access_point, host)
        if has_four_addresses:
            host.run_command(f"iw {RADIO} set 4addr on")
        lines = ["p2p_disabled=1", "network={", 'ssid="vento"', f"psk={WPA_KEY}"]
        lines += [f"scan_freq={FREQUENCY_MHZ}", f"freq_list={FREQUENCY_MHZ}", "}"]
        start_program(host, ["wpa_supplicant", "-i", RADIO, "-c"], lines, "CTRL-EVENT-CONNECTED")
        return host

    def add_vlans(self, first, second, vlan_ids):
        """Adds a trunk with the interfaces "mesh-vlanID", which share one MAC address."""
        self.add_link(first, second, "trunk")
        for host, peer in ((first, second), (second, first)):
            for vlan_id in vlan_ids:
                host.run_command(
                    f"ip link add link trunk-{peer.name} name mesh-vlan{vlan_id} up type vlan id {vlan_id}"
                )

    def add_wireguard_link(self, first, second, device="mesh-wg", allowed_prefixes="::/0"):
        """Makes the hosts peers over a new IPv4 link."""
        self.add_link(first, second, "wan")
        ends = (first, second)
        public_keys = [create_wireguard_device(host, device) for host in ends]
        subnet = f"198.18.{len(self.hosts) * int(first.name) + int(second.name)}"
        port = get_wireguard_port(device)
        for side, (host, peer) in enumerate((ends, ends[::-1])):
            run_script(
                host,
                f"ip address add {subnet}.{1 + side}/30 dev wan-{peer.name}",
                f"wg set {device} peer {public_keys[1 - side]} allowed-ips {allowed_prefixes}"
                f" endpoint {subnet}.{2 - side}:{port}",
            )


def get_wireguard_port(device):
    return 50000 + sum(device.encode())


def create_wireguard_device(host, device):
    """Keeps an existing device. Returns its public key."""
    key_path = host.directory / f"{device}.key"
    if not key_path.exists():
        run_script(
            host,
            f"umask 077; wg genkey > {key_path}",
            f"ip link add {device} up type wireguard",
            f"wg set {device} listen-port {get_wireguard_port(device)} private-key {key_path}",
        )
    return host.run_command(f"wg show {device} public-key").stdout.strip()


def wait_for_one_network(hosts, timeout_s=30):
    """Like wait_until_settled, but only the first host sends packets."""

    def is_one_network():
        statuses = [host.get_report("status") for host in hosts]
        locators = {locator for status in statuses for locator in status["locators"]}
        return (
            all(len(status["locators"]) == 1 for status in statuses)
            and len({status["network_id"] for status in statuses}) == 1
            and len(locators) == len(hosts)
            and all(map(hosts[0].send_ping, locators))
        )

    wait_until(is_one_network, timeout_s)


def start_daemons(hosts, *flags):
    for host in hosts:
        host.start_daemon(*flags)
    wait_for_one_network(hosts)
    wait_for_tunnels(hosts)


def start_program(host, arguments, config_lines, ready_text):
    """Appends the path of a file with `config_lines` to `arguments`, and waits for `ready_text`."""
    config_path, log_path = (host.directory / f"{arguments[0]}.{suffix}" for suffix in ("conf", "log"))
    config_path.write_text("\n".join(config_lines) + "\n")
    with log_path.open("w") as log:
        host.start_process([*arguments, config_path], stdout=log)
    wait_until(lambda: ready_text in log_path.read_text())
