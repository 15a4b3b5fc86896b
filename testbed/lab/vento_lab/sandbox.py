"""The processes and temporary directories of one run. None of them outlives the lab, even after SIGKILL."""

import os
import signal
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

Command = Sequence[str | Path]

# Standard input ends when the lab closes it or dies. A dying daemon may still create a file, hence the retry.
_CLEANUP_SCRIPT = 'read -r _; kill -s KILL -- "-$1"; shift; rm -rf -- "$@" || { sleep 1; rm -rf -- "$@"; }'


class Sandbox:
    def __init__(self) -> None:
        self.disk_directory = Path(tempfile.mkdtemp(prefix="vento-lab-"))
        # State files are on tmpfs, so that thousands of daemons do not share one disk's fsync latency.
        self.memory_directory = Path(tempfile.mkdtemp(prefix="vento-lab-", dir="/dev/shm"))
        # The leader reserves the process group's ID until the clean-up has used it.
        leader = subprocess.Popen(["sleep", "infinity"], process_group=0)
        self._group_id = leader.pid
        self._processes: list[subprocess.Popen[Any]] = [leader]
        self._cleanup = subprocess.Popen(
            ["sh", "-c", _CLEANUP_SCRIPT, "sh", str(leader.pid), self.disk_directory, self.memory_directory],
            stdin=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )

    def start_process(self, command: Command, **options: Any) -> subprocess.Popen[Any]:
        """Starts `command` in this thread's network namespace. `options` go to subprocess.Popen."""
        options.setdefault("stdin", subprocess.DEVNULL)
        # All descriptors are close-on-exec, so the child need not close thousands of them one by one.
        process = subprocess.Popen(command, close_fds=False, process_group=self._group_id, **options)
        self._processes.append(process)
        return process

    def run_process(
        self, command: Command, input_text: str = "", timeout_s: float | None = None
    ) -> subprocess.CompletedProcess[str]:
        pipe = subprocess.PIPE
        with self.start_process(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as process:
            try:
                stdout, stderr = process.communicate(input_text, timeout_s)
            finally:
                process.kill()
        return subprocess.CompletedProcess(command, process.returncode, stdout, stderr)

    def kill_processes(self) -> None:
        os.killpg(self._group_id, signal.SIGKILL)

    def close(self) -> None:
        self.kill_processes()
        self._cleanup.communicate()
        for process in self._processes:
            process.kill()
            process.wait()
