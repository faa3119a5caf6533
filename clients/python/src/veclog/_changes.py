"""A page of the change feed."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import TypedDict

import numpy as np

from . import veclog_pb2 as api
from ._scan import ScanResult, parse_attributes_json
from ._types import Consistency
from ._vectors import decode_stored_vectors

_MAX_WAIT_SECONDS = 60


class ChangeOptions(TypedDict, total=False):
    """The optional arguments of changes and change_pages.

    Attributes:
        limit: The most changes of a page: 1 to 10,000, by default 1,000.
        wait_seconds: For how long a call waits for a change if there is none, at most 60. It is added to the timeout.
        part: Selects one of part_count disjoint sets of shards for a parallel consumer, from 0.
        part_count: At most the shard count. A cursor belongs to one part.
        omit_vectors: Return `vectors` without columns.
        positions: With consistency, selects the writes that is_caught_up refers to, as in any read.
    """

    limit: int
    wait_seconds: float
    part: int
    part_count: int
    omit_vectors: bool
    positions: Iterable[str]
    consistency: Consistency
    expected_id: str


@dataclass(frozen=True, eq=False)
class ChangePage(ScanResult):
    """The written rows as columns, and the deleted keys. Each key occurs at most once, so their order is irrelevant.

    `next_cursor` is never empty. A page can have fewer than limit changes, or none, although more exist.
    """

    deleted_keys: list[str]
    # One element for each of deleted_keys, which is None for a key without a version.
    deleted_versions: list[int | None]
    # The pages so far include every write that another read with the same arguments would have seen.
    is_caught_up: bool
    # An upper bound on the changes that followed next_cursor during the call.
    remaining_count: int

    def __len__(self) -> int:
        return len(self.keys) + len(self.deleted_keys)


def build_changes_request(collection: str, cursor: str, options: ChangeOptions) -> api.ChangesRequest:
    """Encode all arguments but positions."""
    if unknown_names := options.keys() - ChangeOptions.__annotations__.keys():
        raise TypeError(f"changes got an unexpected keyword argument {min(unknown_names)!r}")
    request = api.ChangesRequest(
        collection=collection,
        cursor=cursor,
        limit=options.get("limit"),
        part=options.get("part"),
        part_count=options.get("part_count"),
        omit_vectors=options.get("omit_vectors", False),
        consistency=options.get("consistency"),
        expected_id=options.get("expected_id"),
        use_stored_vectors=True,
        use_attributes_json=True,
    )
    if not 0 <= (wait_seconds := options.get("wait_seconds", 0)) <= _MAX_WAIT_SECONDS:
        raise ValueError(f"wait_seconds is {wait_seconds}, expected 0 to {_MAX_WAIT_SECONDS}")
    request.wait.FromNanoseconds(round(wait_seconds * 1e9))
    return request


def decode_changes(response: api.ChangesResponse) -> ChangePage:
    """Decode one page."""
    changes = response.changes[:]
    written, deleted = [row for row in changes if not row.deleted], [row for row in changes if row.deleted]
    attributes = parse_attributes_json(response.attributes_json)
    if deleted:
        attributes = [values for values, row in zip(attributes, changes, strict=True) if not row.deleted]
    stored = b"".join([row.stored_vector for row in written])
    return ChangePage(
        keys=[row.key for row in written],
        vectors=decode_stored_vectors(stored, len(written), response.stored_vector_type)
        if stored
        else np.empty((len(written), 0), np.float32),
        attributes=attributes,
        versions=[row.version or None for row in written],
        position=response.position,
        next_cursor=response.next_cursor,
        deleted_keys=[row.key for row in deleted],
        deleted_versions=[row.version or None for row in deleted],
        is_caught_up=response.is_caught_up,
        remaining_count=response.remaining_count,
    )
