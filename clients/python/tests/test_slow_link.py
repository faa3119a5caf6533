"""Calls that take long on healthy gateways."""

import collections
import math
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
from conftest import TIMEOUT_SECONDS
from test_retries import KEYS, SUCCESS, run_gateway

import veclog


def test_call_whose_message_delays_the_probes_completes() -> None:
    locks_by_connection: dict[str, threading.Lock] = collections.defaultdict(threading.Lock)

    def handle_delete(_: bytes, context: grpc.ServicerContext) -> bytes:
        """Occupy the connection like a transfer of 2 s, unless the client cancels it."""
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


def test_infinite_timeout() -> None:
    with (
        ThreadPoolExecutor(1) as executor,
        run_gateway(Count=lambda *_: b"") as address,
        veclog.Client(address, timeout=math.inf) as client,
    ):
        assert executor.submit(client.count, "photos").result(TIMEOUT_SECONDS).row_count == 0
