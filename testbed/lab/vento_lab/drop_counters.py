"""Copies the kernel's counters of dropped packets to the record."""

from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from .namespaces import Namespace
from .record import Record

_BACKLOG_PATH = Path("/proc/thread-self/net/softnet_stat")
# Only the initial network namespace has this file.
_NEIGHBOR_PATH = Path("/proc/thread-self/net/stat/ndisc_cache")
# The record's names for the fields of /proc/net/snmp6.
_NODE_COUNTERS = {
    "Udp6RcvbufErrors": "socket_buffer_drops",
    "Udp6SndbufErrors": "socket_buffer_drops",
    "Udp6InCsumErrors": "checksum_drops",
    "Ip6InHdrErrors": "hop_limit_drops",
    "Ip6InNoRoutes": "no_route_drops",
    "Ip6OutNoRoutes": "no_route_drops",
}


def _read_host_counters() -> dict[str, int]:
    """Both files have one row per processor, and cover all namespaces."""
    counts = {"backlog_drops": sum(int(row.split()[1], 16) for row in _BACKLOG_PATH.read_text().splitlines())}
    if _NEIGHBOR_PATH.exists():
        header, *rows = map(str.split, _NEIGHBOR_PATH.read_text().splitlines())
        columns = [header.index("unresolved_discards"), header.index("table_fulls")]
        counts["neighbor_drops"] = sum(int(row[column], 16) for row in rows for column in columns)
    return counts


class DropCounters:
    def __init__(self, record: Record) -> None:
        self._record = record
        self._host_counts = _read_host_counters()
        for name in [*self._host_counts, "tunnel_drops", "late_probe_answers"]:
            record.write_line("counter", t=0, name=name, count=0)

    def record_host_drops(self) -> None:
        previous_counts, self._host_counts = self._host_counts, _read_host_counters()
        for name, count in self._host_counts.items():
            if count > previous_counts[name]:
                self._record.write_line("counter", name=name, count=count - previous_counts[name])

    def record_node_drops(self, namespaces: Iterable[Namespace]) -> None:
        """Records the totals of the whole run, so call it once."""
        counts: Counter[str] = Counter()
        for namespace in namespaces:
            with namespace.enter():
                words = Path("/proc/thread-self/net/snmp6").read_text().split()
            for field, name in _NODE_COUNTERS.items():
                counts[name] += int(words[words.index(field) + 1])
        for name, count in counts.items():
            self._record.write_line("counter", name=name, count=count)
