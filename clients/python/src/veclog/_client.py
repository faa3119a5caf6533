"""The synchronous Client, which runs the calls of AsyncClient on the calling thread."""

import functools
import os
from collections.abc import Callable, Coroutine, Iterator, Sequence
from typing import Any, Concatenate, ParamSpec, Self, Unpack

from ._async_client import AsyncClient
from ._changes import ChangeOptions, ChangePage
from ._scheduler import BlockingScheduler, Result, run_coroutine

Parameters = ParamSpec("Parameters")


class _BlockingCalls(AsyncClient):
    _scheduler_class = BlockingScheduler


def _make_blocking(
    method: Callable[Concatenate[AsyncClient, Parameters], Coroutine[Any, Any, Result]],
) -> Callable[Concatenate["Client", Parameters], Result]:
    def run_method(client: "Client", /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        return run_coroutine(method(client._calls, *args, **kwargs))

    functools.update_wrapper(run_method, method)
    return run_method


class Client:
    """A connection to a veclog cluster. It is thread-safe; create one per process.

    A read sees every earlier write and read of the same Client. It also sees the writes of the tokens in its
    `positions` argument and, with `consistency="strong"`, every write acknowledged to any client.
    A failed call raises a VeclogError.

    Args:
        addresses: The gRPC host:port of each gateway, as a list or separated by commas.
        timeout: Limit in seconds on each request, including its retries.
        api_key: Sent as a bearer token. Without TLS, every address must be a loopback address.
        tls: Use TLS and verify the gateways against gRPC's default certificate authorities.
        tls_ca: Use TLS and verify the gateways against the certificate authority in this PEM file.
    """

    def __init__(
        self,
        addresses: str | Sequence[str] = "127.0.0.1:7401",
        *,
        timeout: float = 30,
        api_key: str | None = None,
        tls: bool = False,
        tls_ca: str | os.PathLike[str] | None = None,
    ) -> None:
        self._calls = _BlockingCalls(addresses, timeout=timeout, api_key=api_key, tls=tls, tls_ca=tls_ca)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _class: object, exception: BaseException | None, _traceback: object) -> None:
        run_coroutine(self._calls.__aexit__(_class, exception, _traceback))

    @property
    def producer_id(self) -> bytes:
        """The ID under which this client numbers its writes."""
        return self._calls.producer_id

    def change_pages(self, collection: str, cursor: str = "", **options: Unpack[ChangeOptions]) -> Iterator[ChangePage]:
        """Yield the pages of changes from cursor on, until one is caught up. With wait_seconds, it never ends."""
        pages = self._calls.change_pages(collection, cursor, **options)

        async def read_next_page() -> ChangePage | None:
            return await anext(pages, None)

        while (page := run_coroutine(read_next_page())) is not None:
            yield page

    close = _make_blocking(AsyncClient.close)
    close_producer = _make_blocking(AsyncClient.close_producer)
    create_collection = _make_blocking(AsyncClient.create_collection)
    list_collections = _make_blocking(AsyncClient.list_collections)
    describe_collection = _make_blocking(AsyncClient.describe_collection)
    set_tombstone_retention = _make_blocking(AsyncClient.set_tombstone_retention)
    drop_collection = _make_blocking(AsyncClient.drop_collection)
    undrop_collection = _make_blocking(AsyncClient.undrop_collection)
    create_snapshot = _make_blocking(AsyncClient.create_snapshot)
    list_snapshots = _make_blocking(AsyncClient.list_snapshots)
    delete_snapshot = _make_blocking(AsyncClient.delete_snapshot)
    restore_snapshot = _make_blocking(AsyncClient.restore_snapshot)
    get_snapshot_schedule = _make_blocking(AsyncClient.get_snapshot_schedule)
    set_snapshot_schedule = _make_blocking(AsyncClient.set_snapshot_schedule)
    promote_collection = _make_blocking(AsyncClient.promote_collection)
    demote_collection = _make_blocking(AsyncClient.demote_collection)
    set_alias = _make_blocking(AsyncClient.set_alias)
    list_aliases = _make_blocking(AsyncClient.list_aliases)
    delete_alias = _make_blocking(AsyncClient.delete_alias)
    create_index = _make_blocking(AsyncClient.create_index)
    describe_index = _make_blocking(AsyncClient.describe_index)
    drop_index = _make_blocking(AsyncClient.drop_index)
    create_text_index = _make_blocking(AsyncClient.create_text_index)
    describe_text_index = _make_blocking(AsyncClient.describe_text_index)
    drop_text_index = _make_blocking(AsyncClient.drop_text_index)
    insert = _make_blocking(AsyncClient.insert)
    update = _make_blocking(AsyncClient.update)
    delete = _make_blocking(AsyncClient.delete)
    flush = _make_blocking(AsyncClient.flush)
    search = _make_blocking(AsyncClient.search)
    batch_search = _make_blocking(AsyncClient.batch_search)
    get = _make_blocking(AsyncClient.get)
    scan = _make_blocking(AsyncClient.scan)
    changes = _make_blocking(AsyncClient.changes)
    count = _make_blocking(AsyncClient.count)
    list_shards = _make_blocking(AsyncClient.list_shards)
