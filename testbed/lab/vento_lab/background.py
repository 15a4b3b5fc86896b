"""The lab's threads."""

import threading
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

_THREAD_COUNT = 8


def run_concurrently(function: Callable[[int], object], nodes: Iterable[int]) -> None:
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        list(executor.map(function, nodes))


class BackgroundLoop:
    """A thread that repeats one step, and whose failure the main thread can see."""

    def __init__(self, run_step: Callable[[], None], interval_s: float) -> None:
        self._is_stopped = threading.Event()
        self._executor = ThreadPoolExecutor(1)
        self._future = self._executor.submit(self._repeat_step, run_step, interval_s)

    def check_health(self) -> None:
        """Raises the exception that ended the loop, if any."""
        if self._future.done():
            self._future.result()

    def close(self) -> None:
        self._is_stopped.set()
        self._executor.shutdown()

    def _repeat_step(self, run_step: Callable[[], None], interval_s: float) -> None:
        while not self._is_stopped.wait(interval_s):
            run_step()
