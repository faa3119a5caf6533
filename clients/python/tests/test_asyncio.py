"""AsyncClient. It shares its logic with Client, so these tests cover only how it waits."""

import asyncio
import threading

import grpc
import numpy as np
import pytest
from conftest import TIMEOUT_SECONDS, Cluster
from test_retries import ALL_REFUSED, POSITION, SUCCESS, run_gateway, set_failure

import veclog
from veclog import _async_client, _conversion
from veclog import veclog_pb2 as api


def test_both_clients_have_the_same_calls() -> None:
    def list_calls(client_class: type) -> list[str]:
        return [name for name in dir(client_class) if not name.startswith("_")]

    assert list_calls(veclog.Client) == list_calls(veclog.AsyncClient)


def test_concurrent_tasks_read_their_writes(cluster: Cluster, collection: str) -> None:
    async def insert_and_search(client: veclog.AsyncClient, index: int) -> str:
        await client.insert(collection, [f"task-{index}"], [[index, -5]])
        return (await client.search(collection, [index, -5], top_k=1)).keys[0]

    async def run_tasks() -> None:
        async with veclog.AsyncClient(cluster.addresses, timeout=TIMEOUT_SECONDS) as client:
            keys = await asyncio.gather(*(insert_and_search(client, index) for index in range(100)))
            assert keys == [f"task-{index}" for index in range(100)]
            vectors = np.ones((55_000, 2), np.float32)
            await client.insert(collection, map(str, range(len(vectors))), vectors)
            assert (await client.count(collection)).row_count == 55_100
            vectors[31_000, 0] = np.nan
            with pytest.raises(veclog.InvalidArgumentError, match=r"^rows\[31000\]"):
                await client.insert(collection, map(str, range(len(vectors))), vectors)

    asyncio.run(run_tasks())


def test_synchronous_client_works_inside_an_event_loop(client: veclog.Client, collection: str) -> None:
    async def count_rows() -> int:
        return client.count(collection).row_count

    assert asyncio.run(count_rows()) == 0


def test_canceled_write_leaves_the_loop_and_the_client_usable() -> None:
    producers: list[api.Producer] = []
    has_arrived, has_ended = threading.Event(), threading.Event()

    def handle_delete(request: bytes, context: grpc.ServicerContext) -> bytes:
        producers.append(api.DeleteRequest.FromString(request).producer)
        if len(producers) == 1:
            context.add_callback(has_ended.set)
            has_arrived.set()
            has_ended.wait(TIMEOUT_SECONDS)
        return set_failure(context, ALL_REFUSED) if len(producers) == 2 else SUCCESS

    async def cancel_and_repeat(address: str) -> None:
        async with veclog.AsyncClient(address, timeout=TIMEOUT_SECONDS) as client:
            write = asyncio.create_task(client.delete("photos", ["a", "b", "c"]))
            assert await asyncio.to_thread(has_arrived.wait, TIMEOUT_SECONDS)
            write.cancel()
            with pytest.raises(asyncio.CancelledError):
                await write
            assert await client.delete("photos", ["a", "b", "c"]) == POSITION

    with run_gateway(Delete=handle_delete) as address:
        asyncio.run(cancel_and_repeat(address))
    assert has_ended.is_set()
    assert [(producer.sequence, producer.lowest_pending_sequence) for producer in producers] == [(1, 1), (2, 2), (2, 2)]


def test_large_calls_convert_rows_off_the_event_loop(
    cluster: Cluster, collection: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    threads: list[threading.Thread] = []

    def record_threads(module: object, name: str) -> None:
        function = getattr(module, name)

        def call_function(*arguments: object) -> object:
            threads.append(threading.current_thread())
            return function(*arguments)

        monkeypatch.setattr(module, name, call_function)

    record_threads(_conversion, "build_insert_request")
    for name in ("decode_search_result", "decode_attributes", "decode_page"):
        record_threads(_async_client, name)

    async def run_calls() -> None:
        keys, vectors = list(map(str, range(500))), np.ones((500, 2))
        async with veclog.AsyncClient(cluster.addresses, timeout=TIMEOUT_SECONDS) as client:
            for call in (
                client.insert(collection, keys, vectors),
                client.search(collection, vectors[0], top_k=500),
                client.batch_search(collection, vectors[:50]),
                client.get(collection, keys),
                client.scan(collection),
            ):
                threads.clear()
                await call
                assert threads and threading.current_thread() not in threads, call

    asyncio.run(run_calls())
