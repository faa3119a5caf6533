"""Retries against a gateway that fails on demand."""

import asyncio
import contextlib
import functools
import itertools
import socket
import threading
import time
import types
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import Any, NamedTuple

import grpc
import numpy as np
import pytest
from google.rpc import error_details_pb2, status_pb2

import veclog
from veclog import veclog_pb2 as api
from veclog._insert_window import InsertWindow
from veclog._read_retries import ReadRetryQueue
from veclog._scheduler import AsyncioScheduler, BlockingScheduler
from veclog._token import Token, encode_token


class Failure(NamedTuple):
    code: grpc.StatusCode
    detail: api.ErrorDetail | None = None
    retry_delay: timedelta = timedelta(0)


SERVICE_NAMES = ("veclog.v1.Veclog", "grpc.health.v1.Health")
KEYS = ["a", "b", "c"]
POSITION = encode_token(Token(1, {0: 7}))
ALL_REFUSED = Failure(grpc.StatusCode.RESOURCE_EXHAUSTED, api.ErrorDetail(retryable=True, refused_rows=[0, 1, 2]))
PARTIAL = Failure(
    grpc.StatusCode.UNAVAILABLE, api.ErrorDetail(retryable=True, refused_rows=[0], unknown_rows=[1], position=POSITION)
)
REPLY_LOST = Failure(grpc.StatusCode.UNAVAILABLE)
NOT_FOUND = Failure(grpc.StatusCode.NOT_FOUND)
SUCCESS = api.WriteResponse(position=POSITION).SerializeToString()
DENIED = Failure(grpc.StatusCode.PERMISSION_DENIED)


def set_failure(context: grpc.ServicerContext, failure: Failure) -> bytes:
    status = status_pb2.Status()
    if failure.detail is not None:
        status.details.add().Pack(failure.detail)
        status.details.add().Pack(error_details_pb2.RetryInfo(retry_delay=failure.retry_delay))
    context.set_trailing_metadata((("grpc-status-details-bin", status.SerializeToString()),))
    context.set_code(failure.code)
    return b""


@contextlib.contextmanager
def run_gateway(thread_count: int = 1, /, **functions: Callable[[bytes, grpc.ServicerContext], bytes]) -> Iterator[str]:
    """Serve one function for each method name, and yield the address."""
    functions.setdefault("DescribeCollection", lambda *_: api.Collection(name="photos", id="1").SerializeToString())
    for method in ("GetWriteTicket", "BeginCall", "CloseProducer"):
        functions.setdefault(method, lambda *_: b"")
    handlers: dict[str, Any] = {name: grpc.unary_unary_rpc_method_handler(value) for name, value in functions.items()}
    services = [grpc.method_handlers_generic_handler(name, handlers) for name in SERVICE_NAMES]
    server = grpc.server(ThreadPoolExecutor(thread_count), services)
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    try:
        yield f"127.0.0.1:{port}"
    finally:
        server.stop(None)


@contextlib.contextmanager
def connect_to_gateway(**functions: Callable[[bytes, grpc.ServicerContext], bytes]) -> Iterator[veclog.Client]:
    with run_gateway(**functions) as address, veclog.Client(address) as client:
        yield client


@contextlib.contextmanager
def connect_to_failing_gateway(*failures: Failure) -> Iterator[tuple[veclog.Client, list[api.Producer]]]:
    producers: list[api.Producer] = []

    def handle_delete(request: bytes, context: grpc.ServicerContext) -> bytes:
        producers.append(api.DeleteRequest.FromString(request).producer)
        return SUCCESS if len(producers) > len(failures) else set_failure(context, failures[len(producers) - 1])

    with connect_to_gateway(Delete=handle_delete) as client:
        yield client, producers


@pytest.mark.parametrize(
    ("first_failure", "expected_id", "expected_sent_ids"),
    [(NOT_FOUND, "", ["1", "2"]), (REPLY_LOST, "", ["1", "1"]), (NOT_FOUND, "1", ["1"])],
)
def test_write_moves_to_successor_only_if_nothing_was_written(
    first_failure: Failure, expected_id: str, expected_sent_ids: list[str]
) -> None:
    sent_ids: list[str] = []

    def handle_delete(request: bytes, context: grpc.ServicerContext) -> bytes:
        sent_ids.append(api.DeleteRequest.FromString(request).expected_id)
        if len(sent_ids) == 1:
            return set_failure(context, first_failure)
        return set_failure(context, NOT_FOUND) if sent_ids[-1] == "1" else SUCCESS

    def handle_describe(*_: object) -> bytes:
        return api.Collection(name="photos", id="2" if sent_ids else "1").SerializeToString()

    with connect_to_gateway(Delete=handle_delete, DescribeCollection=handle_describe) as client:
        with contextlib.nullcontext() if "2" in expected_sent_ids else pytest.raises(veclog.NotFoundError):
            client.delete("photos", KEYS, expected_id=expected_id)
        assert sent_ids == expected_sent_ids
        assert client.delete("photos", KEYS) == POSITION


def test_calls_avoid_a_gateway_with_a_call_in_progress() -> None:
    has_started, may_finish = threading.Event(), threading.Event()
    gateway_indexes: list[int] = []

    def handle_count(gateway_index: int, *_: object) -> bytes:
        gateway_indexes.append(gateway_index)
        if not has_started.is_set():
            has_started.set()
            may_finish.wait()
        return api.CountResponse().SerializeToString()

    with (
        run_gateway(Count=functools.partial(handle_count, 0)) as first_address,
        run_gateway(Count=functools.partial(handle_count, 1)) as second_address,
        veclog.Client([first_address, second_address]) as client,
        ThreadPoolExecutor(1) as executor,
    ):
        blocked_call = executor.submit(client.count, "photos")
        try:
            assert has_started.wait(30)
            for _ in range(10):
                client.count("photos")
        finally:
            may_finish.set()
        blocked_call.result()
    assert gateway_indexes[1:] == [1 - gateway_indexes[0]] * 10


def test_refused_inserts_all_succeed() -> None:
    insert_count = 12
    vectors = np.zeros((1, 1 << 18), np.float32)
    attempt_numbers = itertools.count()

    def handle_insert(_: bytes, context: grpc.ServicerContext) -> bytes:
        refusal = Failure(ALL_REFUSED.code, api.ErrorDetail(retryable=True), timedelta(milliseconds=1))
        return set_failure(context, refusal) if next(attempt_numbers) < insert_count // 2 else SUCCESS

    with connect_to_gateway(Insert=handle_insert) as client, ThreadPoolExecutor(insert_count) as executor:
        positions = list(executor.map(lambda _: client.insert("photos", ["a"], vectors), range(insert_count)))
    assert positions == [POSITION] * insert_count


def test_each_attempt_holds_a_slot_and_reports_its_outcome(monkeypatch: pytest.MonkeyPatch) -> None:
    window, used_bytes = InsertWindow(BlockingScheduler()), list[int]()
    monkeypatch.setattr("veclog._writer.InsertWindow", lambda _: window)

    def handle_insert(_: bytes, context: grpc.ServicerContext) -> bytes:
        used_bytes.append(window._used_bytes)
        refusal = Failure(ALL_REFUSED.code, api.ErrorDetail(retryable=True), timedelta(milliseconds=1))
        return set_failure(context, refusal) if len(used_bytes) < 3 else SUCCESS

    with connect_to_gateway(Insert=handle_insert) as client:
        client.insert("photos", ["a"], np.zeros((1, 256), np.float32))
    assert used_bytes[0] >= 1024
    assert used_bytes == [used_bytes[0]] * 3
    assert (window._decrease_count, window._used_bytes) == (2, 0)


def test_insert_is_refused_unsent_while_the_window_is_full(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("veclog._insert_window._MAX_LIMIT_BYTES", 0)
    clock_readings = itertools.count(time.monotonic(), 3600)
    monkeypatch.setattr("veclog._insert_window.time", types.SimpleNamespace(monotonic=lambda: next(clock_readings)))
    with connect_to_gateway() as client, pytest.raises(veclog.OverloadedError, match="window is full") as raised:
        client.insert("photos", ["a"], np.zeros((1, 2), np.float32))
    assert (raised.value.refused_rows, raised.value.unknown_rows) == ([0], [])


def test_retry_age_includes_suspension(monkeypatch: pytest.MonkeyPatch) -> None:
    with connect_to_failing_gateway(REPLY_LOST) as (client, producers):
        clocks = types.SimpleNamespace(monotonic=time.monotonic, time=lambda: 3600 * len(producers))
        monkeypatch.setattr("veclog._ticket.time", clocks)
        client.delete("photos", KEYS)
    assert producers[1].retry_age_ms == 240_000


def test_retry_repeats_sequence_after_server_delay() -> None:
    with connect_to_failing_gateway(ALL_REFUSED._replace(retry_delay=timedelta(milliseconds=100))) as (
        client,
        producers,
    ):
        assert client.delete("photos", KEYS) == POSITION
        client.delete("photos", KEYS)
    assert [(producer.sequence, producer.lowest_pending_sequence) for producer in producers] == [(1, 1), (1, 1), (2, 2)]
    assert len({producer.id for producer in producers}) == 1
    assert producers[1].retry_age_ms >= 100


@pytest.mark.parametrize(
    ("failures", "expected"),
    [
        ([ALL_REFUSED, ALL_REFUSED], ([0, 1, 2], [], "")),
        ([REPLY_LOST, ALL_REFUSED], ([], [0, 1, 2], "")),
        ([PARTIAL, ALL_REFUSED], ([0], [1], POSITION)),
        ([PARTIAL, REPLY_LOST], ([], [0, 1], POSITION)),
    ],
)
def test_row_outcomes_cover_all_attempts(failures: list[Failure], expected: tuple[list[int], list[int], str]) -> None:
    with (
        connect_to_failing_gateway(*failures, DENIED) as (client, _),
        pytest.raises(veclog.AccessDeniedError) as raised,
    ):
        client.delete("photos", KEYS)
    assert (raised.value.refused_rows, raised.value.unknown_rows, raised.value.position) == expected


def test_refusal_of_largest_request_is_reported() -> None:
    indexes = list(range(10_000))
    failure = Failure(ALL_REFUSED.code, api.ErrorDetail(retryable=True, refused_rows=indexes), timedelta(hours=1))
    with connect_to_failing_gateway(failure) as (client, _), pytest.raises(veclog.OverloadedError) as raised:
        client.delete("photos", map(str, indexes))
    assert (raised.value.retryable, raised.value.retry_delay, raised.value.refused_rows) == (True, 3600, indexes)


@pytest.mark.parametrize(("is_listening", "was_connected"), [(False, False), (False, True), (True, False)])
def test_unsent_rows_are_refused(is_listening: bool, was_connected: bool) -> None:
    with socket.socket() as silent_socket:
        silent_socket.bind(("127.0.0.1", 0))
        if is_listening:
            silent_socket.listen()
        with veclog.Client(f"127.0.0.1:{silent_socket.getsockname()[1]}", timeout=2) as client:
            client._calls._transport._gateways[0].is_connected = was_connected
            with pytest.raises(veclog.UnavailableError) as raised:
                client.delete("photos", KEYS)
    assert (raised.value.refused_rows, raised.value.unknown_rows) == ([0, 1, 2], [])


@pytest.mark.parametrize("arguments", [{"keys": KEYS}, {"filter": "true"}])
def test_close_is_retried_after_a_write_with_an_unknown_outcome(
    arguments: dict[str, Any], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("veclog._async_client._CLOSE_SECONDS", 30)
    requests: list[bytes] = []

    def handle_close(request: bytes, context: grpc.ServicerContext) -> bytes:
        requests.append(request)
        return set_failure(context, REPLY_LOST) if len(requests) == 1 else b""

    with (
        connect_to_gateway(
            Delete=lambda _, context: set_failure(context, Failure(grpc.StatusCode.INTERNAL)),
            CloseProducer=handle_close,
        ) as client,
        pytest.raises(veclog.VeclogError),
    ):
        client.delete("photos", **arguments)
    assert len(requests) == 2


def test_close_frees_the_producer_once_and_ignores_failure() -> None:
    requests: list[api.CloseProducerRequest] = []
    producer_ids: list[bytes] = []

    def handle_delete(request: bytes, _: grpc.ServicerContext) -> bytes:
        producer_ids.append(api.DeleteRequest.FromString(request).producer.id)
        return SUCCESS

    def handle_close(request: bytes, context: grpc.ServicerContext) -> bytes:
        requests.append(api.CloseProducerRequest.FromString(request))
        return set_failure(context, REPLY_LOST)

    with connect_to_gateway(Delete=handle_delete, CloseProducer=handle_close) as client:
        client.delete("photos", KEYS)
        client.delete("photos", KEYS)
        client.delete("videos", KEYS, request_id="no-producer", expected_id="2")
        client.close()
    assert requests == [
        api.CloseProducerRequest(
            collection="photos", producer_id=producer_ids[0], expected_id="1", has_no_abandoned_writes=True
        )
    ]


def test_approximate_result_is_marked() -> None:
    def handle_search(request: bytes, _: grpc.ServicerContext) -> bytes:
        return api.SearchResponse(exact=api.SearchRequest.FromString(request).exact).SerializeToString()

    with connect_to_gateway(Search=handle_search) as client:
        assert [client.search("photos", [1], exact=exact).exact for exact in (False, True)] == [False, True]


def test_read_through_alias_sends_the_positions_of_its_target() -> None:
    sent_positions: list[list[str]] = []

    def handle_count(request: bytes, _: grpc.ServicerContext) -> bytes:
        sent_positions.append(list(api.CountRequest.FromString(request).positions))
        return api.CountResponse(position=encode_token(Token(1, {0: 3}))).SerializeToString()

    with connect_to_gateway(Delete=lambda *_: SUCCESS, Count=handle_count) as client:
        client.delete("photos", KEYS)
        client.count("alias")
        client.count("alias")
    assert sent_positions == [[], [POSITION], [POSITION]]


def test_read_through_alias_sends_the_evicted_token_of_its_current_target() -> None:
    # Late responses of the former targets follow the write to the current one.
    write_positions = (encode_token(Token(collection_id, {0: 7})) for collection_id in itertools.count(1))
    has_write_by_attempt: list[bool] = []

    def handle_count(request: bytes, _: grpc.ServicerContext) -> bytes:
        has_write_by_attempt.append(POSITION in api.CountRequest.FromString(request).positions)
        return api.CountResponse(position=encode_token(Token(1, {0: 3}))).SerializeToString()

    with connect_to_gateway(
        Delete=lambda *_: api.WriteResponse(position=next(write_positions)).SerializeToString(), Count=handle_count
    ) as client:
        for _ in range(8):
            client.delete("alias", KEYS)
        client.count("alias")
    assert has_write_by_attempt == [False, True]


def test_session_keeps_writes_to_the_former_target_of_an_alias() -> None:
    ids_by_name = {"alias": 1, "photos": 1}

    def handle_count(encoded: bytes, context: grpc.ServicerContext) -> bytes:
        request = api.CountRequest.FromString(encoded)
        collection_id, has_write = ids_by_name[request.collection], POSITION in request.positions
        if has_write and collection_id != 1:
            return set_failure(context, Failure(grpc.StatusCode.INVALID_ARGUMENT))
        position = encode_token(Token(collection_id, {0: 3}))
        return api.CountResponse(row_count=0 if has_write else len(KEYS), position=position).SerializeToString()

    with connect_to_gateway(
        Delete=lambda *_: SUCCESS,
        Count=handle_count,
        DescribeCollection=lambda *_: api.Collection(id=str(ids_by_name["alias"])).SerializeToString(),
    ) as client:
        client.delete("alias", KEYS)
        ids_by_name["alias"] = 2
        client.count("alias")
        assert client.count("photos").row_count == 0


def test_failed_delete_by_filter_adds_its_position_to_the_session() -> None:
    failure = Failure(grpc.StatusCode.INVALID_ARGUMENT, api.ErrorDetail(position=POSITION))
    sent_positions: list[str] = []

    def handle_count(request: bytes, _: grpc.ServicerContext) -> bytes:
        sent_positions.extend(api.CountRequest.FromString(request).positions)
        return b""

    with connect_to_gateway(Delete=lambda _, context: set_failure(context, failure), Count=handle_count) as client:
        with pytest.raises(veclog.InvalidArgumentError):
            client.delete("photos", filter="a == 1")
        client.count("photos")
    assert sent_positions == [POSITION]


def test_retry_avoids_the_gateway_that_refused() -> None:
    refused_requests: list[bytes] = []

    def refuse_count(request: bytes, context: grpc.ServicerContext) -> bytes:
        refused_requests.append(request)
        return set_failure(context, Failure(grpc.StatusCode.RESOURCE_EXHAUSTED, api.ErrorDetail(retryable=True)))

    with (
        run_gateway(Count=refuse_count) as refusing,
        run_gateway(Count=lambda *_: api.CountResponse(row_count=1).SerializeToString()) as healthy,
        veclog.Client([refusing, healthy]) as client,
        # The healthy gateway has a call in progress.
        client._calls._transport._gateways[1].load.track_attempt(),
    ):
        assert client.count("photos").row_count == 1
    assert refused_requests


def test_late_call_leaves_gateway_that_answers_probes_slowly(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("veclog._gateway_load._SLOW_PROBE_SECONDS", 0.5)
    monkeypatch.setattr("veclog._transport._PROBE_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr("veclog._transport._MAX_MOVED_AGE_SECONDS", 60)
    has_received, is_finished = threading.Event(), threading.Event()

    def handle_slow_check(*_: object) -> bytes:
        time.sleep(0.5 if has_received.is_set() else 0)
        return b""

    def handle_slow_delete(*_: object) -> bytes:
        has_received.set()
        is_finished.wait()
        return b""

    with (
        run_gateway(8, Check=handle_slow_check, Delete=handle_slow_delete) as slow_address,
        run_gateway(8, Check=lambda *_: b"", Delete=lambda *_: SUCCESS) as quick_address,
        veclog.Client([slow_address, quick_address]) as client,
    ):
        try:
            assert [client.delete("photos", KEYS) for _ in range(4)] == [POSITION] * 4
            assert has_received.is_set()
        finally:
            is_finished.set()


def test_lasting_overload_fails_waiting_and_later_reads(monkeypatch: pytest.MonkeyPatch) -> None:
    clock = types.SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr("veclog._read_retries.time", clock)

    async def acquire_permits() -> None:
        queue, deadline = ReadRetryQueue(AsyncioScheduler()), time.monotonic() + 60
        burst = asyncio.gather(*(queue.acquire_permit(deadline) for _ in range(1000)))
        await asyncio.sleep(0)
        queue.release_permit()
        clock.monotonic = lambda: 1.0
        later = asyncio.gather(*(queue.acquire_permit(deadline) for _ in range(256)))
        await asyncio.sleep(0)
        queue.release_permit()
        assert not any(await asyncio.gather(queue.acquire_permit(deadline), queue.acquire_permit(deadline)))
        assert await burst == [True] * 34 + [False] * 966
        assert not any(await later)
        queue.release_permit()
        assert not await queue.acquire_permit(deadline)
        clock.monotonic = lambda: 3.0
        assert await queue.acquire_permit(deadline)

    asyncio.run(acquire_permits())


def test_refused_read_waits_for_a_retry_slot(monkeypatch: pytest.MonkeyPatch) -> None:
    attempt_numbers = itertools.count(1)

    def handle_count(_: bytes, context: grpc.ServicerContext) -> bytes:
        return set_failure(context, ALL_REFUSED) if next(attempt_numbers) % 2 else b""

    monkeypatch.setattr("veclog._read_retries._MAX_RETRY_COUNT", 1)
    with connect_to_gateway(Count=handle_count) as client:
        assert [client.count("photos").row_count for _ in range(3)] == [0] * 3
    monkeypatch.setattr("veclog._read_retries._MAX_RETRY_COUNT", 0)
    with (
        run_gateway(Count=handle_count) as address,
        veclog.Client(address, timeout=4) as client,
        pytest.raises(veclog.OverloadedError),
    ):
        client.count("photos")
