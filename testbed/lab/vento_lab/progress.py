"""Feeds the growing record to `vento-check --follow` and keeps its latest answer."""

import contextlib
import json
import subprocess
from dataclasses import dataclass, fields

from .errors import LabError
from .programs import get_program_path
from .record import SCENARIO_FILE, Record
from .sandbox import Sandbox


@dataclass(frozen=True)
class Progress:
    t: float = 0
    reachable: bool = False
    settled: bool = False
    running_count: int = 0
    unaddressed_count: int = 0
    moving_count: int = 0
    network_count: int = 0
    identity_count: int = 0
    reason: str = ""

    def format_state(self) -> str:
        state = "settled" if self.settled else "reachable" if self.reachable else "converging"
        return (
            f"{state}: running {self.running_count}, unaddressed {self.unaddressed_count}, "
            f"moving {self.moving_count}, networks {self.network_count}, identities {self.identity_count}"
        )


class ProgressFollower:
    def __init__(self, sandbox: Sandbox, record: Record) -> None:
        self.progress = Progress()
        self._record = record
        self._file = record.path.open("rb")
        self._incomplete_line = b""
        command = [str(get_program_path("vento-check")), str(record.directory / SCENARIO_FILE), "--follow"]
        pipe = subprocess.PIPE
        process = sandbox.start_process(command, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT)
        assert process.stdin and process.stdout
        self._input, self._output = process.stdin, process.stdout

    def update_progress(self) -> None:
        query = json.dumps({"type": "query", "t": self._record.get_time()}).encode()
        lines, newline, self._incomplete_line = (self._incomplete_line + self._file.read()).rpartition(b"\n")
        # If vento-check has exited, its error message takes the place of the reply.
        with contextlib.suppress(BrokenPipeError):
            self._input.writelines([lines, newline, query, b"\n"])
            self._input.flush()
        reply = self._output.readline().decode(errors="replace")
        if not reply.startswith("{"):
            raise LabError(f"vento-check --follow failed: {reply.strip()}")
        values = json.loads(reply)
        self.progress = Progress(**{field.name: values[field.name] for field in fields(Progress)})

    def close(self) -> None:
        self._file.close()
        self._output.close()
        with contextlib.suppress(BrokenPipeError):
            self._input.close()
