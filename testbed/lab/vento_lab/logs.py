"""Collects the daemons' output in one log file, and copies ventod's structured lines to the record."""

import json
import os
import select
import threading

from .record import LOG_FILE, Record

_RECORDED_TYPES = ("groups", "identities", "event")
_PIPE_CAPACITY = 65536
_TAIL_LINE_COUNT = 8


class LogCollector:
    def __init__(self, record: Record) -> None:
        self._record = record
        self._path = record.directory / LOG_FILE
        self._file = self._path.open("wb")
        self._epoll = select.epoll()
        self._lock = threading.Lock()
        # The node and the incomplete last line, by descriptor.
        self._pipes: dict[int, tuple[int, bytes]] = {}

    def open_pipe(self, node: int) -> int:
        """Returns a descriptor for the output of `node`. The caller closes it."""
        read_descriptor, write_descriptor = os.pipe()
        self._pipes[read_descriptor] = (node, b"")
        self._epoll.register(read_descriptor, select.EPOLLIN)
        return write_descriptor

    def collect_output(self) -> None:
        with self._lock:
            for descriptor, _ in self._epoll.poll(0, len(self._pipes) + 1):
                node, incomplete_line = self._pipes.pop(descriptor)
                chunk = os.read(descriptor, _PIPE_CAPACITY)
                lines = (incomplete_line + chunk).split(b"\n")
                if chunk:
                    self._pipes[descriptor] = (node, lines.pop())
                else:
                    self._epoll.unregister(descriptor)
                    os.close(descriptor)
                for line in filter(None, lines):
                    self._file.write(b"%.3f node %d: %s\n" % (self._record.get_time(), node, line))
                    self._copy_to_record(node, line)
            self._file.flush()

    def read_tail(self, node: int) -> str:
        self.collect_output()
        with self._path.open(errors="replace", newline="\n") as file:
            lines = [line for line in file if line.partition(" ")[2].startswith(f"node {node}: ")]
        return "".join(lines[-_TAIL_LINE_COUNT:]).rstrip()

    def close(self) -> None:
        for descriptor in self._pipes:
            os.close(descriptor)
        self._epoll.close()
        self._file.close()

    def _copy_to_record(self, node: int, line: bytes) -> None:
        try:
            fields = json.loads(line)
        except ValueError:
            return
        if isinstance(fields, dict) and fields.get("type") in _RECORDED_TYPES:
            fields.update(node=node, t=round(fields.pop("boottime_s") - self._record.origin_s, 6))
            self._record.write_line(fields.pop("type"), **fields)
