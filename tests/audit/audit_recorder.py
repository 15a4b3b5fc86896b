"""Runs a plan on real daemons, writes its record, and reads a record back in time order."""

import contextlib
import fcntl
import ipaddress
import json
import multiprocessing
import os
import socket
import struct
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from audit_network import Network
from audit_observer import Observer, read_clock, write_entry
from audit_radio import RELAY_COUNT, Relay

SIOCSIFFLAGS, SIOCSIFADDR, SIOCDIFADDR, IFF_UP = 0x8914, 0x8916, 0x8936, 1
PROBE_ADDRESS = "fd00::1"
MIN_STALL_S = 0.02


def measure_kernel_delay(control):
    """Times the activation of an address, which needs the host-wide RTNL lock and addrconf work queue."""
    start = read_clock()
    request = struct.pack("16sIi", socket.inet_pton(socket.AF_INET6, PROBE_ADDRESS), 128, 1)
    fcntl.ioctl(control, SIOCSIFADDR, request)
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as probe:
        while probe.getsockname()[1] == 0:
            time.sleep(0.002)
            with contextlib.suppress(OSError):
                probe.bind((PROBE_ADDRESS, 0))
    fcntl.ioctl(control, SIOCDIFADDR, request)
    return read_clock() - start


def monitor_host(network, output, stop_event):
    """Records the load, the kernel's delay, and the daemons' run queue delays."""
    previous_delays = {}
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as control:
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
        while not stop_event.wait(0.1):
            stalls = {"kernel": measure_kernel_delay(control), "run_queue": 0}
            for process in list(network.processes.values()):
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    delay = int(Path(f"/proc/{process.pid}/schedstat").read_bytes().split()[1]) / 1e9
                    increase = delay - previous_delays.get(process.pid, 0)
                    stalls["run_queue"] = max(stalls["run_queue"], increase)
                    previous_delays[process.pid] = delay
            write_entry(output, "load", load=os.getloadavg()[0])
            for cause, duration in stalls.items():
                if duration > MIN_STALL_S:
                    write_entry(output, "stall", cause=cause, duration_s=duration)


def record_crashes(network, output):
    for node, process in list(network.processes.items()):
        if process.poll() is not None and node not in network.paused_nodes:
            write_entry(output, "crash", node=node, exit_status=network.processes.pop(node).returncode)


def apply_operations(network, output, executor, operation_times):
    origin, previous_time = read_clock(), 0
    for operation in [*network.plan["operations"], {"at_s": network.plan["duration_s"], "op": "end"}]:
        # Slow operations delay the schedule, so that they never shorten a stable period.
        if operation["at_s"] - previous_time > 30:
            origin = read_clock() - previous_time
        previous_time = operation["at_s"]
        operation_times[:] = read_clock(), origin + operation["at_s"]
        time.sleep(max(0, origin + operation["at_s"] - read_clock()))
        record_crashes(network, output)
        if operation["op"] == "end":
            break
        if operation["at_s"] > 0 and not network.snapshots:
            network.snapshot_states()
        start = read_clock()
        list(executor.map(partial(network.apply_link_operation, operation["op"]), operation.get("links", [])))
        results = executor.map(partial(network.apply_node_operation, operation), operation.get("nodes", []))
        exit_statuses = [status for status in results if status is not None]
        fields = {**operation, "duration_s": read_clock() - start, "exit_statuses": exit_statuses}
        write_entry(output, "operation", t=start, **fields)
    write_entry(output, "end")


def record_run(plan, binary_directory, output_directory):
    """Call this in a process of its own: it leaves the host's network namespace permanently."""
    output_directory.mkdir(parents=True)
    (output_directory / "plan.json").write_text(json.dumps(plan))
    relay_count = RELAY_COUNT if plan["has_radio_links"] else 0
    with contextlib.ExitStack() as stack:
        state_directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        observer_output, host_output, operation_output, *relay_outputs = (
            stack.enter_context(open(output_directory / f"{name}.jsonl", "w"))
            for name in ("observer", "host", "operations", *(f"relay{index}" for index in range(relay_count)))
        )
        network = Network(plan, binary_directory, state_directory, output_directory)
        operation_times = multiprocessing.RawArray("d", 2)
        workers = [(Observer(network, observer_output, operation_times), observer_output)]
        for index, output in enumerate(relay_outputs):
            workers.append((Relay(plan, network.taps, index, partial(write_entry, output)), output))
        stop_reader, stop_writer = os.pipe()

        def run_worker(worker, output):
            os.close(stop_writer)
            worker.run_until_closed(stop_reader)
            output.flush()

        context = multiprocessing.get_context("fork")
        processes = [context.Process(target=run_worker, args=arguments) for arguments in workers]
        for process in processes:
            process.start()
        stop_event = threading.Event()
        executor = stack.enter_context(ThreadPoolExecutor(12))
        host_monitor = executor.submit(monitor_host, network, host_output, stop_event)
        try:
            apply_operations(network, operation_output, executor, operation_times)
        finally:
            stop_event.set()
            os.close(stop_writer)
            for process in processes:
                process.join()
            network.kill_daemons()
        host_monitor.result()
        if any(statuses := [process.exitcode for process in processes]):
            raise RuntimeError(f"the observer and the relay exited with the statuses {statuses}")


def read_record(directory):
    """Returns the plan and the entries up to "end". Times count from the first operation."""
    entries = []
    for path in directory.glob("*.jsonl"):
        entries += json.loads("[" + ",".join(path.read_text().splitlines()) + "]")
    for path in directory.glob("*.log"):
        for entry in (json.loads(line) for line in path.read_text().splitlines() if line.startswith("{")):
            entry.update(t=entry.pop("boottime_s"), node=int(path.stem))
            if entry["type"] == "groups":
                entry["address"] = ipaddress.IPv6Address(entry["address"]).packed.hex()
            entries.append(entry)
    entries.sort(key=lambda entry: entry["t"])
    origin = next(entry["t"] for entry in entries if entry["type"] == "operation")
    end = next(entry["t"] for entry in entries if entry["type"] == "end")
    # A stall is recorded when it is over, which may be after the end.
    entries = [entry for entry in entries if entry["t"] - entry.get("duration_s", 0) <= end]
    for entry in entries:
        entry["t"] = min(entry["t"], end) - origin
    return json.loads((directory / "plan.json").read_text()), entries
