"""Enforces the scenario's `cpu_mips`, and records how the daemons used it. See cpu_limit/main.cpp."""

import math
import random
import struct
import time
import zlib
from collections.abc import Iterable, Mapping
from itertools import pairwise
from pathlib import Path

from .programs import get_program_path
from .record import Record, get_boottime
from .sandbox import Command

# The origin, the duration of a bin, the host's speed and `cpu_mips`.
_HEADER = struct.Struct("@4d")
_BIN_FIELDS = ("compute_s", "send_s", "netlink_s", "disk_s", "stolen_s")
_BIN_DURATION_S = 0.05
# A day of bins. The file is sparse.
_FILE_SIZE = _HEADER.size + 4 * len(_BIN_FIELDS) * round(86400 / _BIN_DURATION_S)
# The record has every bin for this long after an event, and otherwise one line per second.
_DETAILED_DURATION_S = 3
_BINS_PER_COARSE_LINE = 20
# On the host on which the library was calibrated.
_REFERENCE_COMPRESSION_TIME_S = 0.0042


def _measure_host_speed() -> float:
    """Returns the speed relative to the reference host, for code that has many branches and little data."""
    data = bytes(random.Random(0).choices(range(16), k=100_000))
    times_s = []
    for _ in range(10):
        start_s = time.thread_time()
        zlib.compress(data)
        times_s.append(time.thread_time() - start_s)
    return _REFERENCE_COMPRESSION_TIME_S / min(times_s)


class CpuLimits:
    def __init__(self, cpu_mips: Mapping[int, float], directory: Path) -> None:
        """`cpu_mips` is by node. The limits apply once enforce_limits has been called."""
        self._cpu_mips = cpu_mips
        self._paths = {node: directory / f"{node}.cpu" for node in cpu_mips}
        self._origin_s = get_boottime()
        self._host_speed = _measure_host_speed() if cpu_mips else 1
        for path in self._paths.values():
            with path.open("wb") as file:
                file.write(_HEADER.pack(self._origin_s, _BIN_DURATION_S, self._host_speed, 0))
                file.truncate(_FILE_SIZE)

    def wrap_command(self, node: int, command: Command) -> Command:
        if node not in self._paths:
            return command
        library_path = get_program_path("../libexec/vento/vento-lab-cpu-limit.so")
        return ["env", f"LD_PRELOAD={library_path}", f"VENTO_CPU_PROFILE={self._paths[node]}", *command]

    def enforce_limits(self) -> None:
        for node, path in self._paths.items():
            with path.open("r+b") as file:
                file.write(
                    _HEADER.pack(self._origin_s, _BIN_DURATION_S, self._host_speed, self._cpu_mips[node])
                )

    def record_usage(self, record: Record, event_times_s: Iterable[float], end_s: float) -> None:
        """Writes the `cpu` lines up to `end_s`. All times are those of `record`."""
        if not self._paths:
            return
        offset_s = self._origin_s - record.origin_s
        first_index = max(0, math.ceil(-offset_s / _BIN_DURATION_S))
        end_index = math.floor((end_s - offset_s) / _BIN_DURATION_S)
        boundaries = {*range(first_index, end_index, _BINS_PER_COARSE_LINE), end_index}
        for time_s in event_times_s:
            index = math.floor((time_s - offset_s) / _BIN_DURATION_S)
            boundaries.update(
                range(index, min(end_index, index + round(_DETAILED_DURATION_S / _BIN_DURATION_S)))
            )
        intervals = list(pairwise(sorted(index for index in boundaries if index >= first_index)))
        for node, path in self._paths.items():
            with path.open("rb") as file:
                file.seek(_HEADER.size)
                values = memoryview(file.read(4 * len(_BIN_FIELDS) * end_index)).cast("I")
            columns = {name: values[index :: len(_BIN_FIELDS)] for index, name in enumerate(_BIN_FIELDS)}
            for start, end in intervals:
                totals_us = {name: round(sum(column[start:end]) / 1000) for name, column in columns.items()}
                if times_s := {name: total_us / 1e6 for name, total_us in totals_us.items() if total_us}:
                    record.write_line(
                        "cpu",
                        t=round(offset_s + end * _BIN_DURATION_S, 6),
                        node=node,
                        duration_s=round((end - start) * _BIN_DURATION_S, 6),
                        **times_s,
                    )
        record.write_line("metric", name="host_slowdown", value=round(1 / self._host_speed, 2))
