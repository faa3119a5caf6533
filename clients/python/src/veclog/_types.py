"""The values that a Client returns."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Literal, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

Metric = Literal["l2", "cosine", "dot"]
VectorType = Literal["float32", "float16", "bfloat16", "int8"]
Consistency = Literal["bounded", "strong"]
TextLanguage = Literal["english", "none"]
TextOperator = Literal["or", "and"]
IndexState = Literal["untrained", "building", "ready", "unknown"]
WriteMode = Literal["writable", "standby", "fenced", "retired"]
SnapshotKind = Literal["manual", "scheduled", "drop"]
AttributeValue = str | float | bool | Sequence["AttributeValue | None"] | Mapping[str, "AttributeValue"]
Attributes = dict[str, AttributeValue]


@dataclass(frozen=True)
class WriteState:
    """Which writers a collection accepts. `peer` is the source of a standby, or the successor after a switch."""

    mode: WriteMode = "writable"
    epoch: int = 0
    peer: str = ""
    peer_id: str = ""
    # The call that has set mode is running or has failed, so some shards may still have the previous mode.
    is_pending: bool = False


@dataclass(frozen=True)
class Collection:
    """The schema of a collection. `id` changes when a collection is created again under the same name."""

    name: str
    dimension: int
    metric: Metric
    shard_count: int
    seal_interval_seconds: float
    id: str
    vector_type: VectorType = "float32"
    # Empty if the collection accepts any attributes.
    attribute_types: Mapping[str, str] = field(default_factory=dict, hash=False)
    # For how long the key and version of a delete are kept, or 0.
    tombstone_retention_seconds: float = 0
    write_state: WriteState = field(default_factory=WriteState)


@dataclass(frozen=True)
class RecallMeasurement:
    """The recent searches of one kind. `is_below_target` allows for the sampling error."""

    recall: float
    target_recall: float
    sample_count: int
    is_below_target: bool


@dataclass(frozen=True)
class Index:
    """The approximate index of a collection. `measured_recall` and `list_count` are 0 before the first training."""

    state: IndexState
    target_recall: float
    measured_recall: float
    progress: float
    list_count: int
    error: str
    # The keys are those of "unfiltered", "filtered" and "grouped" that have samples.
    recall_by_kind: Mapping[str, RecallMeasurement] = field(default_factory=dict, hash=False)
    # The number of live rows at which the index is first trained, or 0 if no query node reports it.
    training_row_count: int = 0


@dataclass(frozen=True)
class TextIndex:
    """The text index of a collection. `progress` is the share of the shards that have it."""

    state: Literal["building", "ready"]
    attributes: tuple[str, ...]
    language: TextLanguage
    progress: float
    error: str


@dataclass(frozen=True)
class Snapshot:
    """A state of a collection that can be restored. It holds every write acknowledged before `create_time`."""

    collection: str
    name: str
    kind: SnapshotKind
    create_time: datetime
    # None if the snapshot stays until it is deleted.
    expire_time: datetime | None
    size_bytes: int
    collection_id: str


@dataclass(frozen=True)
class SnapshotSchedule:
    """Takes a snapshot every `interval_seconds`, and keeps each for `retention_seconds`."""

    interval_seconds: float
    retention_seconds: float


@dataclass(frozen=True)
class Shard:
    """The placement of a shard, its last committed position and its last position in object storage."""

    index: int
    log_leader: str
    flush_node: str
    query_nodes: list[str]
    head: int
    checkpoint: int
    segment_count: int


class _HitTuple(NamedTuple):
    key: str
    distance: float
    attributes: Attributes


class Hit(_HitTuple):
    """One result of a search. It unpacks and compares as (key, distance, attributes), without its score."""

    # None without text or rank_by, and NaN for a row whose rank_by fails.
    score: float | None = None


@dataclass(frozen=True)
class QueryNodeProfile:
    """One call from a gateway to a query node. docs/monitoring.md explains the fields."""

    node: str
    shard_count: int
    outcome: str
    start_ms: float
    duration_ms: float
    method: str
    queue_ms: float
    cpu_ms: float
    list_count: int
    entry_count: int
    vector_count: int


@dataclass(frozen=True, eq=False)
class SearchResult:
    """Hits as columns, by descending score or else by distance, and then by key. Iteration yields each Hit."""

    keys: list[str]
    distances: NDArray[np.float32]
    attributes: list[Attributes]
    position: str
    # False if the hits may omit a better row: the index was used, or the rows for rank_by reached candidate_count.
    exact: bool = True
    # With include_vector, one row for each of `keys`.
    vectors: NDArray[np.float32] | None = None
    # The page_token for the next page. It does not tell whether more hits exist.
    next_page_token: str = ""
    # With profile, the gateway's calls to query nodes, in the order of their start.
    profile: list[QueryNodeProfile] = field(default_factory=list)
    # With text or rank_by, one for each of `keys`. It is NaN for a row whose rank_by fails.
    scores: NDArray[np.float64] | None = None

    def __len__(self) -> int:
        return len(self.keys)

    def __iter__(self) -> Iterator[Hit]:
        hits = list(map(Hit, self.keys, self.distances.tolist(), self.attributes))
        if self.scores is not None:
            for hit, score in zip(hits, self.scores.tolist(), strict=True):
                hit.score = score
        return iter(hits)


@dataclass(frozen=True, eq=False)
class GetResult:
    """The rows that exist, in request order. `vectors` has one row for each of `keys`."""

    keys: list[str]
    vectors: NDArray[np.float32]
    attributes: list[Attributes]
    position: str
    # One element for each of keys, which is None for a row without a version.
    versions: list[int | None] = field(default_factory=list, kw_only=True)

    def __len__(self) -> int:
        return len(self.keys)


class FacetValue(NamedTuple):
    """The exact number of matching rows that have a value, or a list with it."""

    value: str | float | bool
    row_count: int


@dataclass(frozen=True)
class CountResult:
    """The number of matching live keys."""

    row_count: int
    position: str
    # The values of each requested attribute, the most frequent first.
    facets: Mapping[str, list[FacetValue]] = field(default_factory=dict, hash=False)


@dataclass(frozen=True)
class Alias:
    """A second name of a collection, which every call but a drop and those for snapshots accepts."""

    alias: str
    collection: str
    collection_id: str


class WriteResult(str):
    """The position token of a write, with its outcome. It is a str, so `positions` accepts it."""

    # The key of each row that an update or a conditional write skipped, in the order of the call.
    skipped_keys: list[str]
    # The rows that the last attempt of a delete by filter removed.
    deleted_count: int

    def __new__(cls, position: str, skipped_keys: Sequence[str] = (), deleted_count: int = 0) -> Self:
        result = super().__new__(cls, position)
        result.skipped_keys, result.deleted_count = list(skipped_keys), deleted_count
        return result

    @property
    def position(self) -> str:
        return str(self)
