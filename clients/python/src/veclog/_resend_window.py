"""The limit on the bytes of refused inserts that are being retried."""

import collections
import contextlib
import threading
from collections.abc import Callable, Iterator

_WINDOW_BYTES = 16 << 20


class ResendWindow:
    """A first-in, first-out semaphore of bytes.

    Without it, resending a backlog takes the bandwidth that would drain it (journal/separate-machine-faults.md).
    """

    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._free_bytes = _WINDOW_BYTES
        self._waiters: collections.deque[object] = collections.deque()

    @contextlib.contextmanager
    def open_reservation(self) -> Iterator[Callable[[int, float], bool]]:
        """Yield acquire(byte_count, timeout), which takes the bytes at most once and returns False on a timeout."""
        held_bytes = 0

        def acquire(byte_count: int, timeout: float) -> bool:
            nonlocal held_bytes
            held_bytes = held_bytes or self._acquire_bytes(min(byte_count, _WINDOW_BYTES), timeout)
            return held_bytes > 0

        try:
            yield acquire
        finally:
            if held_bytes:
                with self._changed:
                    self._free_bytes += held_bytes
                    self._changed.notify_all()

    def _acquire_bytes(self, byte_count: int, timeout: float) -> int:
        """Return byte_count, or 0 after timeout seconds."""
        waiter = object()

        def is_available() -> bool:
            return self._waiters[0] is waiter and self._free_bytes >= byte_count

        with self._changed:
            self._waiters.append(waiter)
            try:
                acquired_bytes = byte_count if self._changed.wait_for(is_available, timeout) else 0
            finally:
                self._waiters.remove(waiter)
                self._changed.notify_all()
            self._free_bytes -= acquired_bytes
        return acquired_bytes
