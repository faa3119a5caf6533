"""Writes: deduplicated retries, splitting into requests, and the outcome of each row."""

import contextlib
import enum
import functools
import hashlib
import math
import os
import re
import threading
import time
from collections.abc import Awaitable, Callable, Sequence

import grpc
import numpy as np

from . import veclog_pb2 as api
from ._call_progress import CallProgress
from ._conversion import decode_collection
from ._errors import (
    AccessDeniedError,
    InvalidArgumentError,
    NotFoundError,
    OverloadedError,
    UnavailableError,
    UnimplementedError,
    VeclogError,
)
from ._insert_window import InsertWindow
from ._producer import CloseRequests, Producer, WriteRequest
from ._scheduler import MAX_INLINE_ROW_COUNT, ItemFunction
from ._session import Session
from ._ticket import EXPIRED_AGE_MS, TicketHolder, is_producer_refusal, read_clocks
from ._token import Token, decode_token, encode_token
from ._transport import EncodedFields, Transport
from ._types import Collection, VectorType, WriteResult

# Keeps every attempt inside the log's deduplication window of 5 minutes.
_MAX_WRITE_SECONDS = 240
_CONCURRENT_REQUEST_COUNT = 4
# The API's limits. That of a request leaves room for the fields that each attempt adds.
_MAX_ROW_COUNT, _MAX_REQUEST_BYTES, _MAX_REQUEST_ID_BYTES = 10_000, (64 << 20) - 256, 512
# A switch of an alias waits this long. Its earlier target would keep accepting writes.
_ALIAS_CACHE_SECONDS = 0.1
_MIN_FILTER_DELETE_SECONDS = 60
# The interval at which a write checks whether the older writes have ended.
_PENDING_POLL_SECONDS = 0.01
# Keeps the stored attributes of a fence's keys within one response, whatever their size.
_FENCE_BATCH_SIZE = 1000
# One of these errors that lists no rows implies that none was written.
_REJECTIONS = (InvalidArgumentError, NotFoundError, OverloadedError, AccessDeniedError, UnimplementedError)


class _RowOutcome(enum.IntEnum):
    """Ordered so that the outcome of several attempts is the maximum of theirs."""

    REFUSED = 0
    UNKNOWN = 1
    ACKNOWLEDGED = 2


class _WriteOutcome:
    """Accumulates all attempts of all requests of one call. A slice selects the rows of one request."""

    def __init__(self, keys: list[str]) -> None:
        self.keys, self._lock = keys, threading.Lock()
        self._rows = np.full(len(keys), _RowOutcome.REFUSED, np.uint8)
        self._token: Token | None = None
        self._skipped_keys_by_start: dict[int, Sequence[str]] = {}

    def add_success(self, rows: slice, response: api.WriteResponse) -> None:
        self._rows[rows] = _RowOutcome.ACKNOWLEDGED
        self._merge_position(response.position)
        self._skipped_keys_by_start[rows.start] = response.skipped_keys

    def set_rows(self, rows: slice, row_outcome: _RowOutcome) -> None:
        """Record the outcome that rows have from an earlier call."""
        self._rows[rows] = row_outcome

    def get_skipped_keys(self) -> list[str]:
        return [key for _, keys in sorted(self._skipped_keys_by_start.items()) for key in keys]

    def add_failure(self, rows: slice, error: VeclogError) -> None:
        lists_rows = bool(error.refused_rows or error.unknown_rows or error.is_fence_missing)
        if error.is_unsent or (not lists_rows and isinstance(error, _REJECTIONS)):
            return
        is_partial = lists_rows and error.position != ""
        attempt = np.full_like(self._rows[rows], _RowOutcome.ACKNOWLEDGED if is_partial else _RowOutcome.UNKNOWN)
        attempt[error.refused_rows] = _RowOutcome.REFUSED
        attempt[error.unknown_rows] = _RowOutcome.UNKNOWN
        self._rows[rows] = np.maximum(self._rows[rows], attempt)
        if _RowOutcome.ACKNOWLEDGED in attempt:
            self._merge_position(error.position)

    def _merge_position(self, position: str) -> None:
        token = decode_token(position)
        with self._lock:
            self._token = self._token or token
            self._token.merge_positions(token)

    def may_have_written(self) -> bool:
        return bool(np.any(self._rows != _RowOutcome.REFUSED))

    def list_unknown_keys(self, rows: slice) -> list[str]:
        return [self.keys[rows.start + offset] for offset in np.flatnonzero(self._rows[rows] == _RowOutcome.UNKNOWN)]

    def is_acknowledged(self, rows: slice) -> bool:
        return bool(np.all(self._rows[rows] == _RowOutcome.ACKNOWLEDGED))

    def get_position(self) -> str:
        return encode_token(self._token) if self._token else ""

    def annotate_error(self, error: VeclogError) -> VeclogError:
        error.refused_rows = np.flatnonzero(self._rows == _RowOutcome.REFUSED).tolist()
        error.unknown_rows = np.flatnonzero(self._rows == _RowOutcome.UNKNOWN).tolist()
        error.position = self.get_position()
        return error


class Writer:
    """Sends the writes of one Client."""

    def __init__(self, transport: Transport, session: Session, timeout: float) -> None:
        self._transport, self._session, self._timeout = transport, session, min(timeout, _MAX_WRITE_SECONDS)
        self._producer, self._tickets = Producer(), TicketHolder(transport)
        # By producer ID: the closes of the deletes by filter that are running, and of those that have failed.
        self._running_deletes: dict[bytes, api.CloseProducerRequest] = {}
        self._abandoned_deletes: dict[bytes, api.CloseProducerRequest] = {}
        self._insert_windows: dict[str, InsertWindow] = {}
        # The ID of each name, and the monotonic time until which it is valid.
        self._ids_by_name: dict[str, tuple[str, float]] = {}
        self._schemas_by_name: dict[str, Collection] = {}
        self.producer_id = self._producer.id
        _raise_malloc_thresholds()

    async def write_rows(
        self,
        collection: str,
        keys: list[str],
        request_id: str,
        expected_id: str,
        rows_per_request: int,
        build_request: Callable[[slice, VectorType], tuple[WriteRequest, EncodedFields]],
        condition: str | None,
    ) -> WriteResult:
        """Write one row for each key. No request starts after one has failed."""
        self._transport.check_process()
        if not keys:
            return WriteResult("")
        # The first request shares its deadline with the lookups of the collection's ID.
        deadline = time.monotonic() + self._timeout
        outcome = _WriteOutcome(keys)
        errors: list[VeclogError] = []

        def convert_rows(collection_id: str, rows: slice) -> tuple[WriteRequest, EncodedFields]:
            try:
                request, encoded_fields = build_request(rows, self._get_vector_type(collection, collection_id))
                request.collection, request.expected_id = collection, collection_id
                request.condition = "" if condition is None else condition
                request.request_id = _derive_request_id(request_id, rows.start)
            except VeclogError:
                raise
            except Exception as error:
                # Earlier requests may have written rows, which only a VeclogError can report.
                raise InvalidArgumentError(f"cannot encode the request from row {rows.start}: {error!r}") from error
            return request, encoded_fields

        async def write_batch(
            collection_id: str, start: int, max_row_count: int = rows_per_request, *, is_durable: bool = False
        ) -> None:
            if errors:
                return
            row_count = min(max_row_count, len(keys) - start)
            rows = slice(start, start + row_count)
            timeout = self._timeout if start or is_durable else deadline - time.monotonic()
            try:
                request, encoded_fields = await self._transport.scheduler.run_conversion(
                    functools.partial(convert_rows, collection_id, rows), is_large=len(keys) > MAX_INLINE_ROW_COUNT
                )
                if row_count == 1 or _count_bytes(request, encoded_fields) <= _MAX_REQUEST_BYTES:
                    send = self._look_up_outcome if is_durable else self._send_with_retries
                    return await send(request, encoded_fields, rows, outcome, timeout)
                # Attributes take up to 11 times their stored size in a request.
                del request, encoded_fields
                half_count = row_count // 2
                await write_batch(collection_id, start, half_count, is_durable=is_durable)
                await write_batch(collection_id, start + half_count, row_count - half_count, is_durable=is_durable)
            except VeclogError as error:
                error.message = _shift_row_index(error.message, start)
                errors.append(error)

        async def run_batches(function: ItemFunction[int], starts: range) -> None:
            # The last occurrence of a repeated key wins only if the requests are sequential.
            if len(starts) <= 1 or len(set(keys)) < len(keys):
                for start in starts:
                    await function(start)
            else:
                await self._transport.scheduler.run_concurrently(function, starts, _CONCURRENT_REQUEST_COUNT)

        async def renew_requests(collection_id: str, progress: CallProgress, starts: list[int]) -> None:
            """Keep the outcomes of the requests at starts that an earlier call has sent, but has not recorded."""
            used_starts, unused_count = [], 0
            with contextlib.suppress(VeclogError):
                for start in starts:
                    lookup_deadline = time.monotonic() + progress.record_timeout
                    if await progress.is_request_id_used(_derive_request_id(request_id, start), lookup_deadline):
                        used_starts.append(start)
                    else:
                        unused_count += 1
                    # A call starts its requests in order, and each of its workers can leave one gap.
                    if unused_count == _CONCURRENT_REQUEST_COUNT:
                        break

            async def renew_request(start: int) -> None:
                rows = slice(start, min(start + rows_per_request, len(keys)))
                with contextlib.suppress(VeclogError):
                    convert = functools.partial(convert_rows, collection_id, rows)
                    request, encoded_fields = await self._transport.scheduler.run_conversion(convert, is_large=True)
                    await self._look_up_outcome(request, encoded_fields, rows, outcome, progress.record_timeout)

            await self._transport.scheduler.run_concurrently(renew_request, used_starts, _CONCURRENT_REQUEST_COUNT)

        async def write_identified_batches(collection_id: str, starts: range) -> None:
            progress = CallProgress(self._transport, self._tickets, collection, collection_id, request_id, keys)
            durable_count = await progress.fetch_durable_count(len(starts), deadline)
            unsent_starts: list[int] = []

            async def write_and_record(start: int) -> None:
                index, start_time = start // rows_per_request, time.monotonic()
                if errors and index >= durable_count:
                    unsent_starts.append(start)
                await write_batch(collection_id, start, is_durable=index < durable_count)
                if outcome.is_acknowledged(slice(start, start + rows_per_request)):
                    await progress.add_request(index, time.monotonic() - start_time)

            # The first request to be sent detects a reuse of the ID for other rows, which must write nothing.
            # Of the durable requests, the cluster forgets the last one last.
            first_index = max(durable_count - 1, 0)
            await write_and_record(starts[first_index])
            if errors and errors[0].message.startswith("request_id:"):
                if len(keys) <= _MAX_ROW_COUNT and not durable_count:
                    # Another client may have sent these rows as one request, and the log recognizes only an equal one.
                    errors.clear()
                    await write_batch(collection_id, 0, len(keys))
                return
            durable_rows = slice(0, durable_count * rows_per_request)
            if durable_count and not outcome.get_position():
                # Nothing shows that the earlier call had the same rows.
                outcome.set_rows(durable_rows, _RowOutcome.UNKNOWN)
                if not errors:
                    raise VeclogError(f"request_id {request_id!r} has expired, but a call has used it for these keys")
            else:
                outcome.set_rows(durable_rows, _RowOutcome.ACKNOWLEDGED)
            # The requests with an unknown outcome come next, because the cluster must still remember them.
            await run_batches(write_and_record, starts[first_index + 1 :])
            await run_batches(write_and_record, starts[:first_index])
            if errors and errors[0].retryable:
                await renew_requests(collection_id, progress, sorted(unsent_starts))
            await progress.write_record()

        async def write_batches(collection_id: str) -> None:
            errors.clear()
            starts = range(0, len(keys), rows_per_request)
            if request_id and len(starts) > 1:
                await write_identified_batches(collection_id, starts)
            else:
                await run_batches(functools.partial(write_batch, collection_id), starts)
            if errors:
                raise errors[0]

        try:
            await self._wait_for_interrupted_calls(deadline)
            if expected_id:
                await write_batches(expected_id)
            else:
                await self._run_with_collection_id(collection, outcome, write_batches, deadline)
        except VeclogError as error:
            raise outcome.annotate_error(error) from None
        finally:
            position = outcome.get_position()
            self._session.add_position(collection, position)
        return WriteResult(position, outcome.get_skipped_keys())

    async def delete_matches(self, collection: str, filter: str, request_id: str, expected_id: str) -> WriteResult:
        """Delete by filter. If the target of an alias is retired or dropped meanwhile, continue on its new target."""
        self._transport.check_process()
        deadline = time.monotonic() + max(self._timeout, _MIN_FILTER_DELETE_SECONDS)
        await self._wait_for_interrupted_calls(deadline)
        collection_id = expected_id or await self._fetch_collection_id(collection, deadline, allow_stale=False)
        while True:
            try:
                return await self._delete_matches_by_id(collection, filter, request_id, collection_id, deadline)
            except NotFoundError:
                if expected_id:
                    raise
                request = api.DescribeCollectionRequest(name=collection)
                target = await self._transport.call_method("DescribeCollection", request, api.Collection, deadline)
                if target.name == collection or target.id == collection_id:
                    raise
                collection_id = target.id

    async def _delete_matches_by_id(
        self, collection: str, filter: str, request_id: str, expected_id: str, deadline: float
    ) -> WriteResult:
        """Make attempts, each a new evaluation of the collection with expected_id, until one has succeeded."""
        await self._close_abandoned_deletes(collection, expected_id, deadline)
        request = api.DeleteRequest(
            collection=collection, filter=filter, expected_id=expected_id, request_id=request_id
        )
        if abandoned := self._producer.get_highest_unfenced(expected_id):
            # The filter may match any key of an abandoned write.
            await self._wait_until_fenceable(abandoned, deadline)
            await self._send_fence(request, ["any key"], deadline, requires_fence=True)
        # A long call would keep a shared producer from releasing retry table entries, and from fencing later calls.
        producer = api.Producer(id=os.urandom(16), sequence=1)
        may_have_deleted = False

        async def run_attempt() -> api.WriteResponse:
            nonlocal may_have_deleted
            await self._attach_ticket(request, deadline)
            request.ClearField("producer")
            if self._may_send_producer(request):
                request.producer.CopyFrom(producer)
                self._running_deletes[producer.id] = closure
            # An interruption leaves the outcome unknown.
            earlier_may_have_deleted, may_have_deleted = may_have_deleted, True
            try:
                return await self._transport.send_request("Delete", request, api.WriteResponse, deadline)
            except VeclogError as error:
                may_have_deleted = earlier_may_have_deleted or not (error.is_unsent or isinstance(error, _REJECTIONS))
                self._tickets.record_error(error)
                self._session.add_position(collection, error.position)
                error.retryable = error.retryable or is_producer_refusal(error)
                raise

        closure = api.CloseProducerRequest(collection=collection, expected_id=expected_id, producer_id=producer.id)
        response = None
        try:
            response = await self._transport.run_with_retries(run_attempt, deadline)
        except (InvalidArgumentError, OverloadedError) as error:
            if not may_have_deleted:
                raise
            # Those classes would mean that the call has deleted nothing.
            replacement = (UnavailableError if error.retryable else VeclogError)(error.message)
            vars(replacement).update(vars(error))
            raise replacement from None
        finally:
            if response is None and may_have_deleted and producer.id in self._running_deletes:
                self._abandoned_deletes[producer.id] = closure
            self._running_deletes.pop(producer.id, None)
        self._session.add_position(collection, response.position)
        return WriteResult(response.position, deleted_count=response.deleted_count)

    async def _close_abandoned_deletes(self, collection: str, collection_id: str, deadline: float) -> None:
        """End the attempts of the failed deletes by filter in the collection with collection_id."""
        for earlier in self._abandoned_deletes.copy().values():
            if earlier.expected_id == collection_id:
                earlier.collection = collection
                await self._transport.call_method("CloseProducer", earlier, api.CloseProducerResponse, deadline)
                self._abandoned_deletes.pop(earlier.producer_id, None)

    async def _wait_for_interrupted_calls(self, deadline: float) -> None:
        """Let the calls that their callers have given up record themselves as abandoned."""
        if not self._running_deletes and not self._producer.has_pending_writes():
            return
        if not await self._transport.scheduler.wait_for_interrupted_calls(deadline):
            error = UnavailableError("the call was not sent, because a thread of an interrupted call has not ended")
            error.retryable = True
            raise error

    def _may_send_producer(self, request: WriteRequest) -> bool:
        return not request.request_id or self._tickets.accepts_producer_with_request_id

    def build_close_requests(self) -> CloseRequests:
        """Return the requests that free the producer's retry table entries, which otherwise expire after 5 minutes."""
        deletes = self._running_deletes.copy() | self._abandoned_deletes.copy()
        requests = self._producer.build_close_requests()
        requests.required.extend(deletes.values())
        return requests

    def discard_collection_id(self, name: str) -> None:
        """Make the next write to the collection look up its ID."""
        self._ids_by_name.pop(name, None)

    def record_schema(self, message: api.Collection, name: str = "") -> Collection:
        """Decode a schema, and let later inserts through name, by default its own, use its vector type."""
        schema = self._schemas_by_name[name or message.name] = decode_collection(message)
        return schema

    def _get_vector_type(self, name: str, collection_id: str) -> VectorType:
        """Return float32, which every collection accepts, unless the schema is known."""
        schema = self._schemas_by_name.get(name)
        return schema.vector_type if schema and schema.id == collection_id else "float32"

    async def _run_with_collection_id(
        self, name: str, outcome: _WriteOutcome, write: Callable[[str], Awaitable[None]], deadline: float
    ) -> None:
        """Call write with the collection's ID, so that a delayed or retried attempt cannot reach a successor.

        If the ID is outdated, the write moves to the successor only if no attempt can have written a row.
        """
        # Writes must continue without the meta nodes, so the first lookup accepts the gateway's cache.
        collection_id, expiry_time = self._ids_by_name.get(name, ("", -math.inf))
        if time.monotonic() >= expiry_time:
            collection_id = await self._fetch_collection_id(name, deadline, allow_stale=True)
        while True:
            try:
                return await write(collection_id)
            except NotFoundError:
                self.discard_collection_id(name)
                if outcome.may_have_written():
                    raise
                outdated_id, collection_id = (
                    collection_id,
                    await self._fetch_collection_id(name, deadline, allow_stale=False),
                )
                if collection_id == outdated_id:
                    raise

    async def _fetch_collection_id(self, name: str, deadline: float, *, allow_stale: bool) -> str:
        request = api.DescribeCollectionRequest(name=name, allow_stale=allow_stale)
        start_time = time.monotonic()
        message = await self._transport.call_method("DescribeCollection", request, api.Collection, deadline)
        expiry_time = math.inf if message.name == name else start_time + _ALIAS_CACHE_SECONDS
        self._ids_by_name[name] = self.record_schema(message, name).id, expiry_time
        return message.id

    async def _attach_ticket(self, request: WriteRequest, deadline: float) -> None:
        request.write_ticket.CopyFrom(await self._tickets.get_ticket(deadline))

    async def _wait_until_fenceable(self, abandoned: int, deadline: float) -> None:
        """Return once the lowest pending sequence exceeds the abandoned one."""
        while (lowest_pending := self._producer.get_lowest_pending_sequence()) <= abandoned:
            if time.monotonic() >= deadline:
                error = UnavailableError(
                    f"the call was not sent, because the client's write {abandoned} has an unknown outcome and could "
                    f"replace its rows; that write is fenced once write {lowest_pending} has ended"
                )
                error.retryable = True
                raise error
            await self._transport.scheduler.sleep(_PENDING_POLL_SECONDS)

    async def _send_fence(
        self, later: WriteRequest, keys: list[str], deadline: float, *, requires_fence: bool = False
    ) -> None:
        """Pass the lowest pending sequence to the shards of keys, in deletes that skip every row.

        This precedes the request later, which carries no such sequence of its own. With requires_fence, it succeeds
        only once every log group has the sequence.
        """
        for start in range(0, len(keys), _FENCE_BATCH_SIZE):
            batch, timeout = keys[start : start + _FENCE_BATCH_SIZE], deadline - time.monotonic()
            fence = api.DeleteRequest(
                collection=later.collection, expected_id=later.expected_id, keys=batch, condition="false"
            )
            try:
                await self._send_with_retries(
                    fence, (), slice(0, len(batch)), _WriteOutcome(batch), timeout, requires_fence=requires_fence
                )
            except VeclogError as error:
                # These describe the fence, not the caller's rows.
                error.refused_rows, error.unknown_rows, error.position = [], [], ""
                raise

    async def _look_up_outcome(
        self, request: WriteRequest, encoded_fields: EncodedFields, rows: slice, outcome: _WriteOutcome, timeout: float
    ) -> None:
        """Fetch the result of a request that an earlier call has made durable, and write nothing."""
        method, deadline = type(request).__name__.removesuffix("Request"), time.monotonic() + timeout

        async def run_attempt() -> api.WriteResponse:
            await self._attach_ticket(request, deadline)
            request.write_ticket.retry_age_ms = EXPIRED_AGE_MS
            return await self._transport.send_request(method, request, api.WriteResponse, deadline, encoded_fields)

        try:
            outcome.add_success(rows, await self._transport.run_with_retries(run_attempt, deadline))
        except VeclogError as error:
            if error.code != grpc.StatusCode.FAILED_PRECONDITION:
                raise
            # The rows are so old that every read sees them without a token.
            if _may_skip_rows(request):
                raise VeclogError(
                    f"an earlier call with this request_id has completed rows {rows.start} to {rows.stop - 1}, "
                    "but the cluster no longer knows which of them it skipped"
                ) from None

    async def _send_with_retries(
        self,
        request: WriteRequest,
        encoded_fields: EncodedFields,
        rows: slice,
        outcome: _WriteOutcome,
        timeout: float,
        *,
        requires_fence: bool = False,
    ) -> None:
        method = type(request).__name__.removesuffix("Request")
        # Only a successful attempt lists the skipped keys.
        may_skip_rows = _may_skip_rows(request)
        start = read_clocks()
        deadline, is_movable = start.monotonic + timeout, True
        # requires_producer is set if only the header of each attempt fences the abandoned writes.
        sequence, requires_producer = 0, False

        async def run_attempt() -> None:
            nonlocal is_movable
            self._transport.scheduler.check_interruption()
            await self._attach_ticket(request, deadline)
            age_ms = int(1000 * min(start.get_age_seconds(), _MAX_WRITE_SECONDS))
            request.write_ticket.retry_age_ms = age_ms
            if requires_producer or request.HasField("producer") or self._may_send_producer(request):
                self._producer.fill_header(request, sequence, age_ms, requires_fence=requires_fence)
            try:
                response = await self._transport.send_request(
                    method, request, api.WriteResponse, deadline, encoded_fields, is_movable=is_movable
                )
            except VeclogError as error:
                is_movable = is_movable and not isinstance(error, UnavailableError)
                self._tickets.record_error(error)
                self._producer.record_attempt(request, error)
                outcome.add_failure(rows, error)
                if may_skip_rows or not outcome.is_acknowledged(rows):
                    raise
            except BaseException as interruption:
                outcome.add_failure(rows, VeclogError(repr(interruption)))
                raise
            else:
                outcome.add_success(rows, response)
                self._producer.record_attempt(request, None)

        def record_unknown_rows() -> None:
            if request.HasField("producer") and (unknown_keys := outcome.list_unknown_keys(rows)):
                self._producer.record_abandoned_write(request, unknown_keys)

        async def write_with_sequence() -> None:
            nonlocal sequence, requires_producer
            requires_producer = self._may_send_producer(request)
            if not requires_producer and self._producer.get_highest_unfenced(request.expected_id):
                await self._send_fence(request, keys, deadline)
            with self._producer.reserve_sequence() as sequence, contextlib.ExitStack() as on_exit:
                on_exit.callback(record_unknown_rows)
                abandoned = self._producer.find_abandoned_sequence(request.expected_id, keys, sequence)
                await self._wait_until_fenceable(abandoned, deadline)
                if method != "Insert":
                    return await self._transport.run_with_retries(run_attempt, deadline)
                window = self._insert_windows.setdefault(request.collection, InsertWindow(self._transport.scheduler))
                byte_count = _count_bytes(request, encoded_fields)
                with contextlib.ExitStack() as held_slot:

                    async def run_windowed_attempt() -> None:
                        held_slot.close()
                        slot = await window.acquire_slot(byte_count, deadline, start.monotonic)
                        held_slot.callback(window.release_slot, slot)
                        try:
                            await run_attempt()
                        except VeclogError as error:
                            window.record_outcome(slot, error)
                            raise
                        window.record_outcome(slot, None)

                    await self._transport.run_with_retries(run_windowed_attempt, deadline)

        keys = outcome.keys[rows]
        # A late delete cannot undo a delete.
        if method != "Delete" and self._abandoned_deletes:
            await self._close_abandoned_deletes(request.collection, request.expected_id, deadline)
        try:
            await write_with_sequence()
        except VeclogError as error:
            if not is_producer_refusal(error):
                raise
            request.ClearField("producer")
            await write_with_sequence()


def _may_skip_rows(request: WriteRequest) -> bool:
    if isinstance(request, api.InsertRequest):
        return bool(request.condition or request.must_exist or any(row.version for row in request.rows))
    return isinstance(request, api.UpdateRequest) or bool(request.condition or request.versions)


def _count_bytes(request: WriteRequest, encoded_fields: EncodedFields) -> int:
    return request.ByteSize() + sum(memoryview(part).nbytes for part in encoded_fields)


def _derive_request_id(request_id: str, start: int) -> str:
    """Return the ID of the request that begins at row start of a call with request_id."""
    if not request_id or not start:
        return request_id
    derived = f"{request_id}/rows-from-{start}"
    return derived if len(derived.encode()) <= _MAX_REQUEST_ID_BYTES else hashlib.sha256(derived.encode()).hexdigest()


def _shift_row_index(message: str, offset: int) -> str:
    """Convert the index at the start of an error message from one within a request to one within the call."""
    return re.sub(r"^(rows|keys)\[(\d+)\]", lambda match: f"{match[1]}[{offset + int(match[2])}]", message)


def _raise_malloc_thresholds() -> None:
    """Make glibc reuse the buffers of a request instead of faulting in new pages, a quarter of a 3 MB insert's time.

    glibc keeps up to twice the largest mapped block that was freed (M_MMAP_THRESHOLD in mallopt(3)).
    This block is never touched, so it takes no memory.
    """
    bytes(16 << 20)
