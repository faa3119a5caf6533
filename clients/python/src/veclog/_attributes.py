"""Conversion between Python values and the attributes of a row. It gives the same values as `veclog import`."""

import datetime
import decimal
import re
import reprlib
import sys
import uuid
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from google.protobuf.struct_pb2 import NULL_VALUE, ListValue, Struct, Value

from . import veclog_pb2 as api
from ._errors import InvalidArgumentError
from ._types import Attributes, AttributeValue

_MAX_SAFE_INTEGER = 1 << 53
_INTEGER_RANGE = range(-(1 << 63), 1 << 64)
_MAX_DEPTH = 24
_ONE_SECOND = datetime.timedelta(seconds=1)
_DATE_UNITS = ("Y", "M", "W", "D")
_YEAR_PATTERN = re.compile(r"(?!0000)\d{4}-")


class _InvalidValueError(Exception):
    """Its message is the path of the value below the attributes, and then the cause."""


def encode_attributes(row: api.Row | api.RowUpdate, values: object, row_index: int) -> None:
    """Store a mapping, or nothing for a missing value, in row."""
    field_name = "set" if isinstance(row, api.RowUpdate) else "attributes"
    try:
        if isinstance(values, Mapping):
            if exact_integers := _encode_object(getattr(row, field_name), values, 1):
                row.exact_integers.update(exact_integers)
        elif not _is_missing(values):
            raise _InvalidValueError(f" is {reprlib.repr(values)}, expected a dict or None")
    except _InvalidValueError as error:
        raise InvalidArgumentError(f"rows[{row_index}].{field_name}{error}") from None


def _encode_object(message: Struct, values: Mapping[Any, object], depth: int) -> dict[str, Any]:
    """Fill message, and return its part of Row.exact_integers."""
    fields, exact_integers = message.fields, {}
    for name, value in values.items():
        try:
            if (value := _convert_value(value)) is None:
                continue
            if not isinstance(name, str):
                raise TypeError("the name is not a string")
            if exact_part := _encode_value(fields[name], value, depth):
                exact_integers[name] = exact_part
        except (_InvalidValueError, TypeError, ValueError, OverflowError) as error:
            raise _prepend_path(repr(name), error) from None
    return exact_integers


def _encode_list(message: ListValue, values: Iterable[object], depth: int) -> list[Any] | None:
    """Fill message, and return its part of Row.exact_integers."""
    add_element, exact_integers = message.values.add, []
    for index, value in enumerate(values):
        try:
            exact_integers.append(_encode_value(add_element(), _convert_value(value), depth) or None)
        except (_InvalidValueError, TypeError, ValueError, OverflowError) as error:
            raise _prepend_path(str(index), error) from None
    return exact_integers if any(exact_integers) else None


def _prepend_path(subscript: str, error: Exception) -> _InvalidValueError:
    return _InvalidValueError(f"[{subscript}]{'' if isinstance(error, _InvalidValueError) else ': '}{error}")


def _encode_value(message: Value, value: object, depth: int) -> object:
    """Store a result of _convert_value, and return its part of Row.exact_integers."""
    if isinstance(value, str):
        message.string_value = value
    elif isinstance(value, bool):
        message.bool_value = value
    elif isinstance(value, float):
        message.number_value = value
    elif isinstance(value, int):
        message.number_value = value
        if abs(value) > _MAX_SAFE_INTEGER:
            if int(value) in _INTEGER_RANGE:
                return str(int(value))
            if float(value) != value:
                raise ValueError(f"integer {value} exceeds 64 bits; store it as a string")
    elif value is None:
        message.null_value = NULL_VALUE
    elif depth == _MAX_DEPTH:
        raise ValueError(f"nesting exceeds the limit of {_MAX_DEPTH} levels")
    elif isinstance(value, list | tuple | np.ndarray):
        message.list_value.SetInParent()
        return _encode_list(message.list_value, value, depth + 1)
    elif isinstance(value, Mapping):
        message.struct_value.SetInParent()
        return _encode_object(message.struct_value, value, depth + 1)
    else:
        raise TypeError(f"value is {reprlib.repr(value)}, expected a string, number, boolean, time, list or dict")
    return None


def _is_missing(value: object) -> bool:
    """Return whether value is one of the markers that tables use for an absent value."""
    if isinstance(value, float | np.floating | datetime.datetime | np.datetime64 | np.timedelta64):
        return bool(value != value)  # Only NaN and NaT differ from themselves.
    if isinstance(value, decimal.Decimal):
        return value.is_nan()
    return value is None or value is np.ma.masked or value is getattr(sys.modules.get("pandas"), "NA", None)


def _convert_value(value: object) -> object:
    """Return None for a missing value, a JSON scalar for any other scalar, and everything else unchanged."""
    if type(value) in (str, int, bool, list):
        return value
    if isinstance(value, float):
        return value if value == value else None
    if _is_missing(value):
        return None
    match value:
        case np.floating() if value.itemsize < 8:
            # Widening would turn 0.7 into 0.699999988.
            return float(np.format_float_scientific(value, unique=True))
        case np.datetime64():
            return _format_datetime64(value)
        case np.timedelta64():
            return float(value / np.timedelta64(1, "s"))
        case np.void() if value.dtype.names:
            return [value[name] for name in value.dtype.names]
        case np.generic():
            scalar = value.item()
            return None if _is_missing(scalar) else scalar
        case np.ndarray(ndim=0):
            return _convert_value(value[()])
        case datetime.datetime() if not datetime.MINYEAR <= value.year <= datetime.MAXYEAR:
            raise ValueError(f"time is {value}, expected a year from 1 to 9999")
        case datetime.datetime():
            instant = value if value.utcoffset() is None else value.astimezone(datetime.UTC)
            text = instant.isoformat(timespec="microseconds").removesuffix("+00:00")
            return f"{text}{getattr(value, 'nanosecond', 0):03}Z"
        case datetime.date():
            return value.isoformat()
        case datetime.time():
            return value.isoformat(timespec="microseconds")
        case datetime.timedelta():
            return value / _ONE_SECOND
        case decimal.Decimal():
            return int(value) if value == value.to_integral_value() else float(value)
        case uuid.UUID():
            return str(value)
    return value


def _format_datetime64(value: np.datetime64) -> str:
    is_date = np.datetime_data(value.dtype)[0] in _DATE_UNITS
    text = str(np.datetime_as_string(value, unit="D" if is_date else "ns"))
    if not _YEAR_PATTERN.match(text):
        raise ValueError(f"time is {text}, expected a year from 1 to 9999")
    return text if is_date else f"{text}Z"


def decode_attributes(message: api.Row | api.Hit) -> Attributes:
    """Decode the attributes of one row."""
    return _decode_object(message.attributes, message.exact_integers if message.HasField("exact_integers") else None)


def _decode_object(message: Struct, exact_integers: Struct | None) -> Attributes:
    fields, exact_parts = message.fields, {} if exact_integers is None else exact_integers.fields
    return {
        name: value
        for name in sorted(fields)
        if (value := _decode_value(fields[name], exact_parts.get(name))) is not None
    }


def _decode_value(message: Value, exact_part: Value | None) -> AttributeValue | None:
    match message.WhichOneof("kind"):
        case "string_value":
            return message.string_value
        case "bool_value":
            return message.bool_value
        case "number_value":
            return int(exact_part.string_value) if exact_part and exact_part.string_value else message.number_value
        case "struct_value":
            return _decode_object(message.struct_value, exact_part.struct_value if exact_part else None)
        case "list_value":
            exact_parts = iter(exact_part.list_value.values if exact_part else ())
            # Iterating over a slice saves the IndexError that ends a repeated field.
            return [_decode_value(element, next(exact_parts, None)) for element in message.list_value.values[:]]
        case _:
            return None
