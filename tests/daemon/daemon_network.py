"""Builds a network step by step from the lab's namespaces and sandbox, without a scenario."""

import json
import shlex
import signal
import subprocess
import time
from contextlib import ExitStack, closing, contextmanager
from itertools import permutations

from vento_lab import get_program_path
from vento_lab.daemons import NodeFiles
from vento_lab.namespaces import Namespace, enter_private_mounts, enter_user_namespace
from vento_lab.sandbox import Sandbox

VENTOD = get_program_path("ventod")
VENTOCTL = get_program_path("ventoctl")
# For tests that need one hop to be nearer than two. A stalled host can stretch the measurement of a rate.
EQUAL_COST_FLAGS = ("--interface-cost", "mesh*=16")
LINK_PORT = 26901


def wait_until(predicate, timeout_s=30):
    """Returns the first true result of predicate. The default timeout is that of route convergence."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"the condition was false for {timeout_s} s"
        time.sleep(0.05)
    return result


def is_settled(hosts):
    """True if each host has one locator, all of one network, and every pair exchanges packets."""
    statuses = {host: host.get_report("status") for host in hosts}
    if any(len(status["locators"]) != 1 or not status["group_ids"] for status in statuses.values()):
        return False
    locators = {host: status["locators"][0] for host, status in statuses.items()}
    if len({status["network_id"] for status in statuses.values()}) > 1 or len(set(locators.values())) < len(
        hosts
    ):
        return False
    return all(source.send_ping(locators[target]) for source, target in permutations(hosts, 2))


def wait_until_settled(hosts, timeout_s=30):
    wait_until(lambda: is_settled(hosts), timeout_s)


def wait_for_tunnels(hosts):
    """Waits until each tunnel setup has succeeded or reported an error."""

    def is_pending(host):
        status = host.get_report("status")
        return status["is_tunnel_postponed"] and not status["stable_address_error"]

    wait_until(lambda: not any(map(is_pending, hosts)), 70)


def start_mesh(hosts, *flags):
    for host in hosts:
        host.start_daemon(*flags)
    wait_until_settled(hosts)
    wait_for_tunnels(hosts)


def generate_key():
    return subprocess.check_output([VENTOCTL, "keygen"], text=True)


class Host:
    """A network namespace. Its interface to the host named X is "mesh-X"."""

    def __init__(self, network, name):
        self.network = network
        self.name = name
        self.namespace = network.resources.enter_context(closing(Namespace()))
        self.directory = network.directory / name
        self.files = NodeFiles(self.directory)
        self.state_directory = self.files.state_directory
        self.state_directory.mkdir(parents=True)
        self.socket_path = self.files.socket_path
        self.log_path = self.directory / "log"
        self.config_path = self.directory / "vento.toml"
        self.key_path = self.files.key_path
        for path in (self.log_path, self.config_path, self.key_path):
            path.touch(mode=0o600)
        self.key_path.write_text(network.mesh_key)
        # The flag would replace the `key-file` of the configuration, or its absence.
        self.passes_key_flag = True
        self.daemon = None

    def run_command(self, command, check=True, stdin_text=""):
        arguments = shlex.split(command) if isinstance(command, str) else command
        with self.namespace.enter():
            result = self.network.sandbox.run_process(arguments, stdin_text, timeout_s=120)
        assert not check or result.returncode == 0, f"{command} failed: {result.stdout}{result.stderr}"
        return result

    def start_process(self, arguments, **options):
        with self.namespace.enter():
            return self.network.sandbox.start_process(arguments, text=True, **options)

    def query_ip(self, arguments):
        return json.loads(self.run_command(f"ip -json -6 {arguments}").stdout or "[]")

    def get_kernel_locators(self):
        addresses = self.query_ip("address show dev lo")[0]["addr_info"]
        return [address["local"] for address in addresses if address["local"].startswith("fd76:")]

    def send_ping(self, address):
        return self.run_command(f"ping -n -c 1 -W 0.5 {address}", check=False).returncode == 0

    def add_firewall_rule(self, hook, rule):
        self.run_command(
            [
                "nft",
                f"table inet test {{ chain on_{hook} {{ type filter hook {hook} priority 0; {rule}; }}; }}",
            ]
        )

    @contextmanager
    def force_ipv6_setting(self, setting, value):
        """Sets INTERFACE/NAME and makes it read-only, as in a container, so the daemon cannot restore it."""
        path = f"/proc/sys/net/ipv6/conf/{setting}"
        self.run_command(["sh", "-ec", f"exec 3> {path}; mount -o bind,ro {path} {path}; echo {value} >&3"])
        yield
        self.run_command(["umount", path])

    def start_daemon(self, *flags, environment=()):
        arguments = [VENTOD, "--config", self.config_path, *self.files.list_ventod_options(), *flags]
        if not self.passes_key_flag:
            arguments.remove(f"--key-file={self.key_path}")
        if "interfaces" not in self.config_path.read_text():
            arguments.append("mesh*")
        with self.log_path.open("a") as log:
            self.daemon = self.start_process(["env", *environment, *arguments], stderr=log)
        wait_until(lambda: self.run_ventoctl("status").returncode == 0)

    def stop_daemon(self, signal_number=signal.SIGTERM):
        self.daemon.send_signal(signal_number)
        assert self.daemon.wait(30) == (-signal.SIGKILL if signal_number == signal.SIGKILL else 0)

    def reload_daemon(self, config_text=""):
        """Returns the reload error, or None."""
        self.config_path.write_text(config_text)
        previous_count = len(self.get_events("reloaded", "reload_failed"))
        self.daemon.send_signal(signal.SIGHUP)
        wait_until(lambda: len(self.get_events("reloaded", "reload_failed")) > previous_count)
        return self.get_report("status")["reload_error"]

    def run_ventoctl(self, *arguments):
        assert self.daemon.poll() is None, f"ventod on {self.name} exited with {self.daemon.returncode}"
        return self.run_command([*self.files.get_ventoctl_command(), *arguments], check=False)

    def get_report(self, *arguments):
        result = self.run_ventoctl(*arguments, "--json")
        assert result.stdout, result.stderr
        return json.loads(result.stdout)

    def get_locator(self):
        return wait_until(lambda: self.get_report("status")["locators"])[0]

    def get_counter(self, name):
        return self.get_report("status")["counters"][name]

    def get_rejection_reasons(self):
        return [peer["reason"] for peer in self.get_report("status")["rejected_peers"]]

    def read_log(self):
        return [json.loads(line) for line in self.log_path.read_text().split("\n")[:-1]]

    def get_events(self, *kinds):
        return [record["detail"] for record in self.read_log() if record.get("kind") in kinds]


class Network:
    def __init__(self):
        enter_user_namespace()
        self.resources = ExitStack()
        # Its clean-up process must not see the mounts in its directories.
        self.sandbox = Sandbox()
        self.resources.enter_context(enter_private_mounts())
        # Its path is short enough for the 107 bytes of a Unix socket address, unlike pytest's tmp_path.
        self.directory = self.sandbox.disk_directory
        self.hosts = []
        self.mesh_key = generate_key()

    def add_host(self):
        self.hosts.append(Host(self, str(len(self.hosts))))
        return self.hosts[-1]

    def add_link(self, first, second, name_prefix="mesh"):
        first_name, second_name = f"{name_prefix}-{second.name}", f"{name_prefix}-{first.name}"
        first.run_command(
            f"ip link add {first_name} up type veth peer {second_name} netns {second.namespace.path}"
        )
        second.run_command(f"ip link set {second_name} up")

    def add_segment(self, hosts):
        """Connects hosts to the bridge of a new host, which it returns. A host may be listed twice."""
        switch = self.add_host()
        switch.run_command("ip link add name segment up type bridge mcast_snooping 0")
        for index, host in enumerate(hosts):
            self.add_link(host, switch, f"mesh{index}")
            switch.run_command(f"ip link set mesh{index}-{host.name} master segment")
        return switch

    def add_chain(self, host_count):
        hosts = [self.add_host() for _ in range(host_count)]
        for first, second in zip(hosts, hosts[1:]):
            self.add_link(first, second)
        return hosts

    def start_chain(self, host_count, *flags):
        hosts = self.add_chain(host_count)
        start_mesh(hosts, *flags)
        return hosts

    def close(self):
        self.sandbox.kill_processes()
        for host in self.hosts[:5]:
            print(
                f"--- end of the log of host {host.name}",
                *host.log_path.read_text().splitlines()[-25:],
                sep="\n",
            )
        self.resources.close()
        self.sandbox.close()
