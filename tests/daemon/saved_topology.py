"""Collections of `ventoctl topology`, as it saves them."""

import json
import subprocess

from daemon_network import VENTOCTL


def format_id(index):
    return f"{index + 1:016x}"


def create_graph(node_count, pairs):
    """Router N has the name rN. Router 0 is the gateway of all others."""
    nodes = [
        {
            "id": format_id(index),
            "label": f"r{index}",
            "local_addresses": [f"fd76:0:0:0:1::{index // 50:x}{index % 50:02x}"],
            "properties": {
                "has_replied": True,
                "unique_name": f"r{index}-{index:014x}",
                "group_ids": [format_id(100_000 + index // 50), *map(format_id, range(5))],
                "version": "0.4.0",
                "cpu_percent": 20,
                "is_gateway": index == 0,
                "gateway": format_id(0) if index else None,
                "location": None,
            },
        }
        for index in range(node_count)
    ]
    links = [
        {
            "source": format_id(source),
            "target": format_id(target),
            "cost": 16,
            "properties": {"loss_percent": 0, "rate_kbit": 264_000, "traffic_kbit": 1000},
        }
        for pair in pairs
        for source, target in (pair, pair[::-1])
    ]
    return {"type": "NetworkGraph", "nodes": nodes, "links": links}


def list_links(graph, first, second):
    return [
        link
        for link in graph["links"]
        if {link["source"], link["target"]} == {format_id(first), format_id(second)}
    ]


def remove_router(graph, index):
    graph["nodes"] = [node for node in graph["nodes"] if node["id"] != format_id(index)]
    graph["links"] = [
        link for link in graph["links"] if format_id(index) not in (link["source"], link["target"])
    ]


def compare_graphs(directory, before, now, *options):
    for name, graph in (("before.json", before), ("now.json", now)):
        (directory / name).write_text(graph if isinstance(graph, str) else json.dumps(graph))
    command = [VENTOCTL, "topology", "--compare=before.json", "--input=now.json", *options]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True)
