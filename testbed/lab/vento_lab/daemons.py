"""How to run each routing daemon."""

import base64
import json
import os
import secrets
import subprocess
from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from ipaddress import IPv4Address, IPv6Address, IPv6Network
from pathlib import Path

from .errors import LabError
from .network import INTERFACE_PREFIX, get_interface_name
from .programs import find_system_program, get_program_path
from .sandbox import Command
from .scenario import Link, Scenario
from .uplinks import UPSTREAM_ADDRESS

_FIRST_PRIVATE_AS = 4_200_000_000


@dataclass(frozen=True)
class NodeFiles:
    """`directory` is private to one node and survives restarts."""

    directory: Path

    @property
    def state_directory(self) -> Path:
        return self.directory / "state"

    @property
    def socket_path(self) -> Path:
        return self.directory / "control.sock"

    @property
    def key_path(self) -> Path:
        return self.directory / "mesh.key"

    def list_ventod_options(self) -> list[str]:
        return [
            f"--key-file={self.key_path}",
            f"--state-dir={self.state_directory}",
            f"--socket={self.socket_path}",
            "--log-format=json",
        ]

    def get_ventoctl_command(self) -> Command:
        return [get_program_path("ventoctl"), f"--socket={self.socket_path}"]


class Daemon(ABC):
    name: str
    # The recorder ignores other addresses and routes.
    address_space = IPv6Network("fd76::/16")
    # Whether each flow is also sent to its target's stable address.
    has_stable_addresses = False
    # The size of the sample of pairs, and the probes per second that all hosts together send to it.
    probe_pair_count = 5000
    probe_rate_pps = 100
    # The most mover probe rounds per second on each host.
    mover_probe_rate = 2000
    # For how long the checker must report a settled mesh before the lab accepts that.
    settle_hold_s = 1.0
    # Settings of the relay, in addition to the attributes of each link.
    relay_attributes: Mapping[str, float] = {}
    # Whether a daemon's scheduling weight grows with its number of links.
    has_cpu_share_per_link = False
    # The `ip` commands that create the devices which the daemon would otherwise create at its start.
    device_commands: Sequence[str] = ()
    # The arguments that make a node a gateway. Without them, a scenario may have no gateway and no CPU limit.
    gateway_arguments: Sequence[str] = ()

    @abstractmethod
    def prepare_command(self, node: int, files: NodeFiles, interfaces: Sequence[str]) -> Command:
        """Writes any configuration files and returns a command that runs in the foreground."""

    def get_static_address(self, node_index: int) -> IPv6Address | None:
        """Returns the address to configure for a daemon that does not assign its own."""
        return None


class Ventod(Daemon):
    name = "vento"
    # Without access to this device, the daemon routes only locators.
    has_stable_addresses = os.access("/dev/net/tun", os.R_OK | os.W_OK)
    device_commands = (
        "tuntap add vento-lookup mode tun",
        "link set vento-lookup txqueuelen 4096 mtu 1444 addrgenmode none",
        "link set vento-lookup up",
        "link add vento-stable mtu 1444 type vxlan external gpe nolearning udp6zerocsumrx dstport 26903",
        "link set vento-stable addrgenmode none",
        "link set vento-stable up",
    )
    gateway_arguments = ("--announce=default", f"--health-check={UPSTREAM_ADDRESS}")

    def __init__(
        self, arguments: Sequence[str] = (), program: Path | None = None, key: bytes | None = None
    ) -> None:
        self._command: Command = [program or get_program_path("ventod"), *arguments]
        # If set, the nodes outside `upgraded_nodes` run it. Each start adds its node to that set.
        self.first_program: Path | None = None
        self.upgraded_nodes: set[int] = set()
        self._key = base64.b64encode(key or secrets.token_bytes(32))

    def check_arguments(self) -> None:
        """Has ventod validate its arguments, before any namespace is created."""
        command: Command = [*self._command, "--check-config", "--open", f"{INTERFACE_PREFIX}*"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise LabError(result.stderr.strip())

    def prepare_command(self, node: int, files: NodeFiles, interfaces: Sequence[str]) -> Command:
        files.key_path.touch(0o600)
        files.key_path.write_bytes(self._key + b"\n")
        program, *arguments = self._command
        if self.first_program and node not in self.upgraded_nodes:
            program = self.first_program
        self.upgraded_nodes.add(node)
        return [program, *arguments, *files.list_ventod_options(), f"{INTERFACE_PREFIX}*"]


def _get_babel_interface_type(link: Link) -> str:
    """A wired link is down when two of three hellos are lost; a wireless link only gets a higher cost."""
    if link.segment:
        return "wireless split-horizon false"
    return "wireless" if link.attributes.keys() & {"loss_percent", "multicast_loss_percent"} else "wired"


class _HostRouteDaemon(Daemon):
    """Routes one static address per node."""

    # A hub with the share of a leaf reads its hellos late, and its links flap.
    has_cpu_share_per_link = True

    def get_static_address(self, node_index: int) -> IPv6Address:
        return self.address_space[node_index + 1]


class Babeld(_HostRouteDaemon):
    """journal/peer-comparison.md gives the effect of each setting."""

    name = "babeld"
    # babeld sends its whole table as one burst in a fixed order, so a shorter queue drops the same routes
    # every time. This stands for a traffic shaper on the router that gives precedence to Babel.
    relay_attributes = {"control_queue_byte_count": 256 * 1024}

    def __init__(
        self, scenario: Scenario, hello_interval_s: float | None = None, stagger_s: float = 0
    ) -> None:
        """The first starts of the initial nodes are spread evenly over `stagger_s`."""
        nodes = scenario.initial_nodes
        self._start_delays_s = {node: stagger_s * index / len(nodes) for index, node in enumerate(nodes)}
        self._interface_types = {
            get_interface_name(link): _get_babel_interface_type(link) for link in scenario.links
        }
        self._program = find_system_program("babeld", "babeld")
        self._timers = [] if hello_interval_s is None else [f"-h{hello_interval_s}", f"-H{hello_interval_s}"]
        if hello_interval_s is not None and hello_interval_s < 1:
            # By default babeld sends its whole table after every fourth hello.
            self._timers += ["-C", "default update-interval 4"]

    def prepare_command(self, node: int, files: NodeFiles, interfaces: Sequence[str]) -> Command:
        config_path = files.directory / "babeld.conf"
        # Split horizon is safe on a point-to-point link.
        statements = [
            "skip-kernel-setup true",
            "random-id true",
            "link-detect true",
            "default split-horizon true",
        ]
        statements += [f"interface {name} type {self._interface_types[name]}" for name in interfaces]
        if not interfaces:
            # babeld refuses to start without an interface.
            statements.append("interface lo")
        statements += [f"redistribute local ip {self.address_space} allow", "redistribute local deny"]
        config_path.write_text("\n".join([*statements, ""]))
        delay_s = self._start_delays_s.pop(node, 0)
        return [
            *(["/bin/sh", "-c", 'sleep "$0"; exec "$@"', f"{delay_s:.3f}"] if delay_s else []),
            self._program,
            "-I",
            "",
            "-S",
            files.state_directory / "state",
            "-c",
            config_path,
            *self._timers,
        ]


def _get_bgp_cost(link: Link) -> int:
    """Follows the link's rate and loss, so that BIRD chooses paths like those of Vento."""
    rate_factor = min(max(8000 / link.attributes.get("rate_kbit", 8000), 1), 62.5)
    delivered_share = max(1 - link.attributes.get("loss_percent", 0) / 100, 0.5)
    return round(16 * rate_factor / delivered_share**12)


class Bird(_HostRouteDaemon):
    """One AS per node and one eBGP session per link, as in RFC 7938, with BFD and with link costs in AIGP."""

    name = "bird"

    def __init__(self, scenario: Scenario) -> None:
        if any(link.segment for link in scenario.links):
            raise LabError("links[].segment: not supported for bird")
        self._node_links = scenario.node_links
        self._node_indexes = {node: index for index, node in enumerate(scenario.nodes)}
        self._program = find_system_program("bird", "bird2")
        self._ip_program = find_system_program("ip", "iproute2")

    def prepare_command(self, node: int, files: NodeFiles, interfaces: Sequence[str]) -> Command:
        index = self._node_indexes[node]
        # BIRD originates AIGP only for a route that has an IGP metric.
        config = f"""
            log stderr all;
            router id {IPv4Address(index + 1)};
            protocol device {{ }}
            protocol kernel {{ ipv6 {{ export where source != RTS_STATIC; }}; }}
            protocol bfd {{ interface "{INTERFACE_PREFIX}*" {{ interval 20 ms; multiplier 7; }}; }}
            protocol static {{
              ipv6; route {self.get_static_address(index)}/128 unreachable {{ igp_metric = 1; }};
            }}"""
        address_commands = ""
        for link in self._node_links[node]:
            peer, name = link.get_peer(node), get_interface_name(link)
            address, peer_address = (f"fe80::{1 + link.ends.index(end)}" for end in (node, peer))
            address_commands += f"address replace {address}/64 dev {name} nodad\n"
            config += f"""
                protocol bgp {{
                  local {address} as {_FIRST_PRIVATE_AS + index};
                  neighbor {peer_address} as {_FIRST_PRIVATE_AS + self._node_indexes[peer]};
                  interface "{name}"; bfd yes; check link yes;
                  connect delay time 1; connect retry time 1; error wait time 1, 1;
                  ipv6 {{ import all; export all; aigp originate; cost {_get_bgp_cost(link)}; }};
                }}"""
        config_path, batch_path = files.directory / "bird.conf", files.directory / "addresses"
        config_path.write_text(config)
        batch_path.write_text(address_commands)
        command: Command = [self._program, "-f", "-c", config_path, "-s", files.socket_path]
        return [
            "/bin/sh",
            "-c",
            '"$0" -batch "$1" && shift && exec "$@"',
            self._ip_program,
            batch_path,
            *command,
        ]


class Yggdrasil(Daemon):
    name = "yggdrasil"
    address_space = IPv6Network("200::/7")
    # Each pair costs a session, and the relay cannot exempt encrypted probes from a link's rate.
    probe_pair_count = 40
    probe_rate_pps = 20
    settle_hold_s = 5.0

    def __init__(self, scenario: Scenario) -> None:
        # If both ends of a link dial at once, both connections fail. The lab starts all daemons at the same
        # instant, so their retries would collide too.
        self._dialing_nodes = {
            get_interface_name(link): link.ends if link.segment else link.ends[:1] for link in scenario.links
        }
        self._program = find_system_program("yggdrasil", "yggdrasil")

    def prepare_command(self, node: int, files: NodeFiles, interfaces: Sequence[str]) -> Command:
        config_path = files.directory / "yggdrasil.json"
        if not config_path.exists():
            config = json.loads(subprocess.check_output([self._program, "-genconf", "-json"]))
            config["AdminListen"] = "none"
            defaults = config["MulticastInterfaces"][0]
            dialing_names = "|".join(name for name in interfaces if node in self._dialing_nodes[name])
            config["MulticastInterfaces"] = [
                defaults | {"Regex": f"^({dialing_names})$"},
                defaults | {"Regex": f"^{INTERFACE_PREFIX}", "Listen": False},
            ]
            config_path.write_text(json.dumps(config))
        # Go would otherwise start a thread per host core in every daemon.
        return ["env", "GOMAXPROCS=4", self._program, "-useconffile", config_path]
