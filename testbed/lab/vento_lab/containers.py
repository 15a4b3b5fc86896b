"""Namespaces for tests that change mounts or privileges, which a thread of the lab's process cannot enter.

A process of the sandbox holds each container, so it needs no root and ends with the sandbox.
"""

import os
import subprocess
from typing import Any

from .errors import LabError
from .sandbox import Command, Sandbox


class Container:
    def __init__(self, sandbox: Sandbox, parent: "Container | None" = None) -> None:
        """Creates a user and a mount namespace, or a network namespace inside those of `parent`."""
        self._sandbox = sandbox
        command = (
            [*parent._prefix, "unshare", "--net"] if parent else ["unshare", "--map-root-user", "--mount"]
        )
        holder = sandbox.start_process(
            [*command, "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE
        )
        assert holder.stdout
        with holder.stdout:
            if not holder.stdout.readline():
                raise LabError(f"'{' '.join(command)}' exited with status {holder.wait()}")
        self.process_id = holder.pid
        self._prefix: list[str] = [
            "nsenter",
            f"--target={holder.pid}",
            "--user",
            "--mount",
            "--preserve-credentials",
        ]
        if parent:
            self._prefix.append("--net")

    def start_process(self, command: Command, **options: Any) -> subprocess.Popen[Any]:
        """`options` go to subprocess.Popen."""
        return self._sandbox.start_process(self._wrap_command(command), **options)

    def run_process(
        self, command: Command, input_text: str = "", timeout_s: float | None = None
    ) -> subprocess.CompletedProcess[str]:
        return self._sandbox.run_process(self._wrap_command(command), input_text, timeout_s)

    def _wrap_command(self, command: Command) -> Command:
        # An unprivileged user's $PATH omits the system programs.
        path = os.pathsep.join([*os.get_exec_path(), "/usr/sbin", "/sbin"])
        return [*self._prefix, "env", f"PATH={path}", *command]
