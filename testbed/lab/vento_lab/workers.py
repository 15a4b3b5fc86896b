"""The native workers: recorder, relay and traffic. testbed/lab/support/worker.hpp defines their protocol."""

import contextlib
import json
import os
import subprocess
from collections.abc import Mapping

from .errors import LabError
from .programs import get_program_path
from .sandbox import Sandbox

_EXIT_TIMEOUT_S = 30


class Worker:
    def __init__(self, sandbox: Sandbox, name: str, config: Mapping[str, object]) -> None:
        """Starts the worker in this thread's network namespace and waits until it is ready."""
        self._name = f"vento-lab-{name}"
        self._process = sandbox.start_process(
            [get_program_path(f"../libexec/vento/{self._name}")],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        assert self._process.stdin and self._process.stdout
        self._input, self._output = self._process.stdin, self._process.stdout
        # Another worker can send commands through this path.
        self.input_path = f"/proc/{os.readlink('/proc/self')}/fd/{self._input.fileno()}"
        # A worker that waits for a processor distorts the measurement. Only root may raise its priority.
        with contextlib.suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, self._process.pid, -20)
        self.send_command(config)
        reply = self._output.readline().strip()
        if reply != "ready":
            raise LabError(f"{self._name} did not start: {reply}")

    def send_command(self, command: Mapping[str, object]) -> None:
        # check_health reports why a worker has exited.
        with contextlib.suppress(BrokenPipeError):
            self._input.write(json.dumps(command) + "\n")
            self._input.flush()

    def send_signal(self, signal_number: int) -> None:
        self._process.send_signal(signal_number)

    def check_health(self) -> None:
        if status := self._process.poll():
            raise LabError(f"{self._name} exited with status {status}: {self._output.read().strip()}")

    def wait_for_exit(self) -> None:
        """Makes the worker flush its output and exit."""
        self.check_health()
        self._input.close()
        self._process.wait(_EXIT_TIMEOUT_S)
        self.check_health()

    def close(self) -> None:
        self._output.close()
        with contextlib.suppress(BrokenPipeError):
            self._input.close()
