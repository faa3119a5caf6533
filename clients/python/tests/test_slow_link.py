"""Calls that take long on healthy gateways."""

import collections
import contextlib
import math
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from conftest import TIMEOUT_SECONDS
from test_retries import KEYS, SUCCESS, run_gateway

import veclog
from veclog._scheduler import run_coroutine
from veclog._transport import _Gateway


def test_call_whose_message_delays_the_probes_completes() -> None:
    locks_by_connection: dict[str, threading.Lock] = collections.defaultdict(threading.Lock)
    attempt_peers: list[str] = []

    def handle_delete(_: bytes, context: grpc.ServicerContext) -> bytes:
        """Occupy the connection like a transfer of 2 s, unless the client cancels it."""
        attempt_peers.append(context.peer())
        is_canceled = threading.Event()
        context.add_callback(is_canceled.set)
        with locks_by_connection[context.peer()]:
            is_canceled.wait(2)
        return SUCCESS

    def handle_probe(_: bytes, context: grpc.ServicerContext) -> bytes:
        with locks_by_connection[context.peer()]:
            return b""

    with (
        run_gateway(32, Delete=handle_delete, Check=handle_probe) as first,
        run_gateway(32, Delete=handle_delete, Check=handle_probe) as second,
        veclog.Client([first, second]) as client,
    ):
        assert client.delete("photos", KEYS)
        # The client now knows that its own link is slow.
        attempt_peers.clear()
        assert client.delete("photos", KEYS)
        assert len(attempt_peers) == 1


def test_stall_of_all_connections_is_not_taken_for_a_slow_link(monkeypatch: pytest.MonkeyPatch) -> None:
    has_stall_ended = False

    async def check_health(*_: object) -> bool:
        return has_stall_ended

    async def end_stall(*_: object) -> bool:
        nonlocal has_stall_ended
        has_stall_ended = True
        return True

    monkeypatch.setattr(_Gateway, "check_health", check_health)
    monkeypatch.setattr(_Gateway, "is_serving_on_idle_channel", end_stall)
    with run_gateway() as first, run_gateway() as second, veclog.Client([first, second]) as client:
        transport = client._calls._transport
        assert not run_coroutine(transport._should_fail_over(transport._gateways[0], math.inf))
        assert has_stall_ended
        assert transport._slow_link_end_time < time.monotonic()


def test_ping_that_waits_behind_a_request_closes_no_connection() -> None:
    has_response = threading.Event()

    def forward_bytes(source: socket.socket, target: socket.socket, is_upload: bool) -> None:
        delay_seconds = 6.5 * is_upload
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if has_response.is_set():
                    time.sleep(delay_seconds)
                    delay_seconds = 0
                target.sendall(data)

    def handle_call(*_: object) -> bytes:
        has_response.set()
        return SUCCESS

    with run_gateway(Count=handle_call) as address, socket.create_server(("127.0.0.1", 0)) as listener:
        gateway = _Gateway(f"127.0.0.1:{listener.getsockname()[1]}", None)
        first_call = gateway.start_call("/veclog.v1.Veclog/Count", b"", TIMEOUT_SECONDS)
        with (
            listener.accept()[0] as client_side,
            socket.create_connection(("127.0.0.1", int(address.rpartition(":")[2]))) as gateway_side,
            gateway.channel,
            gateway.idle_channel,
        ):
            for arguments in (client_side, gateway_side, True), (gateway_side, client_side, False):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()
            # gRPC pings when it receives the first response.
            first_call.result()
            gateway.start_call("/veclog.v1.Veclog/Count", b"", TIMEOUT_SECONDS).result()


def test_infinite_timeout() -> None:
    with (
        ThreadPoolExecutor(1) as executor,
        run_gateway(Count=lambda *_: b"") as address,
        veclog.Client(address, timeout=math.inf) as client,
    ):
        assert executor.submit(client.count, "photos").result(TIMEOUT_SECONDS).row_count == 0
