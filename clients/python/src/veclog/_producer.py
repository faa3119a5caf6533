"""Sequence numbers, and the fencing of abandoned writes. It follows the rules of the Go client.

A write is abandoned if its request has ended with unknown rows. Such a row must never replace a row that the client
writes in a later call. A later write of the same key fences it by its lowest pending sequence, but only if no write
that is older than the abandoned one is still pending. So a write of that key first waits for those older writes.
A write with a request ID has a sequence too, which fences the attempts of that call, but no resend.
"""

import collections
import contextlib
import dataclasses
import math
import os
import threading
import time
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from . import veclog_pb2 as api
from ._errors import VeclogError

WriteRequest = api.InsertRequest | api.UpdateRequest | api.DeleteRequest

# After a log group has missed a fence, writes omit it for this long, and so do not wait for that group.
_FENCE_RETRY_SECONDS = 10


class CloseRequests(NamedTuple):
    """A required close ends a write with an unknown outcome. An optional one only frees retry table entries."""

    required: list[api.CloseProducerRequest]
    optional: list[api.CloseProducerRequest]


@dataclasses.dataclass
class _Target:
    """A collection whose retry tables may hold the producer."""

    name: str
    highest_abandoned: int = 0
    # Every log group rejects the sequences up to this one.
    highest_fenced: int = 0
    # The monotonic time from which a write repeats a missed fence.
    fence_retry_time: float = -math.inf
    # The highest abandoned sequence of a key, at least until no older write is pending.
    abandoned_by_key: dict[str, int] = dataclasses.field(default_factory=dict)
    # The size of abandoned_by_key after the last removal of its obsolete entries.
    swept_key_count: int = 0

    def has_unfenced_writes(self) -> bool:
        return self.highest_abandoned > self.highest_fenced


class Producer:
    """Numbers requests so that the log can recognize a retry and reject a late attempt."""

    def __init__(self) -> None:
        self.id = os.urandom(16)
        self._lock = threading.Lock()
        self._last_sequence = 0
        self._pending_sequences: collections.deque[int] = collections.deque()
        self._targets_by_id: dict[str, _Target] = {}

    @contextlib.contextmanager
    def reserve_sequence(self) -> Iterator[int]:
        """Yield a new sequence, which is pending until the block ends."""
        with self._lock:
            sequence = self._last_sequence = self._last_sequence + 1
            self._pending_sequences.append(sequence)
        try:
            yield sequence
        finally:
            with self._lock:
                self._pending_sequences.remove(sequence)

    def get_lowest_pending_sequence(self) -> int:
        """Return the lowest sequence that may still be sent."""
        with self._lock:
            return self._pending_sequences[0] if self._pending_sequences else self._last_sequence + 1

    def has_pending_writes(self) -> bool:
        """Return whether some sequence is reserved."""
        return bool(self._pending_sequences)

    def get_highest_unfenced(self, collection_id: str) -> int:
        """Return the highest abandoned sequence that may still commit in a collection, or 0."""
        target = self._targets_by_id.get(collection_id)
        return target.highest_abandoned if target and target.has_unfenced_writes() else 0

    def find_abandoned_sequence(self, collection_id: str, keys: Iterable[str], sequence: int) -> int:
        """Return the sequence that must no longer be pending when the write of keys with sequence is sent, or 0."""
        with self._lock:
            target = self._targets_by_id.get(collection_id)
            if target is None or target.highest_abandoned < self._pending_sequences[0]:
                return 0
            # A higher sequence began after this write, and has itself waited for the key's earlier ones.
            found = (target.abandoned_by_key.get(key, 0) for key in keys)
            return max((abandoned for abandoned in found if abandoned < sequence), default=0)

    def fill_header(self, request: WriteRequest, sequence: int, age_ms: int, *, requires_fence: bool) -> None:
        """Prepare an attempt. Unless requires_fence is set, omit a fence that a log group has just missed."""
        header = request.producer
        header.id, header.sequence, header.retry_age_ms = self.id, sequence, age_ms
        with self._lock:
            target = self._targets_by_id.setdefault(request.expected_id, _Target(request.collection))
            target.name, header.lowest_pending_sequence = request.collection, self._pending_sequences[0]
            is_fence_deferred = not requires_fence and time.monotonic() < target.fence_retry_time
            header.has_no_abandoned_writes = is_fence_deferred or not target.has_unfenced_writes()
            if request.request_id and not target.has_unfenced_writes():
                # Beside a request ID, this field costs a commit.
                header.lowest_pending_sequence = 0

    def record_attempt(self, request: WriteRequest, error: VeclogError | None) -> None:
        """Take the result of an attempt."""
        if not request.HasField("producer") or request.producer.has_no_abandoned_writes:
            return
        with self._lock:
            target = self._targets_by_id[request.expected_id]
            if error is None:
                target.highest_fenced = max(target.highest_fenced, request.producer.lowest_pending_sequence - 1)
                if not target.has_unfenced_writes():
                    target.abandoned_by_key, target.swept_key_count = {}, 0
            elif error.is_fence_missing:
                target.fence_retry_time = time.monotonic() + _FENCE_RETRY_SECONDS

    def record_abandoned_write(self, request: WriteRequest, unknown_keys: Iterable[str]) -> None:
        """Record a request that has ended with unknown rows, while its sequence is still reserved."""
        sequence = request.producer.sequence
        with self._lock:
            target, lowest_pending = self._targets_by_id[request.expected_id], self._pending_sequences[0]
            target.highest_abandoned = max(target.highest_abandoned, sequence)
            if lowest_pending == sequence:
                return
            by_key = target.abandoned_by_key
            for key in unknown_keys:
                by_key[key] = max(by_key.get(key, 0), sequence)
            if len(by_key) > 2 * target.swept_key_count:
                target.abandoned_by_key = {key: value for key, value in by_key.items() if value >= lowest_pending}
                target.swept_key_count = len(target.abandoned_by_key)

    def build_close_requests(self) -> CloseRequests:
        """Return one request for each collection that the producer has written to."""
        requests = CloseRequests([], [])
        with self._lock:
            is_idle = not self._pending_sequences
            for collection_id, target in self._targets_by_id.items():
                (requests.optional if is_idle and not target.has_unfenced_writes() else requests.required).append(
                    api.CloseProducerRequest(
                        collection=target.name,
                        producer_id=self.id,
                        expected_id=collection_id,
                        has_no_abandoned_writes=is_idle and not target.highest_abandoned,
                    )
                )
        return requests
