"""The calls of the API, which Client also runs."""

import contextlib
import functools
import os
import time
import uuid
from collections.abc import AsyncIterator, Callable, Iterable, Mapping, Sequence
from datetime import timedelta
from pathlib import Path
from typing import Self, SupportsIndex, TypeVar, Unpack, cast

import grpc
from google.protobuf.message import Message
from numpy.typing import ArrayLike

from . import _conversion as conversion
from . import veclog_pb2 as api
from ._attributes import decode_attributes
from ._changes import ChangeOptions, ChangePage, build_changes_request, decode_changes
from ._conversion import decode_write_state
from ._count import decode_count_result
from ._errors import ConflictError, InvalidArgumentError, NotFoundError, VeclogError, convert_encoding_errors
from ._integers import IntegerDeclarations, convert_integers
from ._scan import ScanResult, concatenate_pages, decode_page
from ._scheduler import MAX_INLINE_ROW_COUNT, AsyncioScheduler, BlockingScheduler, Scheduler
from ._search import (
    Search,
    SearchOptions,
    decode_search_result,
    fill_batch_request,
    fill_search_request,
    select_output_attributes,
)
from ._session import Session
from ._transport import Response, Transport
from ._types import (
    Alias,
    Collection,
    Consistency,
    CountResult,
    GetResult,
    Index,
    Metric,
    SearchResult,
    Shard,
    Snapshot,
    SnapshotSchedule,
    TextIndex,
    TextLanguage,
    TextOperator,
    VectorType,
    WriteResult,
    WriteState,
)
from ._vectors import encode_packed_vectors, extract_vectors
from ._writer import Writer

ReadResponse = TypeVar(
    "ReadResponse",
    api.SearchResponse,
    api.BatchSearchResponse,
    api.GetResponse,
    api.ScanResponse,
    api.CountResponse,
    api.ChangesResponse,
)
RowResult = TypeVar("RowResult", bound=SearchResult | GetResult)

_MAX_REQUEST_ROW_COUNT = 10_000
# Keeps a request below 64 MiB unless its attributes are long lists. Writer splits those further.
_MAX_REQUEST_ROW_COUNT_WITH_ATTRIBUTES = 1000
_MAX_REQUEST_COMPONENT_COUNT = 1 << 20
_CLOSE_SECONDS = 1.0
# About 30 years. Much longer timeouts overflow gRPC's deadline, so that every attempt expires at once.
_MAX_TIMEOUT_SECONDS = 1e9


@convert_encoding_errors
class AsyncClient:
    """A Client for asyncio, with the same arguments, calls and guarantees. Tasks and event loops can share one.

    The outcome of a canceled write is unknown: its rows may still commit, but not after a later write of their keys.
    """

    _scheduler_class: type[BlockingScheduler | AsyncioScheduler] = AsyncioScheduler

    def __init__(
        self,
        addresses: str | Sequence[str] = "127.0.0.1:7401",
        *,
        timeout: float = 30,
        api_key: str | None = None,
        tls: bool = False,
        tls_ca: str | os.PathLike[str] | None = None,
    ) -> None:
        if not timeout > 0:
            raise ValueError(f"timeout is {timeout}, expected a positive number of seconds")
        if isinstance(addresses, str):
            addresses = [address.strip() for address in addresses.split(",")]
        credentials = None
        if tls or tls_ca is not None:
            credentials = grpc.ssl_channel_credentials(None if tls_ca is None else Path(tls_ca).read_bytes())
        self._timeout = min(timeout, _MAX_TIMEOUT_SECONDS)
        self._scheduler: Scheduler = self._scheduler_class()
        self._transport = Transport(addresses, credentials, (api_key or "").strip(), self._scheduler)
        self._session = Session()
        self._integers = IntegerDeclarations(self._transport)
        self._writer = Writer(self._transport, self._session, timeout)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, _class: object, exception: BaseException | None, _traceback: object) -> None:
        try:
            await self.close()
        except VeclogError as error:
            if exception is None:
                raise
            # The block's own exception may list the rows of the failed write, so it must not be replaced.
            exception.add_note(f"Closing the client also failed: {error}")

    async def close(self) -> None:
        """End the attempts of the writes with an unknown outcome, within 1 s, and close the connections.

        If the cluster has not confirmed that those attempts can no longer commit, raise a VeclogError. The connections
        are closed in either case. Any process may still resend a write with a request_id.
        """
        requests = self._writer.build_close_requests()
        errors = await self._transport.close("CloseProducer", *requests, min(self._timeout, _CLOSE_SECONDS))
        for index, error in errors.items():
            # Nothing can commit in a collection that is not found.
            if not isinstance(error, NotFoundError):
                name = requests.required[index].collection
                error.message = f"a write to {name!r} with an unknown outcome can still commit: {error.message}"
                raise error

    @property
    def producer_id(self) -> bytes:
        """The ID under which this client numbers its writes."""
        return self._writer.producer_id

    async def close_producer(self, collection: str, producer_id: bytes, *, expected_id: str = "") -> None:
        """End the writes of another client, such as one whose process was killed, to a collection.

        Once it has returned, no request that the client with producer_id had sent writes a row by key.
        """
        request = api.CloseProducerRequest(collection=collection, producer_id=producer_id, expected_id=expected_id)
        await self._call_method("CloseProducer", request, api.CloseProducerResponse)

    async def create_collection(
        self,
        name: str,
        *,
        dimension: int,
        metric: Metric,
        vector_type: VectorType = "float32",
        shard_count: int | None = None,
        log_group_count: int | None = None,
        seal_interval_seconds: float | None = None,
        attribute_types: Mapping[str, str] | None = None,
        tombstone_retention_seconds: float = 0,
    ) -> Collection:
        """Create a collection and return once it is usable. Repeating an identical call succeeds.

        Rows and queries are rounded to vector_type. attribute_types declares every attribute, such as "licence" or
        "camera.make", as "string", "number", "integer", "boolean", "timestamp", "object", or "list<T>" of one of those.
        Any other attribute or type is then invalid. Versions and changes require tombstone_retention_seconds, the time
        for which the key and version of a delete are kept.
        """
        request = api.CreateCollectionRequest(name=name, dimension=dimension, metric=metric, shard_count=shard_count)
        if log_group_count is not None:
            request.log_group_count = log_group_count
        request.attribute_types.update(attribute_types or {})
        if vector_type != "float32":
            # A gateway of the first release rejects this field.
            request.vector_type = vector_type
        if seal_interval_seconds is not None:
            request.seal_interval.FromTimedelta(timedelta(seconds=seal_interval_seconds))
        if tombstone_retention_seconds:
            request.tombstone_retention.FromTimedelta(timedelta(seconds=tombstone_retention_seconds))
        return self._writer.record_schema(await self._change_catalog("CreateCollection", request, api.Collection))

    async def set_tombstone_retention(self, collection: str, retention_seconds: float) -> Collection:
        """Set for how long the key and version of a delete are kept, also for earlier deletes. 0 keeps none."""
        request = api.SetTombstoneRetentionRequest(collection=collection)
        request.retention.FromTimedelta(timedelta(seconds=retention_seconds))
        return conversion.decode_collection(
            await self._change_catalog("SetTombstoneRetention", request, api.Collection)
        )

    async def list_collections(self) -> list[Collection]:
        """Return all collections in name order."""
        response = await self._call_method("ListCollections", api.ListCollectionsRequest(), api.ListCollectionsResponse)
        return [conversion.decode_collection(message) for message in response.collections]

    async def describe_collection(self, name: str) -> Collection:
        """Return the schema of a collection."""
        return self._writer.record_schema(await self._fetch_collection(name, self._start_call()))

    async def drop_collection(self, name: str, *, expected_id: str | None = None, purge: bool = False) -> None:
        """Remove a collection, or raise NotFoundError if its ID is not expected_id. It can be undropped for 24 hours.

        expected_id defaults to the current ID, so that a retry cannot drop a successor of the same name.
        If no collection has the name, it cancels the name's unfinished undrop or restore.
        purge erases the collection now, with its snapshots and the earlier dropped collections of its name.
        """
        if expected_id == "":
            raise InvalidArgumentError(f"expected_id is empty, expected the ID of collection {name!r}")
        deadline = self._start_call()
        with contextlib.suppress(NotFoundError):
            expected_id = expected_id or (await self._fetch_collection(name, deadline)).id
        request = api.DropCollectionRequest(name=name, expected_id=expected_id, purge=purge, keep_live=not expected_id)
        await self._change_catalog("DropCollection", request, api.DropCollectionResponse, deadline)
        if expected_id:
            self._session.remove_collections(name, {int(expected_id, 16)})
            self._writer.discard_collection_id(name)

    async def undrop_collection(
        self, name: str, *, dropped_id: str | None = None, target_name: str | None = None
    ) -> Collection:
        """Restore the collection that was dropped last under name, or that with dropped_id, like restore_snapshot."""
        request = api.UndropCollectionRequest(name=name, id=dropped_id, target_name=target_name)
        return await self._poll_restore("UndropCollection", request)

    async def create_snapshot(
        self, collection: str, name: str | None = None, *, retention_seconds: float | None = None
    ) -> Snapshot:
        """Pin every write that was acknowledged before the call, without copying data. name defaults to the time."""
        request = api.CreateSnapshotRequest(collection=collection, name=name, request_id=uuid.uuid4().hex)
        if retention_seconds is not None:
            request.retention.FromTimedelta(timedelta(seconds=retention_seconds))
        return conversion.decode_snapshot(await self._change_catalog("CreateSnapshot", request, api.Snapshot))

    async def list_snapshots(self, collection: str | None = None) -> list[Snapshot]:
        """Return, oldest first, the snapshots of the live and the dropped collections of a name, or of all."""
        request = api.ListSnapshotsRequest(collection=collection)
        response = await self._call_method("ListSnapshots", request, api.ListSnapshotsResponse)
        return [conversion.decode_snapshot(message) for message in response.snapshots]

    async def delete_snapshot(self, collection: str, name: str) -> None:
        """Delete a snapshot, or raise NotFoundError."""
        request = api.DeleteSnapshotRequest(collection=collection, name=name)
        await self._change_catalog("DeleteSnapshot", request, api.DeleteSnapshotResponse)

    async def restore_snapshot(self, collection: str, name: str, *, target_name: str | None = None) -> Collection:
        """Copy a snapshot into a new collection, and return once that answers reads, however long that takes.

        target_name defaults to collection. If it is taken, the call raises ConflictError.
        """
        request = api.RestoreSnapshotRequest(collection=collection, name=name, target_name=target_name)
        return await self._poll_restore("RestoreSnapshot", request)

    async def get_snapshot_schedule(self, collection: str) -> SnapshotSchedule | None:
        """Return the snapshot schedule of a collection, if it has one."""
        request = api.ListSnapshotsRequest(collection=collection)
        response = await self._call_method("ListSnapshots", request, api.ListSnapshotsResponse)
        if not response.HasField("schedule"):
            return None
        interval, retention = response.schedule.interval, response.schedule.retention
        return SnapshotSchedule(interval.ToTimedelta().total_seconds(), retention.ToTimedelta().total_seconds())

    async def set_snapshot_schedule(self, collection: str, schedule: SnapshotSchedule | None) -> None:
        """Replace the snapshot schedule of a collection, or remove it. Existing snapshots keep their expiry."""
        request = api.SetSnapshotScheduleRequest(collection=collection)
        if schedule is not None:
            request.schedule.interval.FromTimedelta(timedelta(seconds=schedule.interval_seconds))
            request.schedule.retention.FromTimedelta(timedelta(seconds=schedule.retention_seconds))
        await self._change_catalog("SetSnapshotSchedule", request, api.SetSnapshotScheduleResponse)

    async def promote_collection(self, name: str, *, force: bool = False) -> WriteState:
        """Make a standby or fenced collection writable, which stops its mirror. A retired one needs `force`."""
        return await self._replace_write_state(api.SetWriteStateRequest(collection=name, mode="writable", force=force))

    async def demote_collection(self, name: str) -> WriteState:
        """Make a collection a standby. It refuses all writes, and the next mirror into it replaces its rows."""
        return await self._replace_write_state(api.SetWriteStateRequest(collection=name, mode="standby"))

    async def _replace_write_state(self, request: api.SetWriteStateRequest) -> WriteState:
        """Send request with the current ID and epoch, so that a late attempt changes no later collection or state."""
        current = await self.describe_collection(request.collection)
        request.expected_id = current.id
        while True:
            previous = current.write_state
            request.expected_epoch = previous.epoch
            try:
                return decode_write_state(await self._change_catalog("SetWriteState", request, api.WriteState))
            except ConflictError:
                # The restart of a standby's mirror changes only the epoch, and must not make a failover fail.
                current = await self.describe_collection(request.collection)
                if current.write_state.epoch == previous.epoch or current.write_state.mode != previous.mode:
                    raise

    async def set_alias(self, alias: str, collection: str) -> Alias:
        """Create an alias or switch it to another collection. Calls that start after it returns use that collection."""
        response = await self._change_catalog(
            "SetAlias", api.SetAliasRequest(alias=alias, collection=collection), api.Alias
        )
        return Alias(response.alias, response.collection, response.collection_id)

    async def list_aliases(self) -> list[Alias]:
        """Return all aliases in name order."""
        response = await self._call_method("ListAliases", api.ListAliasesRequest(), api.ListAliasesResponse)
        return [Alias(alias.alias, alias.collection, alias.collection_id) for alias in response.aliases]

    async def delete_alias(self, alias: str) -> None:
        """Delete an alias and leave its collection. Deleting a missing alias succeeds."""
        await self._change_catalog("DeleteAlias", api.DeleteAliasRequest(alias=alias), api.DeleteAliasResponse)

    async def create_index(self, collection: str, *, target_recall: float | None = None) -> Index:
        """Add an approximate index, which trains by itself, and return at once. A repeat changes only target_recall.

        target_recall is the share of the 10 nearest neighbors that a search should return on average, by default 0.95.
        """
        request = api.CreateIndexRequest(collection=collection, target_recall=target_recall)
        return conversion.decode_index(await self._change_catalog("CreateIndex", request, api.Index))

    async def describe_index(self, collection: str) -> Index:
        """Return the state of a collection's index, or raise NotFoundError if it has none."""
        request = api.DescribeIndexRequest(collection=collection)
        return conversion.decode_index(await self._call_method("DescribeIndex", request, api.Index))

    async def drop_index(self, collection: str) -> None:
        """Remove a collection's index, which makes its searches exact. Dropping a missing index succeeds."""
        await self._change_catalog("DropIndex", api.DropIndexRequest(collection=collection), api.DropIndexResponse)

    async def create_text_index(
        self, collection: str, attributes: Iterable[str], *, language: TextLanguage = "english"
    ) -> TextIndex:
        """Index the words of attributes, which are strings or lists of strings, and return at once.

        A search or count with a text fails until the index's state is "ready". "english" stems words.
        """
        names = conversion.convert_strings("attributes", attributes)
        request = api.CreateTextIndexRequest(collection=collection, attributes=names, language=language)
        return conversion.decode_text_index(await self._change_catalog("CreateTextIndex", request, api.TextIndex))

    async def describe_text_index(self, collection: str) -> TextIndex:
        """Return the state of a collection's text index, or raise NotFoundError if it has none."""
        request = api.DescribeTextIndexRequest(collection=collection)
        return conversion.decode_text_index(await self._call_method("DescribeTextIndex", request, api.TextIndex))

    async def drop_text_index(self, collection: str) -> None:
        """Remove a collection's text index. Dropping a missing one succeeds."""
        request = api.DropTextIndexRequest(collection=collection)
        await self._change_catalog("DropTextIndex", request, api.DropTextIndexResponse)

    async def insert(
        self,
        collection: str,
        keys: Iterable[str],
        vectors: ArrayLike,
        attributes: Iterable[Mapping[str, object] | None] | None = None,
        *,
        versions: Iterable[SupportsIndex | None] | None = None,
        condition: str | None = None,
        must_exist: bool = False,
        request_id: str = "",
        expected_id: str = "",
    ) -> WriteResult:
        """Insert or replace any number of rows, and return their position token once all are durable.

        Without rows, it sends nothing and returns an empty token, which reads accept.

        Args:
            collection: The name of the collection.
            keys: One string for each row. If a key repeats, its last row wins.
            vectors: Real numbers with shape (row_count, dimension). They are rounded to the collection's vector type.
            attributes: For each row, None or a mapping to strings, numbers, booleans, times, lists and mappings.
            versions: For each row, None or an integer above 0. A row is skipped unless its version exceeds that of
                its key, live or deleted. A row without one keeps the key's. It requires a tombstone retention.
            condition: A CEL expression over the stored `attributes` and the written `new`. An existing row for
                which it is not true is kept, and listed in the result's skipped_keys.
            must_exist: Also skip the rows whose key is absent.
            request_id: Lets a later call, from any process, resend the same rows safely for 5 minutes.
            expected_id: If not empty, raise NotFoundError unless the collection has this ID.
        """
        key_list = conversion.convert_ordered_keys(keys, "vectors")
        matrix = conversion.convert_array("vectors", vectors, axis_count=2)
        attribute_list = [] if attributes is None else list(attributes)
        if len(matrix) != len(key_list):
            raise InvalidArgumentError(f"vectors has {len(matrix)} rows, expected one for each of {len(key_list)} keys")
        if attributes is not None and len(attribute_list) != len(key_list):
            raise InvalidArgumentError(
                f"attributes has {len(attribute_list)} elements, expected one for each of {len(key_list)} keys"
            )
        version_list = conversion.convert_versions(versions, len(key_list))
        max_row_count = _MAX_REQUEST_ROW_COUNT_WITH_ATTRIBUTES if attribute_list else _MAX_REQUEST_ROW_COUNT
        return await self._writer.write_rows(
            collection,
            key_list,
            request_id,
            expected_id,
            min(max_row_count, 1 + _MAX_REQUEST_COMPONENT_COUNT // max(1, matrix.shape[1])),
            lambda rows, vector_type: (
                conversion.set_versions(
                    conversion.build_insert_request(key_list[rows], attribute_list[rows], must_exist),
                    version_list[rows],
                ),
                encode_packed_vectors(matrix[rows], vector_type),
            ),
            condition,
        )

    async def update(
        self,
        collection: str,
        keys: Iterable[str],
        set: Mapping[str, object] | Iterable[Mapping[str, object] | None] | None = None,
        *,
        remove: Iterable[str] = (),
        versions: Iterable[SupportsIndex | None] | None = None,
        condition: str | None = None,
        request_id: str = "",
        expected_id: str = "",
    ) -> WriteResult:
        """Change attributes of existing rows, atomically for each key, with the guarantees of insert.

        Args:
            collection: The name of the collection.
            keys: The rows to change. Absent ones are listed in the result's skipped_keys.
            set: The attributes to add or replace: one mapping for all rows, or one for each. None or NaN removes one.
            remove: The names of the attributes to remove from all rows.
            versions: As for insert.
            condition: A CEL expression over the stored `attributes` and the merged `new`. Other rows are skipped.
            request_id: As for insert.
            expected_id: As for insert.
        """
        if set is None or isinstance(set, Mapping):
            key_list = conversion.convert_ordered_keys(keys, None if versions is None else "versions")
            values = [cast(Mapping[str, object] | None, set)] * len(key_list)
        else:
            key_list, values = conversion.convert_ordered_keys(keys, "set"), list(set)
        if len(values) != len(key_list):
            raise InvalidArgumentError(f"set has {len(values)} elements, expected one for each of {len(key_list)} keys")
        removed_names = conversion.convert_strings("remove", remove)
        version_list = conversion.convert_versions(versions, len(key_list))
        return await self._writer.write_rows(
            collection,
            key_list,
            request_id,
            expected_id,
            _MAX_REQUEST_ROW_COUNT_WITH_ATTRIBUTES,
            lambda rows, _: (
                conversion.set_versions(
                    conversion.build_update_request(key_list[rows], values[rows], removed_names), version_list[rows]
                ),
                (),
            ),
            condition,
        )

    async def delete(
        self,
        collection: str,
        keys: Iterable[str] | None = None,
        *,
        filter: str | None = None,
        versions: Iterable[SupportsIndex] | None = None,
        condition: str | None = None,
        request_id: str = "",
        expected_id: str = "",
    ) -> WriteResult:
        """Delete rows by key, with the guarantees of insert, or all that match the CEL expression filter.

        Deleting a missing key succeeds. With keys, a row is skipped unless the CEL expression condition is true for
        its `attributes`. With filter, the result has a deleted_count, and the timeout is at least 60 s. Once a call
        with a filter has succeeded, a resend with the same request_id deletes nothing.

        versions has one integer for each key, as in insert. It is stored even if the key is absent.
        """
        if keys is None and filter and not condition and versions is None:
            return await self._writer.delete_matches(collection, filter, request_id, expected_id)
        if keys is None or filter is not None:
            raise InvalidArgumentError(
                f"filter is {filter!r}, expected either keys, or a non-empty filter and no condition or versions"
            )
        key_list = conversion.convert_ordered_keys(keys, None if versions is None else "versions")
        version_list = conversion.convert_versions(versions, len(key_list))
        if None in version_list:
            raise InvalidArgumentError(f"versions[{version_list.index(None)}] is None, expected an integer above 0")
        return await self._writer.write_rows(
            collection,
            key_list,
            request_id,
            expected_id,
            _MAX_REQUEST_ROW_COUNT_WITH_ATTRIBUTES if condition else _MAX_REQUEST_ROW_COUNT,
            lambda rows, _: (api.DeleteRequest(keys=key_list[rows], versions=cast(list[int], version_list[rows])), ()),
            condition,
        )

    async def flush(self, collection: str) -> str:
        """Return a position token once every write acknowledged before the call is in object storage."""
        response = await self._call_method("Flush", api.FlushRequest(collection=collection), api.FlushResponse)
        self._session.add_position(collection, response.position)
        return response.position

    async def search(
        self,
        collection: str,
        vector: ArrayLike | None = None,
        *,
        positions: Iterable[str] = (),
        consistency: Consistency = "bounded",
        expected_id: str = "",
        **options: Unpack[SearchOptions],
    ) -> SearchResult:
        """Return the top_k best hits for vector, for the stored row with key, or for text. See SearchOptions."""
        request = api.SearchRequest(collection=collection, consistency=consistency, expected_id=expected_id)
        fill_search_request(request, vector, **options)
        response = await self._run_read("Search", request, api.SearchResponse, positions)
        decode = functools.partial(decode_search_result, response, request)
        return (await self._decode_results(collection, response.position, len(response.hits), lambda: [decode()]))[0]

    async def batch_search(
        self,
        collection: str,
        searches: Iterable[Search | ArrayLike],
        *,
        positions: Iterable[str] = (),
        consistency: Consistency = "bounded",
        expected_id: str = "",
        **options: Unpack[SearchOptions],
    ) -> list[SearchResult]:
        """Run 1 to 1,024 searches in one call, and return their results in order. It fails if any of them does.

        A search is a vector, such as a row of a matrix, or a dict of the arguments of search, which override options.
        """
        request = api.BatchSearchRequest(collection=collection, consistency=consistency, expected_id=expected_id)
        fill_batch_request(request, searches, options)
        response = await self._run_read("BatchSearch", request, api.BatchSearchResponse, positions)
        return await self._decode_results(
            collection,
            response.position,
            sum(len(result.hits) for result in response.results),
            lambda: [
                decode_search_result(result, search)
                for result, search in zip(response.results, request.searches, strict=True)
            ],
        )

    async def get(
        self,
        collection: str,
        keys: Iterable[str],
        *,
        omit_vectors: bool = False,
        positions: Iterable[str] = (),
        consistency: Consistency = "bounded",
        expected_id: str = "",
    ) -> GetResult:
        """Return the rows that exist among at most 10,000 keys, with their stored vectors as float32.

        With omit_vectors, `vectors` has no columns.
        """
        key_list = conversion.convert_strings("keys", keys)
        request = api.GetRequest(collection=collection, keys=key_list, consistency=consistency, expected_id=expected_id)
        request.omit_vectors = omit_vectors
        response = await self._run_read("Get", request, api.GetResponse, positions) if key_list else api.GetResponse()

        def decode_rows() -> list[GetResult]:
            found_keys = [row.key for row in response.rows]
            attributes = [decode_attributes(row) for row in response.rows]
            versions = [row.version or None for row in response.rows]
            return [
                GetResult(found_keys, extract_vectors(response.rows), attributes, response.position, versions=versions)
            ]

        return (await self._decode_results(collection, response.position, len(response.rows), decode_rows))[0]

    async def scan(
        self,
        collection: str,
        *,
        filter: str | None = None,
        limit: int | None = None,
        cursor: str = "",
        include_vector: bool = False,
        order_by: str | None = None,
        descending: bool = False,
        output_attributes: Iterable[str] | None = None,
        positions: Iterable[str] = (),
        consistency: Consistency = "bounded",
        expected_id: str = "",
    ) -> ScanResult:
        """Return the rows that match the CEL expression filter: all of them, or with limit one page of at most 10,000.

        A page's next_cursor, passed as cursor, continues the scan, and is empty on the last page. Each key that lives
        throughout a scan is returned once, unless a write changes its order_by value.

        With order_by, rows ascend by that attribute, or descend with descending, and then ascend by key. Rows without
        a string, number or boolean there come last. output_attributes is that of SearchOptions.
        """
        request = api.ScanRequest(
            collection=collection,
            filter=filter,
            limit=_MAX_REQUEST_ROW_COUNT if limit is None else limit,
            cursor=cursor,
            include_vector=include_vector,
            order_by=order_by,
            descending=descending,
            use_attributes_json=True,
            consistency=consistency,
            expected_id=expected_id,
        )
        select_output_attributes(request, output_attributes)
        position_list, pages = conversion.convert_strings("positions", positions), list[ScanResult]()
        while not pages or (limit is None and request.cursor):
            pages.append(await self._read_page(request, position_list))
            request.cursor = pages[-1].next_cursor
        return await self._scheduler.run_conversion(lambda: concatenate_pages(pages), is_large=len(pages) > 1)

    async def changes(self, collection: str, cursor: str = "", **options: Unpack[ChangeOptions]) -> ChangePage:
        """Return the page of the change feed after cursor, the next_cursor of the previous page. See ChangeOptions.

        An empty cursor starts with the current rows and the retained deletes. Applying all pages in order gives the
        collection. After a CursorExpiredError, start again, and remove the keys that are not returned.
        """
        request = build_changes_request(collection, cursor, options)
        positions, wait_seconds = options.get("positions", ()), options.get("wait_seconds", 0)
        response = await self._run_read("Changes", request, api.ChangesResponse, positions, wait_seconds)
        row_count = len(response.changes)
        return (
            await self._decode_results(collection, response.position, row_count, lambda: [decode_changes(response)])
        )[0]

    async def change_pages(
        self, collection: str, cursor: str = "", **options: Unpack[ChangeOptions]
    ) -> AsyncIterator[ChangePage]:
        """Yield the pages of changes from cursor on, until one is caught up. With wait_seconds, it never ends."""
        options["positions"] = conversion.convert_strings("positions", options.get("positions", ()))
        while True:
            yield (page := await self.changes(collection, cursor, **options))
            if page.is_caught_up and not options.get("wait_seconds"):
                return
            cursor = page.next_cursor

    async def count(
        self,
        collection: str,
        *,
        filter: str | None = None,
        text: str | None = None,
        text_operator: TextOperator | None = None,
        facets: Iterable[str] = (),
        facet_limit: int | None = None,
        positions: Iterable[str] = (),
        consistency: Consistency = "bounded",
        expected_id: str = "",
    ) -> CountResult:
        """Return the number of live keys that match the CEL expression filter and the words of text, if those are set.

        For each attribute in facets, it also counts the facet_limit (default 20) most frequent values among them.
        """
        request = api.CountRequest(
            collection=collection,
            filter=filter,
            text=text,
            text_operator=text_operator,
            facets=conversion.convert_strings("facets", facets),
            facet_limit=facet_limit,
            consistency=consistency,
            expected_id=expected_id,
        )
        response = await self._run_read("Count", request, api.CountResponse, positions)
        integer_names: list[str] = []
        if response.facets:
            integer_names = await self._integers.fetch_names(collection, response.position, self._start_call())
        return decode_count_result(response, integer_names)

    async def list_shards(self, collection: str) -> list[Shard]:
        """Return the placement and progress of every shard, in index order."""
        response = await self._call_method(
            "ListShards", api.ListShardsRequest(collection=collection), api.ListShardsResponse
        )
        return [
            Shard(
                index=shard.shard,
                log_leader=shard.log_leader,
                flush_node=shard.flush_node,
                query_nodes=list(shard.query_nodes),
                head=shard.head,
                checkpoint=shard.checkpoint,
                segment_count=shard.segment_count,
            )
            for shard in response.shards
        ]

    def _start_call(self) -> float:
        """Return the monotonic deadline of a call that starts now."""
        self._transport.check_process()
        return time.monotonic() + self._timeout

    async def _call_method(self, method: str, request: Message, response_class: type[Response]) -> Response:
        return await self._transport.call_method(method, request, response_class, self._start_call())

    async def _change_catalog(
        self, method: str, request: Message, response_class: type[Response], deadline: float | None = None
    ) -> Response:
        """Call a method of whose attempts at most one may take effect."""
        deadline = deadline or self._start_call()
        call_id = await self._fetch_call_id(deadline)
        return await self._transport.call_method(method, request, response_class, deadline, call_id)

    async def _fetch_call_id(self, deadline: float) -> str:
        request = api.BeginCallRequest()
        return (await self._transport.call_method("BeginCall", request, api.BeginCallResponse, deadline)).call_id

    async def _poll_restore(
        self, method: str, request: api.RestoreSnapshotRequest | api.UndropCollectionRequest
    ) -> Collection:
        request.request_id, progress = uuid.uuid4().hex, api.RestoreProgress()
        # With one call ID, no poll can start a restore again that was canceled.
        call_id = await self._fetch_call_id(self._start_call())
        while not progress.is_complete:
            progress = await self._transport.call_method(
                method, request, api.RestoreProgress, self._start_call(), call_id
            )
        return self._writer.record_schema(progress.collection)

    async def _fetch_collection(self, name: str, deadline: float) -> api.Collection:
        request = api.DescribeCollectionRequest(name=name)
        return await self._transport.call_method("DescribeCollection", request, api.Collection, deadline)

    async def _read_page(self, request: api.ScanRequest, positions: list[str]) -> ScanResult:
        response = await self._run_read("Scan", request, api.ScanResponse, positions)
        decode = functools.partial(decode_page, response, request.include_vector)
        pages = await self._decode_results(
            request.collection, response.position, len(response.rows), lambda: [decode()]
        )
        return pages[0]

    async def _decode_results(
        self, collection: str, position: str, row_count: int, decode: Callable[[], list[RowResult]]
    ) -> list[RowResult]:
        """Call decode for a response with row_count rows, and give declared integers their type."""
        names = await self._integers.fetch_names(collection, position, self._start_call()) if row_count else []

        def decode_with_integers() -> list[RowResult]:
            results = decode()
            for result in results:
                convert_integers(result.attributes, names)
            return results

        return await self._scheduler.run_conversion(decode_with_integers, is_large=row_count > MAX_INLINE_ROW_COUNT)

    async def _run_read(
        self,
        method: str,
        request: api.SearchRequest
        | api.BatchSearchRequest
        | api.GetRequest
        | api.ScanRequest
        | api.CountRequest
        | api.ChangesRequest,
        response_class: type[ReadResponse],
        positions: Iterable[str],
        wait_seconds: float = 0,
    ) -> ReadResponse:
        name, deadline = request.collection, self._start_call() + wait_seconds
        explicit_positions: list[str] = list(filter(None, conversion.convert_strings("positions", positions)))
        while True:
            session_positions: dict[int, str] = self._session.get_positions(name)
            request.positions[:] = [*explicit_positions, *session_positions.values()]
            try:
                response = await self._transport.call_read_method(method, name, request, response_class, deadline)
            except InvalidArgumentError:
                if not session_positions:
                    raise
                # The session's IDs were all seen before this call, so none can be newer than the current one.
                dropped_ids = session_positions.keys() - {int((await self._fetch_collection(name, deadline)).id, 16)}
                if not dropped_ids:
                    raise
                self._session.remove_collections(name, dropped_ids)
            except NotFoundError as error:
                answered_id = self._session.add_position(name, error.position)
                if not self._session.has_unsent_positions(name, answered_id, session_positions.keys()):
                    raise
            else:
                answered_id = self._session.add_position(name, response.position)
                if not self._session.has_unsent_positions(name, answered_id, session_positions.keys()):
                    return response
