"""Late attempts of writes, and the outcomes of writes that end abnormally."""

import asyncio
import contextlib
import functools
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import Any
from unittest import mock

import grpc
import pytest
from conftest import TIMEOUT_SECONDS, Cluster
from test_retries import DENIED, NOT_FOUND, REPLY_LOST, SUCCESS, Failure, connect_to_gateway, run_gateway, set_failure

import veclog
from veclog import veclog_pb2 as api
from veclog._scheduler import run_coroutine
from veclog._ticket import EXPIRED_AGE_MS

Write = Callable[[veclog.Client, str], object]
WRITES: dict[str, Write] = {
    "Insert": lambda client, collection: client.insert(collection, ["a"], [[1, 0]]),
    "Insert with a condition": lambda client, collection: client.insert(collection, ["a"], [[1, 0]], condition="true"),
    "Insert with a request ID": lambda client, collection: client.insert(collection, ["a"], [[1, 0]], request_id="1"),
    "Update": lambda client, collection: client.update(collection, ["a"], {"is_newer": False}),
    "Delete": lambda client, collection: client.delete(collection, ["a"]),
    "Delete by filter": lambda client, collection: client.delete(collection, filter="true"),
}


@contextlib.contextmanager
def hold_first_write(cluster: Cluster) -> Iterator[tuple[str, Callable[[], None], list[Failure]]]:
    """Yield a proxy's address, the function that releases the first write, and the failure that its caller gets."""
    held: list[Callable[[], bytes]] = []
    failures = [REPLY_LOST]

    def release_attempt() -> None:
        try:
            held[0]()
        except grpc.RpcError as error:
            if error.code() != grpc.StatusCode.FAILED_PRECONDITION:
                raise

    with grpc.insecure_channel(cluster.addresses[0], [("grpc.enable_http_proxy", 0)]) as channel:

        def forward_call(method: str, request: bytes, context: grpc.ServicerContext) -> bytes:
            stub: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(f"/veclog.v1.Veclog/{method}")
            if held or method not in WRITES:
                return bytes(stub(request))
            held.append(lambda: stub(request))
            return set_failure(context, failures[0])

        methods = ("DescribeCollection", "GetWriteTicket", "CloseProducer", "Changes", "Insert", "Update", "Delete")
        with run_gateway(**{method: functools.partial(forward_call, method) for method in methods}) as address:
            yield address, release_attempt, failures


@pytest.mark.parametrize("name", WRITES)
def test_late_attempt_changes_nothing(cluster: Cluster, client: veclog.Client, collection: str, name: str) -> None:
    with hold_first_write(cluster) as (address, release_attempt, _), veclog.Client(address) as proxied:
        WRITES[name](proxied, collection)
        client.insert(collection, ["a"], [[2, 0]], [{"is_newer": True}])
        release_attempt()
    assert client.count(collection, filter="attributes.is_newer", consistency="strong").row_count == 1


@pytest.mark.parametrize("closes", [False, True])
def test_abandoned_write_is_fenced(cluster: Cluster, client: veclog.Client, collection: str, closes: bool) -> None:
    keys = [str(index) for index in range(40)]
    client.insert(collection, keys, [[2, 0]] * len(keys))
    with hold_first_write(cluster) as (address, release_attempt, failures), veclog.Client(address) as proxied:
        failures[0] = Failure(grpc.StatusCode.INTERNAL)
        with pytest.raises(veclog.VeclogError):
            proxied.delete(collection, keys)
        if closes:
            proxied.close()
        else:
            proxied.delete(collection, ["other"])
        release_attempt()
    assert client.count(collection, consistency="strong").row_count == len(keys)


@pytest.mark.parametrize("closes", [False, True])
def test_abandoned_delete_by_filter_is_fenced(
    cluster: Cluster, client: veclog.Client, collection: str, closes: bool
) -> None:
    with hold_first_write(cluster) as (address, release_attempt, failures), veclog.Client(address) as proxied:
        failures[0] = Failure(grpc.StatusCode.INTERNAL)
        with pytest.raises(veclog.VeclogError):
            proxied.delete(collection, filter="true")
        if closes:
            proxied.close()
        else:
            proxied.delete(collection, filter="true")
        client.insert(collection, ["a"], [[2, 0]])
        release_attempt()
    assert client.count(collection, consistency="strong").row_count == 1


@pytest.mark.parametrize("name", ["Insert", "Insert with a request ID", "Update", "Delete", "Delete by filter"])
def test_abandoned_row_does_not_replace_a_later_write_of_a_shared_client(
    cluster: Cluster, client: veclog.Client, collection: str, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.insert(collection, ["a"], [[2, 0]])
    with hold_first_write(cluster) as (address, release_attempt, failures), veclog.Client(address) as shared:
        failures[0], writer = Failure(grpc.StatusCode.INTERNAL), shared._calls._writer
        # Another thread's older write is pending throughout this block.
        with writer._producer.reserve_sequence(), monkeypatch.context() as patch:
            with pytest.raises(veclog.VeclogError):
                shared.insert(collection, ["a"], [[3, 0]], [{"is_late": True}])
            shared.delete(collection, ["other key"])
            patch.setattr(writer, "_timeout", 1)
            patch.setattr("veclog._writer._MIN_FILTER_DELETE_SECONDS", 1)
            with pytest.raises(veclog.UnavailableError) as raised:
                WRITES[name](shared, collection)
            assert not raised.value.unknown_rows
        WRITES[name](shared, collection)
        release_attempt()
    assert client.count(collection, filter="attributes.is_late", consistency="strong").row_count == 0


@pytest.mark.parametrize("request_id", ["", "later"])
@pytest.mark.parametrize("name", [*WRITES, "Delete by filter with a request ID"])
def test_abandoned_call_does_not_undo_a_later_insert(
    cluster: Cluster, client: veclog.Client, collection: str, name: str, request_id: str
) -> None:
    write: Write = WRITES.get(name, lambda client, collection: client.delete(collection, filter="true", request_id="1"))
    with hold_first_write(cluster) as (address, release_attempt, failures), veclog.Client(address) as proxied:
        failures[0] = Failure(grpc.StatusCode.INTERNAL)
        with pytest.raises(veclog.VeclogError):
            write(proxied, collection)
        proxied.insert(collection, ["a"], [[2, 0]], [{"is_newer": True}], request_id=request_id)
        release_attempt()
    assert client.count(collection, filter="attributes.is_newer", consistency="strong").row_count == 1


@pytest.mark.parametrize("is_nested", [False, True])
def test_write_fences_a_canceled_task_that_was_not_awaited(is_nested: bool) -> None:
    producers: list[api.Producer] = []
    has_arrived, is_finished = threading.Event(), threading.Event()

    def handle_delete(request: bytes, _: grpc.ServicerContext) -> bytes:
        producers.append(api.DeleteRequest.FromString(request).producer)
        if len(producers) == 1:
            has_arrived.set()
            is_finished.wait(TIMEOUT_SECONDS)
        return SUCCESS

    async def cancel_and_write(address: str) -> None:
        async with veclog.AsyncClient(address) as client:
            call = client.delete("photos", ["a"])
            task = asyncio.create_task(asyncio.wait_for(call, TIMEOUT_SECONDS) if is_nested else call)
            assert await asyncio.to_thread(has_arrived.wait, TIMEOUT_SECONDS)
            task.cancel()
            await client.delete("photos", ["a"])
            is_finished.set()

    with run_gateway(8, Delete=handle_delete, CloseProducer=lambda *_: b"") as address:
        asyncio.run(cancel_and_write(address))
    assert producers[1].lowest_pending_sequence > producers[0].sequence


def test_signal_ends_every_request_of_a_large_write() -> None:
    update_sequences: list[int] = []
    delete_producers: list[api.Producer] = []
    both_arrived, is_finished = threading.Barrier(2, timeout=TIMEOUT_SECONDS), threading.Event()

    def handle_update(request: bytes, _: grpc.ServicerContext) -> bytes:
        update_sequences.append(api.UpdateRequest.FromString(request).producer.sequence)
        if both_arrived.wait() == 0:
            signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGUSR1)
        is_finished.wait(TIMEOUT_SECONDS)
        return SUCCESS

    def handle_delete(request: bytes, _: grpc.ServicerContext) -> bytes:
        delete_producers.append(api.DeleteRequest.FromString(request).producer)
        return SUCCESS

    def raise_twice(*_: object) -> None:
        # The second signal arrives while the call waits for its other thread, if it still does so.
        if repeat.ident is None:
            repeat.start()
        raise KeyboardInterrupt

    repeat = threading.Timer(5, signal.pthread_kill, [threading.main_thread().ident, signal.SIGUSR1])
    previous_handler = signal.signal(signal.SIGUSR1, raise_twice)
    handlers: dict[str, Any] = {"Update": handle_update, "Delete": handle_delete, "CloseProducer": lambda *_: b""}
    with run_gateway(8, **handlers) as address, veclog.Client(address, timeout=TIMEOUT_SECONDS) as client:
        try:
            with pytest.raises(KeyboardInterrupt):
                client.update("photos", map(str, range(1001)), {"a": 1})
            repeat.cancel()
            client.delete("photos", ["0", "1000"])
        finally:
            is_finished.set()
            signal.signal(signal.SIGUSR1, previous_handler)
    assert delete_producers[0].lowest_pending_sequence > max(update_sequences)


def test_resend_of_a_long_call_writes_no_request_that_the_cluster_has_forgotten(
    client: veclog.Client, collection: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    keys = [str(index) for index in range(6000)]
    vectors = [[1.0, 0.0]] * len(keys)

    def insert_rows(forgotten_count: int, vectors: list[list[float]]) -> None:
        # For the cluster, an ID that it has never seen equals one that it has forgotten.
        with monkeypatch.context() as patch:
            patch.setattr(
                "veclog._writer._derive_request_id",
                lambda _, start: f"{start}-{forgotten_count if start < 1000 * forgotten_count else 0}",
            )
            client.insert(collection, keys, vectors, [{"a": 1}] * len(keys), request_id="upload")

    with pytest.raises(veclog.InvalidArgumentError):
        insert_rows(0, [*vectors[:-1], [float("nan"), 0]])
    client.delete(collection, keys[:5000])
    # The failed request has no recorded ID, because its row was invalid.
    insert_rows(4, vectors)
    assert sorted(client.scan(collection).keys) == keys[5000:]
    with pytest.raises(veclog.InvalidArgumentError, match="already used"):
        insert_rows(4, [[2, 0]] * len(keys))
    with pytest.raises(veclog.VeclogError, match="has expired") as raised:
        insert_rows(6, vectors)
    assert len(raised.value.unknown_rows) == len(keys)
    assert client.count(collection).row_count == 1000


def test_resent_delete_by_filter_spares_a_newer_row(client: veclog.Client, collection: str) -> None:
    for expected_count in (1, 0):
        client.insert(collection, ["a"], [[1, 0]])
        assert client.delete(collection, filter="true", request_id="takedown").deleted_count == expected_count
    assert client.count(collection).row_count == 1


@pytest.mark.parametrize("arguments", [{"keys": ["a"]}, {"filter": "true"}])
def test_close_reports_a_failed_fence(arguments: dict[str, Any], monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("veclog._async_client._CLOSE_SECONDS", 30)
    close_failures = [DENIED]
    with run_gateway(
        Delete=lambda _, context: set_failure(context, Failure(grpc.StatusCode.INTERNAL)),
        CloseProducer=lambda _, context: set_failure(context, close_failures[0]),
    ) as address:

        def abandon_write_and_close() -> None:
            with veclog.Client(address) as client, pytest.raises(veclog.VeclogError):
                client.delete("photos", **arguments)

        with pytest.raises(veclog.VeclogError, match="'photos' with an unknown outcome can still commit"):
            abandon_write_and_close()
        with pytest.raises(veclog.VeclogError) as raised, veclog.Client(address) as client:
            client.delete("photos", **arguments)
        assert "can still commit" not in raised.value.message
        assert "can still commit" in raised.value.__notes__[0]
        close_failures[0] = NOT_FOUND
        abandon_write_and_close()


def test_missed_fence_fails_no_write_and_is_repeated(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("veclog._producer._FENCE_RETRY_SECONDS", 0)
    detail = api.ErrorDetail(
        retryable=True, is_fence_missing=True, position=api.WriteResponse.FromString(SUCCESS).position
    )
    failures = [Failure(grpc.StatusCode.INTERNAL), Failure(grpc.StatusCode.UNAVAILABLE, detail)]
    has_fences: list[bool] = []

    def handle_delete(request: bytes, context: grpc.ServicerContext) -> bytes:
        has_fences.append(not api.DeleteRequest.FromString(request).producer.has_no_abandoned_writes)
        return set_failure(context, failures.pop(0)) if failures else SUCCESS

    issued = api.GetWriteTicketResponse(write_ticket=api.WriteTicket(value=b"1")).SerializeToString()
    with connect_to_gateway(GetWriteTicket=lambda *_: issued, Delete=handle_delete) as client:
        with pytest.raises(veclog.VeclogError):
            client.delete("photos", ["a"])
        assert client.delete("photos", ["a"]) == detail.position
        assert len(has_fences) == 2
        for _ in range(2):
            client.delete("photos", ["a"])
    assert has_fences == [False, True, True, False]


@pytest.mark.parametrize("name", WRITES)
def test_every_attempt_has_the_latest_ticket(name: str) -> None:
    method = name.split()[0]
    tickets: list[api.WriteTicket] = []
    outdated = Failure(grpc.StatusCode.FAILED_PRECONDITION, api.ErrorDetail(write_ticket=api.WriteTicket(value=b"2")))

    def handle_write(request: bytes, context: grpc.ServicerContext) -> bytes:
        tickets.append(getattr(api, f"{method}Request").FromString(request).write_ticket)
        return SUCCESS if len(tickets) > 2 else set_failure(context, [REPLY_LOST, outdated][len(tickets) - 1])

    issued = api.GetWriteTicketResponse(write_ticket=api.WriteTicket(value=b"1")).SerializeToString()
    start_time = time.monotonic()
    with connect_to_gateway(GetWriteTicket=lambda *_: issued, **{method: handle_write}) as client:
        WRITES[name](client, "photos")
    assert [ticket.value for ticket in tickets] == [b"1", b"1", b"2"]
    assert tickets[0].held_ms < tickets[1].held_ms <= 1000 * (time.monotonic() - start_time)
    assert name == "Delete by filter" or tickets[0].retry_age_ms < tickets[1].retry_age_ms < tickets[2].retry_age_ms


@pytest.mark.parametrize(
    ("code", "rejection"),
    [
        (grpc.StatusCode.INVALID_ARGUMENT, veclog.InvalidArgumentError),
        (grpc.StatusCode.RESOURCE_EXHAUSTED, veclog.OverloadedError),
    ],
)
def test_delete_by_filter_does_not_deny_an_earlier_attempt(code: grpc.StatusCode, rejection: type[Exception]) -> None:
    failures = iter([REPLY_LOST])
    with connect_to_gateway(
        CloseProducer=lambda *_: b"",
        Delete=lambda _, context: set_failure(context, next(failures, Failure(code, api.ErrorDetail()))),
    ) as client:
        with pytest.raises(veclog.VeclogError) as after_lost_reply:
            client.delete("photos", filter="true")
        assert not isinstance(after_lost_reply.value, rejection)
        with pytest.raises(rejection):
            client.delete("photos", filter="true")


@pytest.mark.parametrize("gateway_count", [1, 2])
@pytest.mark.parametrize("is_async", [False, True])
def test_close_during_write_reports_the_outcome_of_each_row(is_async: bool, gateway_count: int) -> None:
    requests: list[bytes] = []
    is_waiting, is_closed = threading.Event(), threading.Event()

    def handle_update(request: bytes, _: grpc.ServicerContext) -> bytes:
        requests.append(request)
        if len(requests) > 1:
            is_waiting.set()
            is_closed.wait(TIMEOUT_SECONDS)
        return SUCCESS

    def run_call(call: Callable[[], Any]) -> object:
        return asyncio.run(call()) if is_async else call()

    with run_gateway(8, Update=handle_update) as address, ThreadPoolExecutor(1) as executor:
        client = (veclog.AsyncClient if is_async else veclog.Client)([address] * gateway_count)
        # The repeated key makes the three requests sequential.
        write = executor.submit(run_call, lambda: client.update("photos", ["a"] * 3000, {"b": 1}))
        assert is_waiting.wait(TIMEOUT_SECONDS)
        run_call(client.close)
        is_closed.set()
        error = write.exception()
    assert isinstance(error, veclog.VeclogError)
    assert (error.unknown_rows, error.refused_rows) == (list(range(1000, 2000)), list(range(2000, 3000)))
    assert error.position and not error.retryable


LATE_WRITER = """
import asyncio, atexit, sys, threading
import veclog

def insert_rows(prefix):
    def list_arguments(kind):
        return sys.argv[2], [f"{prefix}-{kind}-{index}" for index in range(2500)], [[1, 0]] * 2500, [{"a": 1}] * 2500

    async def insert_asynchronously():
        async with veclog.AsyncClient(sys.argv[1]) as client:
            await client.insert(*list_arguments("async"))

    with veclog.Client(sys.argv[1]) as client:
        client.insert(*list_arguments("blocking"))
    asyncio.run(insert_asynchronously())

atexit.register(insert_rows, "atexit")
threading.Thread(target=lambda: (threading.main_thread().join(), insert_rows("thread"))).start()
"""


def test_large_write_after_the_main_thread_has_ended(cluster: Cluster, client: veclog.Client, collection: str) -> None:
    command = [sys.executable, "-c", LATE_WRITER, cluster.addresses[0], collection]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert client.count(collection, consistency="strong").row_count == 4 * 2500, result.stderr


def test_resend_of_another_clients_request(cluster: Cluster, client: veclog.Client, collection: str) -> None:
    keys = [str(index) for index in range(3000)]
    rows = [api.Row(key=key, vector=[1, 0], attributes={"a": 1}) for key in keys]
    with grpc.insecure_channel(cluster.addresses[0], [("grpc.enable_http_proxy", 0)]) as channel:
        insert: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary("/veclog.v1.Veclog/Insert")
        insert(api.InsertRequest(collection=collection, rows=rows, request_id="upload").SerializeToString())
    client.delete(collection, keys)
    client.insert(collection, keys, [[1, 0]] * len(keys), [{"a": 1}] * len(keys), request_id="upload")
    assert client.count(collection).row_count == 0


def test_reused_request_id_of_a_large_write_writes_nothing(client: veclog.Client, collection: str) -> None:
    keys, longest_id = [str(index) for index in range(25_000)], "x" * 512
    client.insert(collection, keys, [[1, 0]] * len(keys), request_id=longest_id)
    client.delete(collection, ["other"], request_id="deletion")
    with pytest.raises(veclog.InvalidArgumentError, match="already used"):
        client.delete(collection, keys, request_id="deletion")
    assert client.count(collection, consistency="strong").row_count == len(keys)


def test_request_above_the_size_limit_is_split(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("veclog._writer._MAX_REQUEST_BYTES", max_size := 30_000, raising=False)
    keys = [str(index) for index in range(7)]
    requests: list[api.UpdateRequest] = []

    def handle_update(request: bytes, _: grpc.ServicerContext) -> bytes:
        requests.append(api.UpdateRequest.FromString(request))
        return SUCCESS + api.WriteResponse(skipped_keys=[row.key for row in requests[-1].rows]).SerializeToString()

    with connect_to_gateway(Update=handle_update) as client:
        assert client.update("photos", keys, {"numbers": [1] * 1000}).skipped_keys == keys
    assert max(request.ByteSize() for request in requests) <= max_size


def test_resource_exhausted_without_details_leaves_rows_unknown() -> None:
    """A proxy can reset a stream with this code after it has delivered the request."""
    failures = iter([Failure(grpc.StatusCode.RESOURCE_EXHAUSTED), Failure(grpc.StatusCode.PERMISSION_DENIED)])
    with (
        connect_to_gateway(Delete=lambda _, context: set_failure(context, next(failures))) as client,
        pytest.raises(veclog.VeclogError) as raised,
    ):
        client.delete("photos", ["a"])
    assert raised.value.unknown_rows == [0]


@pytest.mark.parametrize(
    "call",
    [
        lambda client: client.delete("photos", filter="\ud800"),
        lambda client: client.delete("photos", ["a"], condition="\ud800"),
        lambda client: client.delete("photos", ["a"], condition=False),
        lambda client: client.search("photos", [1.0], top_k=-1),
    ],
)
def test_argument_that_cannot_be_encoded_is_invalid(call: Callable[[veclog.Client], object]) -> None:
    with connect_to_gateway() as client, pytest.raises(veclog.InvalidArgumentError):
        call(client)


def test_exception_in_a_later_conversion_reports_the_written_rows() -> None:
    class BrokenMapping(dict[str, object]):
        def items(self) -> Any:
            raise OSError("the source is unreadable")

    values = [{"b": 1}] * 1000 + [BrokenMapping(b=1)] * 2000
    with connect_to_gateway(Update=lambda *_: SUCCESS) as client, pytest.raises(veclog.VeclogError) as raised:
        client.update("photos", ["a"] * len(values), values)
    assert raised.value.refused_rows == list(range(1000, 3000))


def test_call_with_a_request_id_is_split_as_by_earlier_releases() -> None:
    row_counts: dict[str, int] = {}

    def handle_update(encoded: bytes, _: grpc.ServicerContext) -> bytes:
        request = api.UpdateRequest.FromString(encoded)
        row_counts[request.request_id] = len(request.rows)
        return SUCCESS

    unrecorded = Failure(grpc.StatusCode.FAILED_PRECONDITION)
    with connect_to_gateway(Update=handle_update, Delete=lambda _, context: set_failure(context, unrecorded)) as client:
        client.update("photos", map(str, range(1500)), {"a": 1}, request_id="upload")
    assert row_counts == {"upload": 1000, "upload/rows-from-1000": 500}


@pytest.mark.parametrize("arguments", [{"keys": ["a"]}, {"filter": "true"}])
def test_write_with_a_request_id_continues_on_an_older_gateway(arguments: dict[str, Any]) -> None:
    accepted: list[api.DeleteRequest] = []

    def handle_delete(encoded: bytes, context: grpc.ServicerContext) -> bytes:
        request = api.DeleteRequest.FromString(encoded)
        if request.request_id and request.HasField("producer"):
            message = 'request_id: value is "1", expected none because producer is set'
            context.abort(grpc.StatusCode.INVALID_ARGUMENT, message)
        accepted.append(request)
        return SUCCESS if len(accepted) > 1 else set_failure(context, Failure(grpc.StatusCode.INTERNAL))

    issued = api.GetWriteTicketResponse(accepts_producer_with_request_id=True).SerializeToString()
    with connect_to_gateway(GetWriteTicket=lambda *_: issued, Delete=handle_delete) as client:
        with pytest.raises(veclog.VeclogError):
            client.delete("photos", ["a"])
        client.delete("photos", **arguments, request_id="1")
    abandoned, fence, write = accepted
    assert fence.producer.lowest_pending_sequence > abandoned.producer.sequence
    assert write.request_id == "1"


def test_write_behind_a_blocked_worker_of_an_interrupted_call_ends_at_its_timeout() -> None:
    is_blocked, is_finished = threading.Event(), threading.Event()

    async def run_item(_: int) -> None:
        if threading.current_thread() is threading.main_thread():
            assert is_blocked.wait(TIMEOUT_SECONDS)
            raise KeyboardInterrupt
        with writer._producer.reserve_sequence():
            is_blocked.set()
            is_finished.wait(TIMEOUT_SECONDS)

    with run_gateway(Delete=lambda *_: SUCCESS) as address, veclog.Client(address, timeout=0.1) as client:
        writer = client._calls._writer
        with pytest.raises(KeyboardInterrupt):
            run_coroutine(writer._transport.scheduler.run_concurrently(run_item, [0, 1], 2))
        with pytest.raises(veclog.UnavailableError, match="interrupted") as raised:
            client.delete("photos", ["a"])
        is_finished.set()
    assert raised.value.retryable and raised.value.refused_rows == [0]


def test_failing_resend_renews_the_requests_of_an_earlier_call() -> None:
    used_ids = {"upload", "upload/rows-from-1000", "upload/rows-from-5000"}
    ages_by_id: dict[str, int] = {}

    def handle_update(encoded: bytes, context: grpc.ServicerContext) -> bytes:
        request = api.UpdateRequest.FromString(encoded)
        ages_by_id[request.request_id] = request.write_ticket.retry_age_ms
        return set_failure(
            context, REPLY_LOST._replace(detail=api.ErrorDetail(retryable=True), retry_delay=timedelta(1))
        )

    def handle_delete(encoded: bytes, context: grpc.ServicerContext) -> bytes:
        if api.DeleteRequest.FromString(encoded).request_id in used_ids:
            context.abort(grpc.StatusCode.INVALID_ARGUMENT, "request_id: value was already used")
        return set_failure(context, Failure(grpc.StatusCode.FAILED_PRECONDITION))

    with (
        mock.patch("veclog._call_progress._MIN_RECORD_TIMEOUT_SECONDS", TIMEOUT_SECONDS),
        connect_to_gateway(Update=handle_update, Delete=handle_delete) as client,
        pytest.raises(veclog.UnavailableError),
    ):
        client.update("photos", map(str, range(9000)), {"a": 1}, request_id="upload")
    assert ages_by_id.pop("upload") < EXPIRED_AGE_MS
    assert ages_by_id == dict.fromkeys(used_ids - {"upload"}, EXPIRED_AGE_MS)


def insert_with_forgotten_requests(client: veclog.Client, name: str, forgotten_indexes: set[int]) -> None:
    """Insert the keys 0 to 2999 in three requests. For the cluster, a new ID equals one that it has forgotten."""
    with mock.patch(
        "veclog._writer._derive_request_id", lambda _, start: f"{start}-{start // 1000 in forgotten_indexes}"
    ):
        client.insert(name, list(map(str, range(3000))), [[1, 0]] * 3000, [{"a": 1}] * 3000, request_id="upload")


def test_resend_of_a_long_call_finds_its_record_after_a_switch(
    cluster: Cluster, client: veclog.Client, collection: str
) -> None:
    alias, target = f"{collection}-live", f"{collection}-new"
    assert cluster.run_command("collection", "tombstone-retention", collection, "1h").returncode == 0
    client.set_alias(alias, collection)
    insert_with_forgotten_requests(client, alias, set())
    client.delete(alias, ["0"])
    switch = cluster.run_command("mirror", alias, target, "--switch-alias", alias)
    assert switch.returncode == 0, switch.stderr
    for _ in range(2):
        insert_with_forgotten_requests(client, alias, {0})
    revived_keys = client.get(alias, ["0"], consistency="strong").keys
    client.delete_alias(alias)
    assert revived_keys == []
