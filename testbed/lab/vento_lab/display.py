"""Live progress on standard error."""

import sys

from .mesh import Mesh
from .scenario import Operation

_MIN_INTERVAL_S = 0.5
_REPEAT_INTERVAL_S = 10
_MAX_LISTED_OPERAND_COUNT = 5


def print_message(text: str) -> None:
    sys.stderr.write(text + "\n")


class ProgressDisplay:
    def __init__(self, mesh: Mesh, is_quiet: bool) -> None:
        self._mesh = mesh
        self._is_quiet = is_quiet
        self._last_state = ""
        self._last_printed_s = 0.0

    def print_line(self, text: str) -> None:
        if not self._is_quiet:
            print_message(f"{self._mesh.record.get_time():7.1f} s  {text}")

    def print_operation(self, operation: Operation) -> None:
        operands = [*map(str, operation.nodes), *(f"{source}-{target}" for source, target in operation.links)]
        suffix = f" ... ({len(operands)} in all)" if len(operands) > _MAX_LISTED_OPERAND_COUNT else ""
        self.print_line(f"{operation.name} {' '.join(operands[:_MAX_LISTED_OPERAND_COUNT])}{suffix}")

    def print_progress(self) -> None:
        """Prints changes of state. A state that lasts is repeated, with the reason if it is unsettled."""
        progress = self._mesh.get_progress()
        state = progress.format_state()
        is_due = progress.t >= self._last_printed_s + _MIN_INTERVAL_S
        if is_due and state != self._last_state:
            self.print_line(state)
        elif progress.t >= self._last_printed_s + _REPEAT_INTERVAL_S:
            self.print_line(f"{state} ({progress.reason})" if progress.reason else state)
        else:
            return
        self._last_state, self._last_printed_s = state, progress.t
