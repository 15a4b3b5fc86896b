"""A merge over a 64 kbit/s bridge that user traffic fills, with lookups of stable addresses across it."""

import json

from benchmark_cases import CASES, MeshSize, generate_scenario
from vento_lab import Ventod, get_program_path, parse_scenario
from vento_lab.runner import RunOptions, run_scenario
from vento_lab.stable_probe import read_stable_address


def test_control_traffic_yields_to_flows_that_fill_the_bridge(tmp_path):
    case = next(case for case in CASES if case.name == "slow-merge")
    scenario = parse_scenario(
        generate_scenario(get_program_path("vento-sim"), case, 3, MeshSize(0.1), "--link-profile=ideal")
    )
    bridge = next(link for link in scenario.links if "rate_kbit" in link.attributes)
    neighbor_down_counts = []

    def inspect_mesh(mesh):
        for node in scenario.nodes:
            assert mesh.wait_until(lambda: read_stable_address(mesh, node), 100)
        statuses = [mesh.run_ventoctl(node, "status") for node in bridge.ends]
        neighbor_down_counts.append([status["counters"]["neighbor_downs"] for status in statuses])

    options = RunOptions(report_path=tmp_path / "report.json", idle_duration_s=0, is_quiet=True)
    assert run_scenario(scenario, Ventod(), options, inspect_mesh) == 0
    report = json.loads(options.report_path.read_text())
    assert report["worst_flow_loss_percent"] < 1
    assert report["settled_s"] < 30
    assert neighbor_down_counts[0] == neighbor_down_counts[1]
