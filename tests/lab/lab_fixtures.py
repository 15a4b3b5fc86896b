"""Scenarios, a daemon with static routes, and command helpers for the tests of the lab."""

import json
import subprocess

from vento_lab import Daemon, get_program_path

LAB = get_program_path("vento-lab")


def get_address(node):
    return Daemon.address_space[node + 1]


class StaticChain(Daemon):
    """Installs the routes of a chain once. Results then depend on the lab alone, not on a protocol."""

    name = "babeld"

    def __init__(self, node_count):
        self.node_count = node_count

    def get_static_address(self, node_index):
        return get_address(node_index)

    def prepare_command(self, node, files, interfaces):
        commands = [f"ip address replace fe80::{node + 1}/64 dev {name}" for name in interfaces]
        for target in set(range(self.node_count)) - {node}:
            neighbor = node + 1 if target > node else node - 1
            next_hop = f"via fe80::{neighbor + 1} dev mesh{min(node, neighbor)}"
            commands.append(f"ip route replace {get_address(target)} {next_hop}")
        return ["sh", "-ec", "; ".join([*commands, "exec sleep infinity"])]


def wait_until_addresses_are_local(mesh):
    """The kernel activates a new address from a work queue, which other namespaces can delay by seconds."""

    def has_all_local_routes(node):
        def list_lines(arguments):
            return mesh.run_process(node, ["ip", "-6", "-oneline", *arguments.split()]).stdout.splitlines()

        return len(list_lines("route show table local type local")) == len(list_lines("address"))

    assert mesh.wait_until(lambda: all(map(has_all_local_routes, mesh.scenario.nodes)), 60)


def wait_until_ready(mesh):
    assert mesh.wait_until_settled()
    wait_until_addresses_are_local(mesh)


def can_cross_middle_node(mesh):
    return mesh.run_process(0, ["ping", "-c1", "-W1", str(get_address(2))]).returncode == 0


def create_chain(node_count, first_link=None, **fields):
    links = [{"source": node, "target": node + 1} for node in range(node_count - 1)]
    links[0].update(first_link or {})
    return {"nodes": [{"id": node} for node in range(node_count)], "links": links, **fields}


def write_scenario(directory, document):
    path = directory / "input.json"
    path.write_text(json.dumps(document))
    return path


def run_lab(*arguments, **options):
    return subprocess.run([LAB, *arguments], capture_output=True, text=True, timeout=300, **options)


def read_lines(path, line_type):
    return [line for line in map(json.loads, path.read_text().splitlines()) if line["type"] == line_type]
