"""The result of a count."""

from collections.abc import Container

from . import veclog_pb2 as api
from ._types import CountResult, FacetValue


def _decode_facet_value(message: api.FacetValue, is_integer: bool) -> FacetValue:
    value: str | float | bool = getattr(message.value, message.value.WhichOneof("kind") or "string_value")
    if message.exact_integer:
        value = int(message.exact_integer)
    return FacetValue(int(value) if is_integer else value, message.row_count)


def decode_count_result(response: api.CountResponse, integer_names: Container[str]) -> CountResult:
    """Decode a response. integer_names are the attributes that are declared as integers or lists of them."""
    facets = {
        facet.attribute: [_decode_facet_value(value, facet.attribute in integer_names) for value in facet.values]
        for facet in response.facets
    }
    return CountResult(response.row_count, response.position, facets)
