"""Each test asserts a promise that an open bug breaks. The README's known issues list them."""

import asyncio
import subprocess
import sys
import threading

import grpc
import pytest
from conftest import TIMEOUT_SECONDS
from test_retries import SUCCESS, connect_to_gateway, run_gateway

import veclog
from veclog import veclog_pb2 as api
from veclog._ticket import EXPIRED_AGE_MS

# Only pytest.fail counts, so that an error in the setup fails the test.
expect_failure = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)


@expect_failure
def test_write_fences_a_canceled_call_in_four_task_groups() -> None:
    producers: list[api.Producer] = []
    has_arrived, is_finished = threading.Event(), threading.Event()

    def handle_delete(request: bytes, _: grpc.ServicerContext) -> bytes:
        producers.append(api.DeleteRequest.FromString(request).producer)
        if len(producers) == 1:
            has_arrived.set()
            is_finished.wait(TIMEOUT_SECONDS)
        return SUCCESS

    async def delete_in_task_groups(client: veclog.AsyncClient, depth: int) -> None:
        if not depth:
            await client.delete("photos", ["a"])
            return
        async with asyncio.TaskGroup() as group:
            group.create_task(delete_in_task_groups(client, depth - 1))

    async def cancel_and_write(address: str) -> None:
        async with veclog.AsyncClient(address) as client:
            task = asyncio.create_task(delete_in_task_groups(client, 4))
            assert await asyncio.to_thread(has_arrived.wait, TIMEOUT_SECONDS)
            task.cancel()
            await client.delete("photos", ["a"])
            is_finished.set()

    with run_gateway(8, Delete=handle_delete) as address:
        asyncio.run(cancel_and_write(address))
    if producers[1].lowest_pending_sequence <= producers[0].sequence:
        pytest.fail("the later write does not fence the canceled one")


@expect_failure
def test_resend_succeeds_after_a_resend_that_outlasts_the_retry_window() -> None:
    now_seconds, insert_seconds = 0, 0
    # The first key and the time of the last use of each request ID.
    entries: dict[str, tuple[str, int]] = {}

    def record_attempt(
        request: api.InsertRequest | api.DeleteRequest, key: str, context: grpc.ServicerContext
    ) -> bytes:
        entry = entries.get(request.request_id)
        if entry is None or now_seconds - entry[1] > 300:
            if request.write_ticket.retry_age_ms >= EXPIRED_AGE_MS:
                context.abort(grpc.StatusCode.FAILED_PRECONDITION, "the attempt is too old")
        elif entry[0] != key:
            context.abort(grpc.StatusCode.INVALID_ARGUMENT, "request_id: value was already used")
        entries[request.request_id] = key, now_seconds
        return SUCCESS

    def handle_insert(encoded: bytes, context: grpc.ServicerContext) -> bytes:
        nonlocal now_seconds
        now_seconds += insert_seconds
        return record_attempt(api.InsertRequest.FromString(encoded), "", context)

    def handle_delete(encoded: bytes, context: grpc.ServicerContext) -> bytes:
        request = api.DeleteRequest.FromString(encoded)
        return record_attempt(request, request.keys[0], context)

    def insert_rows(client: veclog.Client) -> None:
        client.insert("photos", list(map(str, range(6000))), [[1, 0]] * 6000, [{"a": 1}] * 6000, request_id="upload")

    with connect_to_gateway(Insert=handle_insert, Delete=handle_delete) as client:
        insert_rows(client)
        insert_seconds = 70
        insert_rows(client)
        insert_seconds = 0
        try:
            insert_rows(client)
        except veclog.VeclogError as error:
            if "has expired" not in error.message:
                raise
            pytest.fail(error.message)


# The profile function raises where a signal handler can: at the start of Condition.__exit__, before the release.
INTERRUPTED_WRITER = """
import os, sys, threading
import veclog

def raise_interrupt(frame, event, _):
    if event == "call" and frame.f_code is threading.Condition.__exit__.__code__:
        if frame.f_back.f_code.co_name == "create":
            print("interrupted", flush=True)
            raise KeyboardInterrupt

client = veclog.Client(sys.argv[1], timeout=10)
client.delete("photos", ["a"])
try:
    sys.setprofile(raise_interrupt)
    client.delete("photos", ["a"])
except KeyboardInterrupt:
    pass
writer = threading.Thread(target=lambda: (client.delete("photos", ["a"]), print("written", flush=True)))
writer.start()
writer.join(10)
os._exit(0)
"""


@expect_failure
def test_client_writes_after_an_interruption_inside_grpc() -> None:
    with run_gateway(8, Delete=lambda *_: SUCCESS) as address:
        command = [sys.executable, "-c", INTERRUPTED_WRITER, address]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert "interrupted" in result.stdout, result.stderr
    if "written" not in result.stdout:
        pytest.fail(f"the later write has not succeeded: {result.stderr}")
