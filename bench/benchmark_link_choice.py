"""Whether a daemon leaves a bad direct link for a detour of two good ones. Real daemons only."""

import json
import statistics
from collections.abc import Iterator
from contextlib import contextmanager
from ipaddress import IPv6Address

from acceptance.topology import Document
from benchmark_daemons import Column
from stable_connections import require, run_shell
from vento_lab import Mesh, parse_scenario
from vento_lab.network import get_interface_name

_DIRECT_LINK = (0, 1)
_GOOD_LINK = {"rate_kbit": 100_000, "delay_ms": 1}
_TRANSFER_DURATION_S = 35
_SWITCH_TIMEOUT_S = 120


@contextmanager
def _start_triangle(column: Column, direct_link: Document, flows: list[Document]) -> Iterator[Mesh]:
    attributes = {_DIRECT_LINK: _GOOD_LINK | direct_link, (0, 2): _GOOD_LINK, (2, 1): _GOOD_LINK}
    links = [dict(link, source=source, target=target) for (source, target), link in attributes.items()]
    scenario = parse_scenario({"nodes": [{"id": node} for node in range(3)], "links": links, "flows": flows})
    with Mesh(scenario, column.create_daemon(scenario)) as mesh:
        require(mesh.wait_until_settled(120), "the mesh did not settle within 120 s")
        mesh.mark_time_zero()
        yield mesh


def _get_address(mesh: Mesh, node: int) -> str:
    devices = json.loads(run_shell(mesh, node, "ip -6 -json address"))
    addresses = (IPv6Address(entry["local"]) for device in devices for entry in device["addr_info"])
    return str(next(address for address in addresses if address in mesh.daemon.address_space))


def _measure_tcp_rates(column: Column, direct_link: Document, duration_s: int) -> list[float]:
    """Returns the Mbit/s that node 0 receives from node 1 in each second."""
    with _start_triangle(column, direct_link, []) as mesh:
        mesh.start_process(1, ["iperf3", "--server", "--logfile=/dev/null"])
        is_listening = mesh.wait_until(lambda: ":5201" in run_shell(mesh, 1, "ss -ltn"), 30)
        require(is_listening, "iperf3 does not listen")
        command = f"iperf3 --client {_get_address(mesh, 1)} --reverse --json --time {duration_s}"
        report = json.loads(run_shell(mesh, 0, command))
    require(bool(report["intervals"]), f"iperf3: {report.get('error')}")
    return [interval["sum"]["bits_per_second"] / 1e6 for interval in report["intervals"]]


def measure_slow_shortcut(column: Column) -> Document:
    """TCP where a direct link of 256 kbit/s competes with two hops of 100 Mbit/s."""
    rates = _measure_tcp_rates(column, {"rate_kbit": 256}, _TRANSFER_DURATION_S)
    best_rate = statistics.median(_measure_tcp_rates(column, {"up": False}, 5))
    return {
        "tcp_mbit_per_s": statistics.median(rates[-5:]),
        "best_path_mbit_per_s": best_rate,
        "tcp_80_percent_s": next(
            (index + 1 for index, rate in enumerate(rates) if rate >= 0.8 * best_rate), None
        ),
    }


def _measure_switch_time(column: Column, attribute: str, percent: float) -> float | None:
    flows = [{"source": source, "target": target} for source, target in (_DIRECT_LINK, _DIRECT_LINK[::-1])]
    with _start_triangle(column, {}, flows) as mesh:
        device = f" dev {get_interface_name(mesh.scenario.get_link(_DIRECT_LINK))} "

        def count_direct_routes() -> int:
            commands = ((node, ["ip", "route", "get", _get_address(mesh, 1 - node)]) for node in _DIRECT_LINK)
            return sum(device in mesh.run_process(*command).stdout for command in commands)

        mesh.wait_until(lambda: False, 10)
        require(mesh.wait_until(lambda: count_direct_routes() == 2, 60), "the clean direct link is not used")
        start_s = mesh.record.get_time()
        mesh.network.set_link_attributes(_DIRECT_LINK, _GOOD_LINK | {attribute: percent})
        has_left = mesh.wait_until(lambda: count_direct_routes() == 0, _SWITCH_TIMEOUT_S)
        return mesh.record.get_time() - start_s if has_left else None


def measure_degraded_link(column: Column) -> Document:
    """The time until both ends route around a link that starts to lose packets."""
    return {
        "loss_switch_s": _measure_switch_time(column, "loss_percent", 30),
        "multicast_loss_switch_s": _measure_switch_time(column, "multicast_loss_percent", 80),
    }
