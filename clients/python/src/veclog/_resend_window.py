"""The limit on the bytes of refused inserts that are being retried."""

import contextlib
import threading
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import Future

from ._scheduler import Scheduler

_WINDOW_BYTES = 16 << 20


class ResendWindow:
    """A first-in, first-out semaphore of bytes.

    Without it, resending a backlog takes the bandwidth that would drain it (journal/separate-machine-faults.md).
    """

    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._lock = threading.Lock()
        # The byte count of each reservation, oldest first. Those that fit the window are granted.
        self._reservations: dict[Future[None], int] = {}

    @contextlib.contextmanager
    def open_reservation(self) -> Iterator[Callable[[int, float], Awaitable[bool]]]:
        """Yield acquire(byte_count, timeout), which takes the bytes at most once and returns False on a timeout."""
        grant: Future[None] = Future()

        async def acquire(byte_count: int, timeout: float) -> bool:
            with self._lock:
                self._reservations.setdefault(grant, min(byte_count, _WINDOW_BYTES))
                self._grant_reservations()
            return await self._scheduler.wait_for_future(grant, timeout)

        try:
            yield acquire
        finally:
            with self._lock:
                self._reservations.pop(grant, None)
                self._grant_reservations()

    def _grant_reservations(self) -> None:
        free_bytes = _WINDOW_BYTES
        for grant, byte_count in self._reservations.items():
            free_bytes -= byte_count
            if free_bytes < 0:
                return
            if not grant.done():
                grant.set_result(None)
