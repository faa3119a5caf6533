"""Python client of the veclog vector store."""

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
from ._types import Attributes, Collection, Consistency, CountResult, GetResult, Hit, Metric, SearchResult, Shard

__all__ = [
    "AccessDeniedError",
    "Attributes",
    "Client",
    "Collection",
    "ConflictError",
    "Consistency",
    "CountResult",
    "GetResult",
    "Hit",
    "InvalidArgumentError",
    "Metric",
    "NotFoundError",
    "OverloadedError",
    "SearchResult",
    "Shard",
    "UnavailableError",
    "VeclogError",
]
