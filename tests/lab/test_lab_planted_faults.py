"""Faults that are planted in the real kernel must reach the verdict."""

import json

import pytest
from lab_fixtures import (
    StaticChain,
    can_cross_middle_node,
    create_chain,
    get_address,
    read_lines,
    wait_until_addresses_are_local,
    wait_until_ready,
)
from vento_lab import Mesh, parse_scenario
from vento_lab.verdict import check_records

TARGET_ADDRESS = get_address(2)


@pytest.fixture
def mesh():
    scenario = parse_scenario(create_chain(3, flows=[{"source": 0, "target": 2, "rate_pps": 500}]))
    with Mesh(scenario, StaticChain(3)) as mesh:
        wait_until_ready(mesh)
        assert mesh.wait_until(lambda: can_cross_middle_node(mesh), 20)
        mesh.mark_time_zero()
        # Loss before the first delivery of a flow counts as outage.
        mesh.wait_until(lambda: False, 1)
        yield mesh


def run_ip(mesh, node, arguments):
    result = mesh.run_process(node, ["ip", "-6", *arguments.split()])
    assert result.returncode == 0, result.stderr
    mesh.wait_until(lambda: False, 1)


def create_report(mesh):
    mesh.finish_record()
    report_path = mesh.record.directory / "report.json"
    status = check_records([mesh.record.directory], report_path)
    return status, json.loads(report_path.read_text())


def test_duplicate_address(mesh):
    run_ip(mesh, 2, f"address add {get_address(0)} dev lo")
    status, report = create_report(mesh)
    assert status == 1
    assert not report["promises"]["unique_addresses"]["held"]


@pytest.mark.parametrize("route", [f"{TARGET_ADDRESS} via fe80::1 dev mesh0", f"blackhole {TARGET_ADDRESS}"])
def test_loop_and_black_hole(mesh, route):
    run_ip(mesh, 1, f"route replace {route}")
    status, report = create_report(mesh)
    assert status == 1
    assert "cannot reach node 2" in report["unsettled_reason"]


def test_loss_that_the_routes_do_not_show(mesh):
    run_ip(mesh, 1, f"rule add to {TARGET_ADDRESS} blackhole")
    mesh.wait_until(lambda: False, 2)
    status, report = create_report(mesh)
    assert status == 1
    assert not report["promises"]["traffic_continuity"]["held"]
    assert not all(line["answered"] for line in read_lines(mesh.record.path, "probe") if line["t"] > 1)


def test_flows_and_mover_probes_follow_a_renumbering(mesh):
    run_ip(mesh, 0, "route add fd76::99 via fe80::2 dev mesh0")
    run_ip(mesh, 1, "route add fd76::99 via fe80::3 dev mesh1")
    run_ip(mesh, 2, "address add fd76::99 dev lo preferred_lft 0")
    wait_until_addresses_are_local(mesh)
    run_ip(mesh, 2, "address change fd76::99 dev lo preferred_lft forever")
    run_ip(mesh, 2, f"address change {TARGET_ADDRESS} dev lo preferred_lft 0")
    run_ip(mesh, 2, f"address delete {TARGET_ADDRESS}/128 dev lo")
    _, report = create_report(mesh)
    assert report["flows"][0]["sent_count"] >= 2000
    assert report["lost_packet_count"] == report["flows"][0]["outage_packet_count"] == 0
    assert report["mover_probe_count"] > 0
    assert report["mover_probe_failure_count"] == 0
