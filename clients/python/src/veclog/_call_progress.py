"""The progress of a call with a request_id that takes several requests.

Each request has an ID of its own, which the cluster forgets 5 minutes after that request, even if the call is still
running. A resend could not tell such a request from one that was never sent. So the call also records how many of its
leading requests are durable, and renews that record until it ends. A resend only looks those requests up.

The cluster stores nothing of a request ID but its use. A count is therefore a set of IDs, one for each prefix of its
binary digits: 13 is recorded as 8, 12 and 13. A resend finds the highest count by looking up each digit.
"""

import contextlib
import hashlib
import json
import math
import threading
import time

import grpc

from . import veclog_pb2 as api
from ._errors import InvalidArgumentError, VeclogError
from ._ticket import EXPIRED_AGE_MS, TicketHolder
from ._transport import Transport

_RECORD_INTERVAL_SECONDS = 10
# A record needs a query node, unlike a plain insert. So it waits only about as long as the requests of its call do.
_MIN_RECORD_TIMEOUT_SECONDS = 1.0


class CallProgress:
    """Reads and writes the record of one call in one collection."""

    def __init__(
        self,
        transport: Transport,
        tickets: TicketHolder,
        collection: str,
        collection_id: str,
        request_id: str,
        keys: list[str],
    ) -> None:
        self._transport, self._tickets = transport, tickets
        self._collection, self._collection_id = collection, collection_id
        self._call_name = hashlib.sha256(json.dumps([request_id, keys]).encode()).hexdigest()
        self._lock = threading.Lock()
        # The number of leading requests that are durable, and the indexes of the later ones that are.
        self._durable_count = 0
        self._later_indexes: set[int] = set()
        self._next_record_time = time.monotonic() + _RECORD_INTERVAL_SECONDS
        self.record_timeout = _MIN_RECORD_TIMEOUT_SECONDS

    async def fetch_durable_count(self, request_count: int, deadline: float) -> int:
        """Return the number of leading requests that an earlier call has made durable. It must precede add_request."""
        for digit in reversed(range(request_count.bit_length())):
            count = self._durable_count | 1 << digit
            if count <= request_count and await self._is_recorded(count, deadline):
                self._durable_count = count
        return self._durable_count

    async def add_request(self, index: int, duration_seconds: float) -> None:
        """Note that a request is durable, and write the record if that is due."""
        with self._lock:
            self.record_timeout = max(self.record_timeout, 2 * duration_seconds)
            self._later_indexes.add(index)
            while self._durable_count in self._later_indexes:
                self._later_indexes.remove(self._durable_count)
                self._durable_count += 1
            if time.monotonic() < self._next_record_time:
                return
            self._next_record_time = math.inf
        await self.write_record()
        self._next_record_time = time.monotonic() + _RECORD_INTERVAL_SECONDS

    async def write_record(self) -> None:
        """Record the count. A failure leaves the earlier record, and the IDs of the requests since then."""
        count = self._durable_count
        for digit in reversed(range(count.bit_length())):
            if count >> digit & 1:
                # The gateway commits the ID before it reads the key, so even most failures record it.
                with contextlib.suppress(VeclogError):
                    deadline = time.monotonic() + self.record_timeout
                    await self._send_marker(self._derive_record_id(count >> digit << digit), "record", 0, deadline)

    async def is_request_id_used(self, request_id: str, deadline: float) -> bool:
        """Reuse request_id for another request, which is too old to record it. This needs no query node."""
        try:
            await self._send_marker(request_id, "lookup", EXPIRED_AGE_MS, deadline)
        except VeclogError as error:
            if isinstance(error, InvalidArgumentError) and error.message.startswith("request_id:"):
                return True
            if error.code != grpc.StatusCode.FAILED_PRECONDITION:
                raise
        return False

    async def _is_recorded(self, count: int, deadline: float) -> bool:
        record_id = self._derive_record_id(count)
        if await self.is_request_id_used(record_id, deadline):
            return True
        # After a switch, the collection's predecessors answer only for an equal request.
        try:
            await self._send_marker(record_id, "record", EXPIRED_AGE_MS, deadline)
        except VeclogError as error:
            if error.code != grpc.StatusCode.FAILED_PRECONDITION:
                raise
            return False
        return True

    def _derive_record_id(self, count: int) -> str:
        return f"{self._call_name}/durable-{count}"

    async def _send_marker(self, request_id: str, key: str, age_ms: int, deadline: float) -> None:
        """Send a delete that skips its only row."""
        request = api.DeleteRequest(
            collection=self._collection,
            expected_id=self._collection_id,
            request_id=request_id,
            keys=[key],
            condition="false",
        )

        async def run_attempt() -> None:
            request.write_ticket.CopyFrom(await self._tickets.get_ticket(deadline))
            request.write_ticket.retry_age_ms = age_ms
            try:
                await self._transport.send_request("Delete", request, api.WriteResponse, deadline)
            except VeclogError as error:
                self._tickets.record_error(error)
                raise

        await self._transport.run_with_retries(run_attempt, deadline)
