"""Anonymous network namespaces, links and ventod processes, and the faults that act on them."""

import contextlib
import ctypes
import os
import random
import signal
import subprocess
from pathlib import Path

from audit_radio import open_tap, set_carrier

CLONE_NEWNET = 0x40000000
# On every node, the interface to node N has the index INTERFACE_INDEX_BASE + N.
INTERFACE_INDEX_BASE = 1000
CUT_RULES = """table ip6 audit {
  set cut { type iface_index; }
  chain ingress_filter { type filter hook prerouting priority -500; iif @cut drop; }
}
"""
LIBC = ctypes.CDLL(None, use_errno=True)


def call_libc(name, *arguments):
    if getattr(LIBC, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


def create_namespace():
    """Moves the calling thread into a new network namespace and returns a descriptor for it."""
    call_libc("unshare", CLONE_NEWNET)
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def run_command(command, script=""):
    result = subprocess.run(command, input=script, text=True, capture_output=True)
    if result.returncode != 0:
        raise RuntimeError(f"{command} with input {script!r} failed: {result.stderr}")
    return result.stdout


class Network:
    """The constructor leaves the process in an empty namespace, so no packet can reach the host."""

    def __init__(self, plan, binary_directory, state_directory, log_directory):
        self.plan, self.binary_directory = plan, binary_directory
        self.state_directory, self.log_directory = state_directory, log_directory
        self.generator = random.Random(plan["name"])
        self.namespaces = [create_namespace() for _ in range(plan["node_count"])]
        self.control_namespace = create_namespace()
        self.processes, self.snapshots, self.paused_nodes = {}, {}, set()
        self.powered_nodes, self.down_ends, self.cut_ends = set(), set(), set()
        self.ends = [end for link in plan["links"] for end in (tuple(link), tuple(reversed(link)))]
        self.key_file = state_directory / "mesh.key"
        self.key_file.touch(0o600)
        self.key_file.write_text(run_command([binary_directory / "ventoctl", "keygen"]))
        self.taps = {}  # (node, peer) -> descriptor, if the links are radio links
        if plan["has_radio_links"]:
            self.create_taps()
        else:
            self.create_veth_pairs()

    def create_taps(self):
        for node, peer in self.ends:
            with self.enter_node(node):
                self.taps[node, peer] = open_tap(f"mesh{peer}", INTERFACE_INDEX_BASE + peer)

    def update_carriers(self, node):
        """As with veth, the neighbors of node have a carrier while its end of their link is up."""
        for end in self.taps:
            if end[0] == node:
                set_carrier(self.taps[end[::-1]], node in self.powered_nodes and end not in self.down_ends)

    def create_veth_pairs(self):
        script = "".join(
            f"link add {self.describe_end(*link)} type veth peer {self.describe_end(*reversed(link))}\n"
            for link in self.plan["links"]
        )
        run_command(["ip", "-batch", "-"], script)

    def describe_end(self, node, peer):
        namespace = f"/proc/{os.getpid()}/fd/{self.namespaces[node]}"
        return f"name mesh{peer} index {INTERFACE_INDEX_BASE + peer} netns {namespace}"

    @contextlib.contextmanager
    def enter_node(self, node):
        call_libc("setns", self.namespaces[node], CLONE_NEWNET)
        try:
            yield
        finally:
            call_libc("setns", self.control_namespace, CLONE_NEWNET)

    def run_ip(self, node, lines):
        with self.enter_node(node):
            run_command(["ip", "-6", "-batch", "-"], "\n".join(lines) + "\n")

    def run_nft(self, node, script):
        with self.enter_node(node):
            run_command(["nft", "-f", "-"], script + "\n")

    def get_state_file(self, node):
        return self.state_directory / str(node) / "state"

    def snapshot_states(self):
        paths = {node: self.get_state_file(node) for node in self.processes}
        self.snapshots = {node: path.read_bytes() for node, path in paths.items()}

    def prepare_state(self, node, state, clone_origin):
        path = self.get_state_file(node)
        if state == "empty":
            path.unlink()
        elif state == "stale":
            path.write_bytes(self.snapshots[node])
        elif state == "cloned":
            path.write_bytes(self.get_state_file(clone_origin).read_bytes())
        elif state == "corrupt":
            content = bytearray(path.read_bytes())
            index = self.generator.randrange(len(content))
            content[index] ^= 1 << self.generator.randrange(8)
            path.write_bytes(self.generator.choice([content, content[:index]]))

    def start_daemon(self, node):
        if node not in self.powered_nodes:
            self.powered_nodes.add(node)
            peers = [end[1] for end in self.ends if end[0] == node and end not in self.down_ends]
            self.run_ip(node, [f"link set mesh{peer} up" for peer in peers])
            self.update_carriers(node)
        command = ["setpriv", "--pdeathsig", "KILL", self.binary_directory / "ventod", "--log-format", "json"]
        command += ["--key-file", self.key_file, "--state-dir", self.get_state_file(node).parent]
        if self.plan["group_sizes"]:
            command += ["--group-sizes", self.plan["group_sizes"]]
        if self.plan["lease_s"]:
            command += ["--lease-seconds", str(self.plan["lease_s"])]
        command += ["--socket", self.state_directory / f"{node}.sock", "mesh*"]
        with self.enter_node(node), open(self.log_directory / f"{node}.log", "ab") as log:
            # In the caller's process group, a paused daemon would get SIGCONT when that group is orphaned.
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def clear_kernel_state(self, node):
        self.powered_nodes.discard(node)
        self.update_carriers(node)
        with self.enter_node(node):
            rows = Path("/proc/thread-self/net/dev").read_text().splitlines()[2:]
        names = [row.split(":")[0].strip() for row in rows]
        lines = [f"link set {name} down" for name in reversed(names)]
        lines += [f"link delete {name}" for name in names if name.startswith("vento")]
        self.run_ip(node, [*lines, "route flush table all"])
        self.run_nft(node, "add table inet vento\ndelete table inet vento")

    def apply_node_operation(self, operation, node):
        """Returns the daemon's exit status for the operation "stop", and otherwise None."""
        name = operation["op"]
        if name == "restart":
            self.prepare_state(node, operation["state"], operation["clone_origin"])
        if name in ("start", "restart"):
            self.start_daemon(node)
        elif node not in self.processes:
            return None  # The daemon has crashed, and the record already says so.
        elif name == "pause":
            self.paused_nodes.add(node)
            self.processes[node].send_signal(signal.SIGSTOP)
        elif name == "resume":
            self.paused_nodes.remove(node)
            self.processes[node].send_signal(signal.SIGCONT)
            # A daemon that is paused while it installs a locator kills itself; a service manager restarts it.
            if self.processes[node].poll() == -signal.SIGKILL:
                self.start_daemon(node)
        else:
            process = self.processes.pop(node)
            process.send_signal(signal.SIGTERM if name == "stop" else signal.SIGKILL)
            process.wait(timeout=60)
            if name == "power_off":
                self.clear_kernel_state(node)
            if name == "stop":
                return process.returncode
        return None

    def apply_link_operation(self, name, link):
        forward, backward = tuple(link), tuple(reversed(link))
        if name == "link_down":
            self.down_ends.add(forward)
            self.run_ip(link[0], [f"link set mesh{link[1]} down"])
            self.update_carriers(link[0])
            return
        for node, peer in [backward] if name == "link_cut_one_way" else [forward, backward]:
            element = f"element ip6 audit cut {{ {INTERFACE_INDEX_BASE + peer} }}"
            if name != "link_up":
                self.cut_ends.add((node, peer))
                self.run_nft(node, f"{CUT_RULES}add {element}")
                continue
            if (node, peer) in self.cut_ends:
                self.run_nft(node, f"delete {element}")
            if (node, peer) in self.down_ends and node in self.powered_nodes:
                self.run_ip(node, [f"link set mesh{peer} up"])
            self.cut_ends.discard((node, peer))
            self.down_ends.discard((node, peer))
            self.update_carriers(node)

    def kill_daemons(self):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()
