"""Python client of the veclog vector store."""

from ._async_client import AsyncClient
from ._client import Client
from ._errors import (
    AccessDeniedError,
    ConflictError,
    InvalidArgumentError,
    NotFoundError,
    OverloadedError,
    UnavailableError,
    VeclogError,
)
from ._scan import ScanResult
from ._search import Search, SearchOptions
from ._types import (
    Alias,
    Attributes,
    AttributeValue,
    Collection,
    Consistency,
    CountResult,
    GetResult,
    Hit,
    Index,
    IndexState,
    Metric,
    SearchResult,
    Shard,
    Snapshot,
    SnapshotKind,
    SnapshotSchedule,
    VectorType,
    WriteResult,
)

__all__ = [
    "AccessDeniedError",
    "Alias",
    "AsyncClient",
    "AttributeValue",
    "Attributes",
    "Client",
    "Collection",
    "ConflictError",
    "Consistency",
    "CountResult",
    "GetResult",
    "Hit",
    "Index",
    "IndexState",
    "InvalidArgumentError",
    "Metric",
    "NotFoundError",
    "OverloadedError",
    "ScanResult",
    "Search",
    "SearchOptions",
    "SearchResult",
    "Shard",
    "Snapshot",
    "SnapshotKind",
    "SnapshotSchedule",
    "UnavailableError",
    "VeclogError",
    "VectorType",
    "WriteResult",
]
