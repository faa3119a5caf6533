"""The adaptive limit on the bytes of unanswered inserts. It follows the rules of the Go client."""

import bisect
import collections
import threading
import time
from concurrent.futures import Future

from ._errors import OverloadedError, VeclogError
from ._scheduler import Scheduler

_MIN_LIMIT_BYTES = 1 << 20
# The initial limit, which has no effect.
_MAX_LIMIT_BYTES = 1 << 40
# Each acknowledged insert adds this share of its size to the limit.
_GROWTH_SHARE = 0.25
# The limit doubles in each such interval without a refusal, even if no insert completes.
_DOUBLING_SECONDS = 1.0
# An insert stops waiting this long before its deadline, so that it is not sent too late to be acknowledged.
_DEADLINE_MARGIN_SECONDS = 2.0
# A full backlog or disk has a longer retry delay, and may concern only one shard.
_MAX_THROUGHPUT_DELAY_SECONDS = 0.5
_WINDOW_FULL_MESSAGE = (
    "the collection is overloaded: the cluster has refused earlier inserts, and the client's insert window is full"
)


class WindowFullError(OverloadedError):
    """An insert found no space in its window in time. Its call makes no further attempt."""

    def __init__(self, message: str) -> None:
        super().__init__(message)
        self.retryable = self.is_unsent = True


class WindowSlot:
    """The share of a window that one attempt holds, from its start to the end of its retry delay."""

    def __init__(self, byte_count: int, start_time: float) -> None:
        self.byte_count, self.start_time = byte_count, start_time
        # The result is the window's decrease count when it granted the slot.
        self.grant: Future[int] = Future()


class InsertWindow:
    """Keeps refused bytes from taking the bandwidth that would end an overload (journal/queue-delay-limit.md)."""

    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._lock = threading.Lock()
        self._limit_bytes: float = _MAX_LIMIT_BYTES
        self._used_bytes = 0
        self._growth_time = 0.0
        # Makes the refusals of inserts that were sent under the same limit count once.
        self._decrease_count = 0
        self._waiters: collections.deque[WindowSlot] = collections.deque()

    async def acquire_slot(self, byte_count: int, deadline: float, start_time: float | None = None) -> WindowSlot:
        """Return a slot that the caller must release, or raise WindowFullError before the monotonic deadline.

        start_time is that of the call, so that a retry waits ahead of later calls.
        """
        slot = WindowSlot(byte_count, time.monotonic() if start_time is None else start_time)
        deadline = limit_queue_wait(deadline)
        with self._lock:
            bisect.insort(self._waiters, slot, key=lambda waiter: waiter.start_time)
        try:
            while True:
                with self._lock:
                    self._grant_waiters()
                if slot.grant.done():
                    return slot
                if (timeout := deadline - time.monotonic()) <= 0:
                    raise WindowFullError(_WINDOW_FULL_MESSAGE)
                await self._scheduler.wait_for_future(slot.grant, min(timeout, _DOUBLING_SECONDS))
        except BaseException:
            self.release_slot(slot)
            raise

    def record_outcome(self, slot: WindowSlot, error: VeclogError | None) -> None:
        """Adapt the limit to the error of the slot's attempt, which is None after a success."""
        with self._lock:
            if error is None:
                self._limit_bytes += _GROWTH_SHARE * slot.byte_count
            elif _is_throughput_refusal(error) and slot.grant.result() == self._decrease_count:
                self._limit_bytes = max(min(self._limit_bytes, self._used_bytes) / 2, _MIN_LIMIT_BYTES)
                self._growth_time = time.monotonic()
                self._decrease_count += 1

    def release_slot(self, slot: WindowSlot) -> None:
        with self._lock:
            if slot.grant.done():
                self._used_bytes -= slot.byte_count
            else:
                self._waiters.remove(slot)
            self._grant_waiters()

    def _grant_waiters(self) -> None:
        while self._limit_bytes < _MAX_LIMIT_BYTES and time.monotonic() - self._growth_time >= _DOUBLING_SECONDS:
            self._limit_bytes *= 2
            self._growth_time += _DOUBLING_SECONDS
        while self._waiters and self._used_bytes < self._limit_bytes:
            slot = self._waiters.popleft()
            self._used_bytes += slot.byte_count
            slot.grant.set_result(self._decrease_count)


def limit_queue_wait(deadline: float) -> float:
    """Return until when a call with this monotonic deadline may wait in the client."""
    return deadline - min(_DEADLINE_MARGIN_SECONDS, (deadline - time.monotonic()) / 2)


def _is_throughput_refusal(error: VeclogError) -> bool:
    return isinstance(error, OverloadedError) and error.retry_delay <= _MAX_THROUGHPUT_DELAY_SECONDS
