"""Attributes that are declared as integers. A response holds doubles, so only the schema tells them apart."""

import contextlib
from collections.abc import Iterable
from typing import Any

from . import veclog_pb2 as api
from ._errors import AccessDeniedError, InvalidArgumentError, NotFoundError
from ._token import decode_collection_id
from ._transport import Transport
from ._types import Attributes

_MAX_SAFE_INTEGER = 1 << 53


class IntegerDeclarations:
    """Caches the integer attributes of each collection ID. Declarations never change."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._names_by_id: dict[int, list[str]] = {}

    async def fetch_names(self, collection: str, position: str, deadline: float) -> list[str]:
        """Return the dotted names of the integer attributes of the collection that a read returned position for."""
        collection_id = decode_collection_id(position)
        # The second request is for a read that went to an earlier target of an alias.
        for expected_id in ("", f"{collection_id:016x}"):
            if collection_id in self._names_by_id:
                break
            request = api.DescribeCollectionRequest(name=collection, allow_stale=True, expected_id=expected_id)
            with contextlib.suppress(NotFoundError, InvalidArgumentError, AccessDeniedError):
                schema = await self._transport.call_method("DescribeCollection", request, api.Collection, deadline)
                self._add_schema(schema)
        if collection_id not in self._names_by_id:
            # The name no longer leads there, or the gateway is of an earlier release. This needs the meta nodes.
            listing = await self._transport.call_method(
                "ListCollections", api.ListCollectionsRequest(), api.ListCollectionsResponse, deadline
            )
            for schema in listing.collections:
                self._add_schema(schema)
        return self._names_by_id.get(collection_id, [])

    def _add_schema(self, schema: api.Collection) -> None:
        names = [name for name, value in schema.attribute_types.items() if value in ("integer", "list<integer>")]
        self._names_by_id[int(schema.id, 16)] = names


def convert_integers(rows: Iterable[Attributes], names: list[str]) -> None:
    """Replace each float at one of the dotted names with an int."""
    for row in rows if names else ():
        for name in names:
            _convert_path(row, name)


def _convert_path(value: Any, path: str) -> None:
    if isinstance(value, list):
        for element in value:
            _convert_path(element, path)
    elif isinstance(value, dict):
        if path in value:
            value[path] = _convert_number(value[path])
        first, _, rest = path.partition(".")
        if rest:
            _convert_path(value.get(first), rest)


def _convert_number(value: Any) -> Any:
    if isinstance(value, list):
        return [_convert_number(element) for element in value]
    return int(value) if isinstance(value, float) and abs(value) <= _MAX_SAFE_INTEGER else value
