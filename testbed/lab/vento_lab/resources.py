"""Samples the host's processor load and RTNL latency, and the daemons' CPU time and peak RSS."""

import contextlib
import ctypes
import re
import statistics
import time
from collections.abc import Callable
from pathlib import Path

from .record import Record

# The kernel keeps each process's peak, so memory needs fewer samples than the load.
_LOAD_SAMPLES_PER_MEMORY_SAMPLE = 10
_PEAK_RSS_PATTERN = re.compile(rb"VmHWM:\s*(\d+)")

# socket.if_nameindex keeps the interpreter lock while it waits, which would stop all of the lab's threads.
_libc = ctypes.CDLL(None)
_libc.if_nameindex.restype = ctypes.c_void_p


def _read_cpu_ticks() -> tuple[int, int, int]:
    """Returns the busy, the stolen and the total ticks of all processors."""
    with open("/proc/stat") as file:
        user, nice, system, idle, iowait, irq, softirq, steal = map(int, file.readline().split()[1:9])
    busy_ticks = user + nice + system + irq + softirq
    return busy_ticks, steal, busy_ticks + steal + idle + iowait


class ResourceMonitor:
    def __init__(self, record: Record, get_process_ids: Callable[[], list[int]]) -> None:
        self._record = record
        self._get_process_ids = get_process_ids
        self._cpu_ticks = _read_cpu_ticks()
        self._cpu_percent = self._stolen_percent = 0.0
        # Of the time in which the hypervisor ran other guests, since start_cpu_measurement.
        self._max_stolen_percent = 0.0
        self._sample_count = 0
        self._max_rtnl_wait_s = 0.0
        self.total_rtnl_wait_s = 0.0
        # By process ID.
        self._peak_rss_kib: dict[int, int] = {}
        self._initial_cpu_times_s: dict[int, float] = {}

    def start_cpu_measurement(self) -> None:
        self._initial_cpu_times_s = self._read_cpu_times()
        self._max_stolen_percent = 0

    def record_cpu_times(self) -> None:
        """Covers the running daemons, since start_cpu_measurement or their later start."""
        initial_s = self._initial_cpu_times_s
        if times_s := [time_s - initial_s.get(key, 0) for key, time_s in self._read_cpu_times().items()]:
            self._record.write_line("metric", name="cpu_median_s", value=round(statistics.median(times_s), 4))
            self._record.write_line("metric", name="cpu_max_s", value=round(max(times_s), 4))

    def record_sample(self) -> None:
        ticks = _read_cpu_ticks()
        busy_ticks, stolen_ticks, total_ticks = (new - old for new, old in zip(ticks, self._cpu_ticks))
        self._cpu_percent = 100 * busy_ticks / max(1, total_ticks)
        self._stolen_percent = 100 * stolen_ticks / max(1, total_ticks)
        self._max_stolen_percent = max(self._max_stolen_percent, self._stolen_percent)
        self._cpu_ticks = ticks
        self._sample_count += 1
        if self._sample_count % _LOAD_SAMPLES_PER_MEMORY_SAMPLE == 0:
            self._sample_memory()
        self._write_sample()

    def measure_rtnl_wait(self) -> None:
        """Listing interfaces takes the lock that every route change in every namespace needs."""
        start_s = self._record.get_time()
        if interfaces := _libc.if_nameindex():
            _libc.if_freenameindex(ctypes.c_void_p(interfaces))
        wait_s = self._record.get_time() - start_s
        self._max_rtnl_wait_s = max(self._max_rtnl_wait_s, wait_s)
        self.total_rtnl_wait_s += wait_s

    def record_summary(self) -> None:
        self._record.write_line("metric", name="rtnl_wait_max_s", value=round(self._max_rtnl_wait_s, 3))
        self._record.write_line(
            "metric", name="host_stolen_percent", value=round(self._max_stolen_percent, 1)
        )
        self._sample_memory()
        self._write_sample()
        if self._peak_rss_kib:
            median_kib = statistics.median(self._peak_rss_kib.values())
            self._record.write_line("metric", name="rss_median_kib", value=median_kib)

    def _read_cpu_times(self) -> dict[int, float]:
        times_s = {}
        clock_id = ctypes.c_int()
        for process_id in self._get_process_ids():
            if _libc.clock_getcpuclockid(process_id, ctypes.byref(clock_id)) == 0:
                with contextlib.suppress(OSError):
                    times_s[process_id] = time.clock_gettime(clock_id.value)
        return times_s

    def _sample_memory(self) -> None:
        for process_id in self._get_process_ids():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if match := _PEAK_RSS_PATTERN.search(Path(f"/proc/{process_id}/status").read_bytes()):
                    self._peak_rss_kib[process_id] = int(match[1])

    def _write_sample(self) -> None:
        rss_max_kib = max(self._peak_rss_kib.values(), default=0)
        self._record.write_line(
            "resources",
            rss_max_kib=rss_max_kib,
            host_cpu_percent=round(self._cpu_percent, 1),
            host_stolen_percent=round(self._stolen_percent, 1),
        )
