"""The limit on the refused reads that are retried at a time. It follows the rules of the Go client."""

import threading
import time
from concurrent.futures import Future

from ._insert_window import limit_queue_wait
from ._scheduler import Scheduler

_MAX_RETRY_COUNT = 32
# The refusals of a burst arrive within this time. After it, they may outnumber the permits by _MAX_EXCESS_COUNT.
_BURST_SECONDS = 1.0
_MAX_EXCESS_COUNT = 256
# After an overflow, no read is retried until this long passes without a refusal.
_OVERLOAD_HOLD_SECONDS = 2.0


class ReadRetryQueue:
    """Keeps the retries of one collection from multiplying an overload (journal/search-overload.md)."""

    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._lock = threading.Lock()
        self._free_permit_count = _MAX_RETRY_COUNT
        # The keys are in the order of arrival. Each result is whether the read has a permit.
        self._waiters: dict[Future[bool], None] = {}
        # The number of waiters added, less the permits granted, since the end of the burst.
        self._excess_count = 0
        # _start_time is when the queue was last empty.
        self._start_time = self._overload_end_time = 0.0

    async def acquire_permit(self, deadline: float) -> bool:
        """Return whether the read may be retried. If so, the caller must call release_permit."""
        grant: Future[bool] = Future()
        self._add_waiter(grant)
        has_permit = False
        try:
            if await self._scheduler.wait_for_future(grant, max(limit_queue_wait(deadline) - time.monotonic(), 0)):
                has_permit = grant.result()
            return has_permit
        finally:
            with self._lock:
                self._waiters.pop(grant, None)
            if not has_permit and grant.done() and grant.result():
                self.release_permit()

    def release_permit(self) -> None:
        with self._lock:
            self._free_permit_count += 1
            self._grant_permit()

    def _add_waiter(self, grant: Future[bool]) -> None:
        with self._lock:
            now = time.monotonic()
            if not self._waiters:
                self._start_time = now
            self._waiters[grant] = None
            self._excess_count = 1 if now - self._start_time < _BURST_SECONDS else self._excess_count + 1
            if self._excess_count > _MAX_EXCESS_COUNT or now < self._overload_end_time:
                self._overload_end_time = now + _OVERLOAD_HOLD_SECONDS
                while self._waiters:
                    self._waiters.popitem()[0].set_result(False)
            self._grant_permit()

    def _grant_permit(self) -> None:
        if self._waiters and self._free_permit_count > 0:
            self._free_permit_count -= 1
            self._excess_count -= 1
            grant = next(iter(self._waiters))
            del self._waiters[grant]
            grant.set_result(True)
