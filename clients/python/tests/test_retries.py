"""Retries against a gateway that fails on demand."""

import contextlib
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import Any, NamedTuple

import grpc
import pytest
from google.rpc import error_details_pb2, status_pb2

import veclog
from veclog import veclog_pb2 as api
from veclog._token import Token, encode_token


class Failure(NamedTuple):
    code: grpc.StatusCode
    detail: api.ErrorDetail | None = None
    retry_delay: timedelta = timedelta(0)


KEYS = ["a", "b", "c"]
POSITION = encode_token(Token(1, {0: 7}))
ALL_REFUSED = Failure(grpc.StatusCode.RESOURCE_EXHAUSTED, api.ErrorDetail(retryable=True, refused_rows=[0, 1, 2]))
PARTIAL = Failure(
    grpc.StatusCode.UNAVAILABLE, api.ErrorDetail(retryable=True, refused_rows=[0], unknown_rows=[1], position=POSITION)
)
REPLY_LOST = Failure(grpc.StatusCode.UNAVAILABLE)
DENIED = Failure(grpc.StatusCode.PERMISSION_DENIED)


@contextlib.contextmanager
def connect_to_failing_gateway(*failures: Failure) -> Iterator[tuple[veclog.Client, list[api.Producer]]]:
    producers: list[api.Producer] = []

    def handle_delete(request: bytes, context: grpc.ServicerContext) -> bytes:
        producers.append(api.DeleteRequest.FromString(request).producer)
        if len(producers) > len(failures):
            return api.WriteResponse(position=POSITION).SerializeToString()
        failure, status = failures[len(producers) - 1], status_pb2.Status()
        if failure.detail is not None:
            status.details.add().Pack(failure.detail)
            status.details.add().Pack(error_details_pb2.RetryInfo(retry_delay=failure.retry_delay))
        context.set_trailing_metadata((("grpc-status-details-bin", status.SerializeToString()),))
        context.set_code(failure.code)
        return b""

    handlers: dict[str, Any] = {"Delete": grpc.unary_unary_rpc_method_handler(handle_delete)}
    server = grpc.server(ThreadPoolExecutor(1), [grpc.method_handlers_generic_handler("veclog.v1.Veclog", handlers)])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    try:
        with veclog.Client(f"127.0.0.1:{port}") as client:
            yield client, producers
    finally:
        server.stop(None)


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
            client._transport._gateways[0].is_connected = was_connected
            with pytest.raises(veclog.UnavailableError) as raised:
                client.delete("photos", KEYS)
    assert (raised.value.refused_rows, raised.value.unknown_rows) == ([0, 1, 2], [])
