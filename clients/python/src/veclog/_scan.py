"""The result of a scan, and its conversion to tables."""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np

from . import veclog_pb2 as api
from ._token import decode_token, encode_token
from ._types import Attributes, GetResult
from ._vectors import extract_vectors

if TYPE_CHECKING:
    import pandas
    import pyarrow


@dataclass(frozen=True, eq=False)
class ScanResult(GetResult):
    """Rows as columns. Without include_vector, `vectors` has no columns. `next_cursor` is empty at the end."""

    next_cursor: str

    def to_arrow(self) -> "pyarrow.Table":
        """Return a table with the columns key, vector (if included), version (if a row has one) and each attribute.

        An attribute with the name of such a column gets the prefix "attributes.". One whose values have no common
        Arrow type becomes JSON text. It needs pyarrow.
        """
        import pyarrow as pa

        columns = {"key": pa.array(self.keys, pa.string())}
        if dimension := self.vectors.shape[1]:
            columns["vector"] = pa.FixedSizeListArray.from_arrays(self.vectors.reshape(-1), dimension)
        if any(self.versions):
            columns["version"] = pa.array(self.versions, pa.uint64())
        for name, values in self._collect_attributes().items():
            columns[name] = _build_arrow_column(values)
        return pa.table(columns)

    def to_pandas(self) -> "pandas.DataFrame":
        """Return a frame with the columns of to_arrow. Values of different types stay Python objects."""
        import pandas as pd

        columns = {"key": pd.Series(self.keys, dtype=str)}
        if self.vectors.shape[1]:
            columns["vector"] = pd.Series(list(self.vectors), dtype=object)
        if any(self.versions):
            columns["version"] = pd.Series(self.versions, dtype="UInt64")
        for name, values in self._collect_attributes().items():
            # pandas would round an exact integer to a float beside a missing value.
            types = set(map(type, values))
            columns[name] = pd.Series(values, dtype=object if int in types and len(types) > 1 else None)
        return pd.DataFrame(columns)

    def _collect_attributes(self) -> dict[str, list[Any]]:
        names = set[str]().union(*self.attributes)
        reserved_names = ("key", "vector", "version") if any(self.versions) else ("key", "vector")
        columns = {}
        for name in sorted(names):
            column_name = name
            while column_name in reserved_names or (column_name != name and column_name in names):
                column_name = f"attributes.{column_name}"
            columns[column_name] = [row.get(name) for row in self.attributes]
        return columns


def _has_one_type(values: list[Any]) -> bool:
    """Return whether no level of values mixes types. pyarrow would convert a nested True beside a float to 1.0."""
    types = set(map(type, values)) - {type(None)}
    if types == {list}:
        return _has_one_type([element for value in values for element in value or ()])
    if types == {dict}:
        values_by_name: dict[str, list[Any]] = {}
        for value in filter(None, values):
            for name, member in value.items():
                values_by_name.setdefault(name, []).append(member)
        return all(map(_has_one_type, values_by_name.values()))
    return len(types) <= 1


def _build_arrow_column(values: list[Any]) -> "pyarrow.Array":
    import pyarrow as pa

    types = set(map(type, values)) - {type(None)}
    if int in types and types <= {int, float} and all(value is None or value % 1 == 0 for value in values):
        # Without a declaration, only integers beyond 2^53 are decoded as int.
        integers = [None if value is None else int(value) for value in values]
        candidates = [(integers, pa.int64()), (integers, pa.uint64())]
    else:
        candidates = [(values, None)] if types and _has_one_type(values) else []
    for elements, arrow_type in candidates:
        try:
            return pa.array(elements, arrow_type)
        except (pa.ArrowException, OverflowError):
            continue
    return pa.array([None if value is None else json.dumps(value) for value in values], pa.string())


def _parse_integer(text: str) -> float:
    """Return a float, as every other read does, unless only an int holds the value."""
    return float(text) if len(text) < 16 or abs(int(text)) <= 2**53 else int(text)


def parse_attributes_json(text: bytes) -> list[Attributes]:
    """Decode the attributes_json of a response."""
    # The hook is Python code, in which the parser can release the interpreter lock.
    rows: list[Attributes] = json.loads(text, parse_int=_parse_integer, object_hook=lambda value: value)
    return rows


def decode_page(response: api.ScanResponse, include_vector: bool) -> ScanResult:
    """Decode one page, and clear its rows."""
    rows = response.rows[:]
    keys = [row.key for row in rows]
    attributes = parse_attributes_json(response.attributes_json)
    versions = [row.version or None for row in rows]
    # This clears the other fields, so it comes last.
    vectors = extract_vectors(rows) if include_vector else np.empty((len(rows), 0), np.float32)
    return ScanResult(keys, vectors, attributes, response.position, response.next_cursor, versions=versions)


def concatenate_pages(pages: Sequence[ScanResult]) -> ScanResult:
    """Join consecutive pages, of which there is at least one."""
    if len(pages) == 1:
        return pages[0]
    token = decode_token(pages[0].position)
    for page in pages[1:]:
        token.merge_positions(decode_token(page.position))
    return ScanResult(
        keys=[key for page in pages for key in page.keys],
        vectors=np.concatenate([page.vectors for page in pages if page.keys] or [pages[0].vectors]),
        attributes=[row for page in pages for row in page.attributes],
        versions=[version for page in pages for version in page.versions],
        position=encode_token(token),
        next_cursor=pages[-1].next_cursor,
    )
