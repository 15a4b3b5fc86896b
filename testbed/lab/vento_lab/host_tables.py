"""Describes the hosts of a sharded run: what each will carry, and how slow they were. See docs/lab.md."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

from .errors import LabError
from .partition import assign_hosts
from .record import RECORD_FILE, read_typed_lines
from .scenario import Scenario
from .tables import format_table, get_percentile


def format_host_plan(scenario: Scenario, host_count: int) -> str:
    host_indexes = assign_hosts(scenario, host_count)
    node_counts = Counter(host_indexes.values())
    gateway_counts = Counter(host_indexes[node] for node in scenario.gateways)
    link_hosts = [{host_indexes[node] for node in link.ends} for link in scenario.links]
    link_counts = Counter(host for hosts in link_hosts for host in hosts)
    tunnel_counts = Counter(host for hosts in link_hosts if len(hosts) > 1 for host in hosts)
    event_counts: Counter[int] = Counter()
    for event in scenario.events:
        nodes = [*event.operation.nodes, *(node for pair in event.operation.links for node in pair)]
        event_counts.update({host_indexes[node] for node in nodes})
    columns = (node_counts, link_counts, tunnel_counts, gateway_counts, event_counts)
    return format_table(
        ("Host index", "Nodes", "Links", "Tunnels", "Gateways", "Events"),
        ((host, *(column[host] for column in columns)) for host in range(host_count)),
    )


def _measure_host(path: Path) -> dict[str, float]:
    """Covers the time from time 0 on."""
    lines = defaultdict(list)
    for line in read_typed_lines(path, "time_zero", "resources", "tunnel", "metric"):
        lines[line["type"]].append(line)
    start_s = min((line["t"] for line in lines["time_zero"]), default=0)
    measures = {}
    samples = [line for line in lines["resources"] if line["t"] >= start_s]
    for name, field in (("Load", "host_cpu_percent"), ("Stolen time", "host_stolen_percent")):
        if values := [line[field] for line in samples if field in line]:
            measures[f"{name}, mean, %"] = statistics.fmean(values)
            measures[f"{name}, worst second, %"] = max(values)
    # The difference between two delays from one sender does not depend on the clocks' offset.
    spreads_s = [
        line["max_delay_s"] - line["min_delay_s"] for line in lines["tunnel"] if line["t"] >= start_s
    ]
    if spreads_s:
        measures["Spread of a tunnel's delay in 5 s, median, ms"] = 1000 * statistics.median(spreads_s)
        measures["Spread of a tunnel's delay in 5 s, worst, ms"] = 1000 * max(spreads_s)
    backlogs_s = (line["value"] for line in lines["metric"] if line["name"] == "relay_backlog_max_s")
    measures["Longest wait for the relay, cold start included, ms"] = 1000 * max(backlogs_s, default=0)
    return measures


def format_host_table(directories: Sequence[Path]) -> str:
    values: defaultdict[str, dict[Path, float]] = defaultdict(dict)
    for directory in directories:
        try:
            for name, value in _measure_host(directory / RECORD_FILE).items():
                values[name][directory] = value
        except (ValueError, KeyError, TypeError) as error:
            raise LabError(f"{directory} has a malformed line: {error!r}") from error
    return format_table(
        (f"{len(directories)} records", "Median host", "90%", "Worst", "Its directory"),
        (
            (
                name,
                *(round(get_percentile(by_host.values(), percent)) for percent in (50, 90, 100)),
                max(by_host, key=by_host.__getitem__).name,
            )
            for name, by_host in values.items()
        ),
    )
