"""Topologies and running meshes for the stable address experiments."""

import json
import random
import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager

from acceptance.topology import Document, generate_scenario
from stable_connections import require
from vento_lab import Daemon, Mesh, Ventod, parse_scenario
from vento_lab.stable_probe import read_stable_address


def make_chain(node_count: int, steps: Sequence[int] = (1,), is_ring: bool = False) -> Document:
    """Links each node to those `steps` further on."""
    return {
        "nodes": [{"id": node} for node in range(node_count)],
        "links": [
            {"source": node, "target": (node + step) % node_count}
            for node in range(node_count)
            for step in steps
            if is_ring or node + step < node_count
        ],
    }


def generate_topology(kind: str, seed: int, **options: object) -> Document:
    return generate_scenario(kind, seed, link_profile="ideal", **options) | {"flows": []}


@contextmanager
def start_mesh(
    document: Document, *flags: str, is_relayed: bool = False, daemon: Daemon | None = None
) -> Iterator[Mesh]:
    scenario = parse_scenario(document)
    relayed_links = [link.ends for link in scenario.links if is_relayed]
    with Mesh(scenario, daemon or Ventod(flags), relayed_links=relayed_links) as mesh:
        wait_for_moves(mesh)
        for node in [] if daemon else scenario.initial_nodes:
            require(
                mesh.wait_until(lambda: read_stable_address(mesh, node), 70), f"node {node} has no tunnel"
            )
        yield mesh


def wait_for_moves(mesh: Mesh, nodes: Iterable[int] = ()) -> None:
    """Waits until the mesh has settled and `nodes` have released their old locators."""
    require(mesh.wait_until_settled(120), "the mesh did not settle within 120 s")
    for node in nodes:
        require(
            mesh.wait_until(lambda: len(get_locators(mesh, node)) == 1, 60), f"node {node} has two locators"
        )


def get_locators(mesh: Mesh, node: int) -> list[str]:
    return list(mesh.run_ventoctl(node, "status")["locators"])


def read_log(mesh: Mesh) -> Iterator[tuple[int, Document]]:
    for line in (mesh.record.directory / "daemons.log").read_text().split("\n")[:-1]:
        if match := re.fullmatch(r"\S+ node (\d+): (\{.*\})", line):
            yield int(match[1]), json.loads(match[2])


def add_joiners(document: Document, count: int, parents: list[int], seed: int) -> range:
    """Adds stopped nodes, each linked to one of `parents` or to an earlier joiner."""
    generator = random.Random(seed)
    joiners = range(len(document["nodes"]), len(document["nodes"]) + count)
    for node in joiners:
        document["nodes"].append({"id": node, "up": False})
        document["links"].append(
            {"source": node, "target": generator.choice([*parents, *range(joiners.start, node)])}
        )
    return joiners
