"""The requests and results of searches."""

from collections.abc import Iterable, Mapping
from dataclasses import fields
from typing import Any, TypedDict, cast

import numpy as np
from numpy.typing import ArrayLike

from . import _conversion as conversion
from . import veclog_pb2 as api
from ._attributes import decode_attributes
from ._errors import InvalidArgumentError
from ._types import QueryNodeProfile, SearchResult, TextOperator
from ._vectors import extract_vectors


class SearchOptions(TypedDict, total=False):
    """The keyword arguments of a search.

    Attributes:
        key: Search with the vector of this stored row.
        text: Words to find in the collection's text index, ranked by BM25. With a vector or key, the two rankings
            are fused by reciprocal rank.
        text_operator: "or" (default) matches a row with any of the words, and "and" a row with all.
        rank_by: A CEL number over `distance`, `text_score` and `attributes`. It reorders the best candidate_count
            rows, or all matches with exact.
        candidate_count: The length of each ranking that is fused or reordered; default 1,000.
        top_k: The most hits; default 10.
        filter: A CEL expression over `attributes` and `key`, applied before top-k.
        max_distance: An inclusive bound on the distance of a hit.
        exact: Bypass the collection's index.
        target_recall: Override that of the index.
        offset: Skip this many hits. offset + top_k is at most 16,384. On a collection with an index, it needs
            page_token or exact.
        page_token: The next_page_token of the previous page, which must have ended at offset. The skipped hits are then
            exactly those that the earlier pages returned, even if the rows or the index have changed. The collection
            and the options that select, rank or group rows must be those of that page.
        group_by: An attribute, such as "shoot" or "camera.make". Of the rows with one value, only the nearest
            group_size are hits. A row without a string, number or boolean there is not limited.
        group_size: Default 1.
        include_vector: Set SearchResult.vectors.
        output_attributes: The attributes to return. None selects all, and an empty list none.
        profile: Set SearchResult.profile.
    """

    key: str | None
    text: str | None
    text_operator: TextOperator | None
    rank_by: str | None
    candidate_count: int | None
    top_k: int
    filter: str | None
    max_distance: float | None
    exact: bool
    target_recall: float | None
    offset: int
    page_token: str | None
    group_by: str | None
    group_size: int | None
    include_vector: bool
    output_attributes: Iterable[str] | None
    profile: bool


class Search(SearchOptions, total=False):
    """One search of a batch."""

    vector: ArrayLike | None


def select_output_attributes(request: api.SearchRequest | api.ScanRequest, names: Iterable[str] | None) -> None:
    """Make request return the attributes with names. None selects all."""
    if names is not None:
        request.output_attributes.extend(conversion.convert_strings("output_attributes", names))
        request.omit_attributes = not request.output_attributes


def fill_search_request(request: api.SearchRequest, vector: ArrayLike | None = None, **options: Any) -> None:
    """Set the fields of request that SearchOptions describes."""
    if unknown_names := options.keys() - SearchOptions.__optional_keys__:
        raise TypeError(f"unexpected search option {min(unknown_names)!r}")
    select_output_attributes(request, options.pop("output_attributes", None))
    request.MergeFrom(api.SearchRequest(**options))
    if vector is not None:
        request.MergeFromString(conversion.encode_query_vector(vector))


def fill_batch_request(
    request: api.BatchSearchRequest, searches: Iterable[Search | ArrayLike], shared_options: SearchOptions
) -> None:
    """Add each search, with shared_options as its defaults."""
    defaults: dict[str, Any] = dict(shared_options)
    if (names := defaults.get("output_attributes")) is not None:
        # An iterator would be empty from the second search on.
        defaults["output_attributes"] = conversion.convert_strings("output_attributes", names)
    if getattr(searches, "columns", None) is not None:
        # A data frame iterates over its columns.
        searches = conversion.convert_array("searches", cast(ArrayLike, searches), axis_count=2)
    for index, search in enumerate(searches):
        arguments = dict(search) if isinstance(search, Mapping) else {"vector": search}
        try:
            fill_search_request(request.searches.add(), **(defaults | arguments))
        except InvalidArgumentError as error:
            raise InvalidArgumentError(f"searches[{index}]: {error}") from error


def _decode_profile(call: api.QueryNodeProfile) -> QueryNodeProfile:
    return QueryNodeProfile(**{field.name: getattr(call, field.name) for field in fields(QueryNodeProfile)})


def decode_search_result(response: api.SearchResponse, request: api.SearchRequest) -> SearchResult:
    """Decode a response, whose hits it may clear."""
    hits, scores = list(response.hits), None
    if request.text or request.rank_by:
        scores = np.array([hit.score if hit.HasField("score") else np.nan for hit in hits], np.float64)
    return SearchResult(
        keys=[hit.key for hit in hits],
        distances=np.array([hit.distance for hit in hits], np.float32),
        attributes=[decode_attributes(hit) for hit in hits],
        position=response.position,
        exact=response.exact,
        vectors=extract_vectors(hits) if request.include_vector else None,
        next_page_token=response.next_page_token,
        profile=[_decode_profile(call) for call in response.profile],
        scores=scores,
    )
