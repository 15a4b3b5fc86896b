"""Link attributes and link operations, as programs inside the namespaces see them."""

import json
import signal
import socket
import time

import pytest
from lab_fixtures import (
    StaticChain,
    create_chain,
    get_address,
    read_lines,
    run_lab,
    wait_until_ready,
    write_scenario,
)
from vento_lab import LabError, Mesh, Operation, parse_scenario
from vento_lab.verdict import derive_lines

PORT = 9000
for_both_link_kinds = pytest.mark.parametrize("delay_ms", [0, 1], ids=["redirected", "relayed"])


def create_pair(relayed_links=((0, 1),), **attributes):
    return Mesh(parse_scenario(create_chain(2, attributes)), StaticChain(2), relayed_links=relayed_links)


def open_socket(mesh, node, kind=socket.SOCK_DGRAM):
    with mesh.network.namespaces[node].enter():
        endpoint = socket.socket(socket.AF_INET6, kind)
    endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"mesh0")
    endpoint.bind(("::", PORT))
    endpoint.settimeout(30)
    return endpoint


def count_multicast_deliveries(mesh, source, packet_count=5):
    with open_socket(mesh, source) as sender, open_socket(mesh, 1 - source) as receiver:
        for _ in range(packet_count):
            sender.sendto(bytes(1000), ("ff02::1", PORT))
        receiver.settimeout(1)
        delivery_count = 0
        with pytest.raises(TimeoutError):
            while receiver.recv(1000):
                delivery_count += 1
        return delivery_count


def has_carrier(mesh, node):
    flags = mesh.run_process(node, ["ip", "link", "show", "mesh0"]).stdout
    assert ",UP" in flags
    return "LOWER_UP" in flags


def test_tcp_transfer_is_intact_and_bounded_by_rate_and_delay():
    content = bytes(range(256)) * 100
    with create_pair(rate_kbit=256, delay_ms=100) as mesh:
        wait_until_ready(mesh)
        with open_socket(mesh, 0, socket.SOCK_STREAM) as client, open_socket(
            mesh, 1, socket.SOCK_STREAM
        ) as server:
            server.listen()
            start_s = time.monotonic()
            client.connect((str(get_address(1)), PORT))
            connected_s = time.monotonic()
            client.sendall(content)
            with server.accept()[0] as connection:
                assert connection.recv(len(content), socket.MSG_WAITALL) == content
        assert connected_s - start_s >= 0.2
        assert time.monotonic() - connected_s >= len(content) * 8 / 256_000


@pytest.mark.parametrize(
    ("attribute", "expected_count"),
    [("loss_percent", 0), ("multicast_loss_percent", 0), ("reorder_percent", 5), ("duplicate_percent", 10)],
)
def test_probabilistic_attribute_is_applied(attribute, expected_count):
    with create_pair(**{attribute: 100}) as mesh:
        wait_until_ready(mesh)
        assert count_multicast_deliveries(mesh, 0) == expected_count


@for_both_link_kinds
def test_link_cut_is_silent_and_can_be_one_way(delay_ms):
    with create_pair(delay_ms=delay_ms) as mesh:
        wait_until_ready(mesh)
        for operation, expected_counts in [
            (Operation("link_cut", links=[(1, 0)], one_way=True), [5, 0]),
            (Operation("link_cut", links=[(0, 1)]), [0, 0]),
            (Operation("link_up", links=[(1, 0)]), [5, 5]),
        ]:
            mesh.apply_operation(operation)
            assert has_carrier(mesh, 0) and has_carrier(mesh, 1)
            assert [count_multicast_deliveries(mesh, source) for source in (0, 1)] == expected_counts


@for_both_link_kinds
def test_link_down_takes_the_carrier_from_both_ends(delay_ms):
    with create_pair(up=False, delay_ms=delay_ms) as mesh:
        assert not has_carrier(mesh, 0) and not has_carrier(mesh, 1)
        for name in ("link_up", "link_down"):
            mesh.apply_operation(Operation(name, links=[(0, 1)]))
            assert has_carrier(mesh, 0) == has_carrier(mesh, 1) == (name == "link_up")


def test_operation_on_a_direct_link_names_the_remedy():
    with create_pair(relayed_links=()) as mesh, pytest.raises(LabError, match="relayed_links"):
        mesh.apply_operation(Operation("link_cut", links=[(0, 1)]))


def test_control_bytes_include_headers_and_exclude_probes():
    with create_pair(rate_kbit=10_000) as mesh:
        wait_until_ready(mesh)
        assert count_multicast_deliveries(mesh, 0, packet_count=10) == 10
        mesh.finish_record()
        lines = read_lines(mesh.record.path, "control")
    byte_count = sum(line["byte_count"] for line in lines if line["node"] == 0)
    # The kernel adds a few multicast listener reports and neighbor discovery packets.
    assert 10 * 1062 <= byte_count < 10 * 1062 + 2000


def test_packets_that_are_queued_at_the_end_are_not_lost(tmp_path):
    flows = [{"source": 0, "target": 1, "rate_pps": 50}]
    scenario = write_scenario(tmp_path, create_chain(2, {"rate_kbit": 24}, flows=flows, duration_s=1))
    report_path = tmp_path / "report.json"
    run_lab("run", scenario, "--idle-seconds=0", "--report", report_path)
    (flow,) = json.loads(report_path.read_text())["flows"]
    assert flow["sent_count"] > 0
    assert flow["lost_count"] == flow["outage_packet_count"] == 0


def test_flow_packets_that_overflow_a_queue_are_recorded(tmp_path):
    flows = [{"source": 0, "target": 1, "rate_pps": 1000}]
    scenario = parse_scenario(create_chain(2, {"rate_kbit": 256}, flows=flows))
    with Mesh(scenario, record_directory=tmp_path / "record") as mesh:
        assert mesh.wait_until_settled()
        mesh.mark_time_zero()
        assert mesh.wait_until(lambda: '"queue_overflow"' in mesh.record.path.read_text(), 30)


@pytest.mark.parametrize("stalled_workers", [["relay"], ["traffic"], ["relay", "traffic"]])
def test_stall_of_the_lab_overflows_no_queue(tmp_path, stalled_workers):
    # In the stall, each link is offered over three times the size of its queue, at a third of its rate.
    flows = [{"source": 0, "target": 2, "rate_pps": 100}] * 10
    document = create_chain(3, {"rate_kbit": 8000}, flows=flows)
    document["links"][1]["rate_kbit"] = 4000
    with Mesh(parse_scenario(document), StaticChain(3), record_directory=tmp_path / "record") as mesh:
        wait_until_ready(mesh)
        mesh.mark_time_zero()
        time.sleep(0.3)
        workers = {"relay": mesh.network.relays[0], "traffic": mesh.observer.traffic}
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            for name in stalled_workers:
                workers[name].send_signal(signal_number)
            time.sleep(0.4)
        mesh.finish_record()
    lines = [line for line in derive_lines(mesh.scenario, [tmp_path / "record"]) if line["type"] == "flow"]
    assert sum(line["sent_count"] for line in lines) > 1000
    assert sum(line["lost_count"] for line in lines) == 0
    counters = read_lines(mesh.record.path, "counter")
    assert sum(line["count"] for line in counters if line["name"] == "lag_admissions") > 100


def test_segment_is_one_interface_whose_links_fail_separately(tmp_path):
    links = [
        {"source": source, "target": target, "segment": 1} for source, target in ((0, 1), (0, 2), (1, 2))
    ]
    scenario = parse_scenario({"nodes": [{"id": node} for node in range(3)], "links": links})
    with Mesh(scenario, record_directory=tmp_path / "record") as mesh:
        assert [len(mesh.network.get_interface_names(node)) for node in range(3)] == [1, 1, 1]
        wait_until_ready(mesh)
        mesh.apply_operation(Operation("link_down", links=[(0, 1)]))
        assert mesh.wait_until_settled()
        locator = mesh.run_ventoctl(1, "status")["locators"][0]
        assert "ttl=254" in mesh.run_process(0, ["ping", "-c1", locator]).stdout
