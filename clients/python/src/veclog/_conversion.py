"""Conversion between Python values and protobuf messages."""

import numbers
import operator
import reprlib
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC
from typing import Literal, SupportsIndex, TypeVar, cast

import numpy as np
from google.protobuf.any_pb2 import Any
from numpy.typing import ArrayLike, NDArray

from . import veclog_pb2 as api
from ._attributes import encode_attributes
from ._errors import InvalidArgumentError
from ._types import (
    Collection,
    Index,
    IndexState,
    Metric,
    RecallMeasurement,
    Snapshot,
    SnapshotKind,
    TextIndex,
    TextLanguage,
    VectorType,
    WriteMode,
    WriteState,
)
from ._vectors import WIRE_FLOAT

RowRequest = TypeVar("RowRequest", api.InsertRequest, api.UpdateRequest)


def convert_strings(name: str, values: Iterable[str]) -> list[str]:
    """Return values as a list. A lone string is rejected, because it would be split into characters."""
    if isinstance(values, str | bytes):
        raise InvalidArgumentError(f"{name} is {reprlib.repr(values)}, expected a list of strings")
    # Iterating over a pandas DataFrame yields its column names.
    if getattr(values, "ndim", 1) != 1:
        raise InvalidArgumentError(f"{name} has shape {np.shape(cast(ArrayLike, values))}, expected one column")
    strings = list(values)
    for index, value in enumerate(strings):
        if not isinstance(value, str) or not (value.isascii() or _is_encodable(value)):
            raise InvalidArgumentError(f"{name}[{index}] is {reprlib.repr(value)}, expected a valid Unicode string")
    return strings


def convert_ordered_keys(keys: Iterable[str], other_name: str | None) -> list[str]:
    """Return the keys that belong to the elements of the argument other_name, if there is one."""
    if other_name and isinstance(keys, set | frozenset):
        raise InvalidArgumentError(f"keys is a set, which has no order; expected a list in the order of {other_name}")
    return convert_strings("keys", keys)


def convert_versions(versions: Iterable[SupportsIndex | None] | None, key_count: int) -> list[int | None]:
    """Return no element or one for each key. A float is rejected, because it may have lost digits."""
    if versions is None:
        return []
    if not isinstance(versions, Iterable) or isinstance(versions, str | bytes | set | frozenset | Mapping):
        raise InvalidArgumentError(f"versions is {reprlib.repr(versions)}, expected a list in the order of keys")
    converted: list[int | None] = []
    for index, value in enumerate(versions):
        is_integer = isinstance(value, numbers.Integral) and not isinstance(value, bool)
        if value is not None and not (is_integer and 0 < operator.index(value) < 2**64):
            raise InvalidArgumentError(
                f"versions[{index}] is {reprlib.repr(value)}, expected an integer from 1 to 2**64 - 1"
            )
        converted.append(None if value is None else operator.index(value))
    if len(converted) != key_count:
        raise InvalidArgumentError(f"versions has {len(converted)} elements, expected one for each of {key_count} keys")
    return converted


def set_versions(request: RowRequest, versions: Sequence[int | None]) -> RowRequest:
    """Set the versions of the rows of request, and return it. versions is empty or has one element for each row."""
    for index, version in enumerate(versions):
        if version is not None:
            request.rows[index].version = version
    return request


def _is_encodable(text: str) -> bool:
    # os.listdir represents undecodable bytes as lone surrogates, which UTF-8 cannot encode.
    return text.encode(errors="ignore").decode() == text


def _check_unmasked(name: str, values: object, *leading_indexes: int) -> None:
    if isinstance(values, np.ma.MaskedArray) and np.any(values.mask):
        indexes = [*leading_indexes, *np.argwhere(values.mask)[0].tolist()]
        raise InvalidArgumentError(f"{name}{indexes} is masked, expected a number")


def convert_array(name: str, values: ArrayLike, axis_count: int) -> NDArray[np.generic]:
    """Return values as an array of real numbers, without copying one that already is."""
    _check_unmasked(name, values)
    if isinstance(values, list | tuple) and axis_count == 2:
        for index, row in enumerate(values):
            _check_unmasked(name, row, index)
    try:
        array = np.asarray(values)
        if array.dtype == object:
            # A pandas column of vectors is an array of arrays.
            array = np.array(array.tolist())
    except ValueError as error:
        raise InvalidArgumentError(f"{name} is not a rectangular array: {error}") from None
    except (TypeError, RuntimeError) as error:
        # PyTorch raises these for a tensor that is bfloat16, is on a GPU or requires a gradient.
        raise InvalidArgumentError(f"{name} cannot be converted to a NumPy array: {error}") from None
    if axis_count == 2 and array.shape[:1] == (0,):
        return np.empty((0, 0), WIRE_FLOAT)
    # The types of ml_dtypes, such as bfloat16, have no kind of their own, but declare a safe cast.
    is_real = array.dtype.kind in "fiu" or (array.dtype.kind == "V" and np.can_cast(array.dtype, WIRE_FLOAT))
    if not is_real or array.ndim != axis_count or array.size == 0:
        expected_shape = "(dimension,)" if axis_count == 1 else "(row_count, dimension)"
        raise InvalidArgumentError(
            f"{name} has dtype {array.dtype} and shape {array.shape}, expected numbers with shape {expected_shape}"
        )
    return array


def encode_query_vector(vector: ArrayLike) -> bytes:
    """Return the encoding of a SearchRequest that has only a vector."""
    components = convert_array("vector", vector, axis_count=1).astype(WIRE_FLOAT).tobytes()
    # Packed floats are encoded like bytes, and Any.value has the same field number as SearchRequest.vector.
    return Any(value=components).SerializeToString()


def build_insert_request(
    keys: Sequence[str], attributes: Sequence[Mapping[str, object] | None], must_exist: bool = False
) -> api.InsertRequest:
    """Encode rows without their vectors. attributes is empty or has one element for each key."""
    request = api.InsertRequest(must_exist=must_exist)
    add_row = request.rows.add
    rows = [add_row(key=key) for key in keys]
    for index, values in enumerate(attributes):
        encode_attributes(rows[index], values, index)
    return request


def build_update_request(
    keys: Sequence[str], values: Sequence[Mapping[str, object] | None], removed_names: Sequence[str]
) -> api.UpdateRequest:
    """Encode one row for each of keys and values."""
    request = api.UpdateRequest()
    for index, (key, row_values) in enumerate(zip(keys, values, strict=True)):
        row = request.rows.add(key=key, remove=removed_names)
        encode_attributes(row, row_values, index)
        if isinstance(row_values, Mapping) and len(row_values) > len(row.set.fields):
            # The encoder omits missing values, which an update must remove.
            row.remove.extend(sorted(row_values.keys() - row.set.fields.keys()))
    return request


def decode_write_state(message: api.WriteState) -> WriteState:
    """Decode a write state. A gateway of an earlier release sends none."""
    mode = cast(WriteMode, message.mode or "writable")
    return WriteState(mode, message.epoch, message.peer, message.peer_id, message.is_pending)


def decode_collection(message: api.Collection) -> Collection:
    """Decode a schema."""
    return Collection(
        name=message.name,
        dimension=message.dimension,
        metric=cast(Metric, message.metric),
        shard_count=message.shard_count,
        seal_interval_seconds=message.seal_interval.ToTimedelta().total_seconds(),
        id=message.id,
        vector_type=cast(VectorType, message.vector_type or "float32"),
        attribute_types=dict(sorted(message.attribute_types.items())),
        tombstone_retention_seconds=message.tombstone_retention.ToTimedelta().total_seconds(),
        write_state=decode_write_state(message.write_state),
    )


def decode_snapshot(message: api.Snapshot) -> Snapshot:
    """Decode the description of a snapshot."""
    return Snapshot(
        collection=message.collection,
        name=message.name,
        kind=cast(SnapshotKind, message.kind),
        create_time=message.create_time.ToDatetime(UTC),
        expire_time=message.expire_time.ToDatetime(UTC) if message.HasField("expire_time") else None,
        size_bytes=message.size_bytes,
        collection_id=message.collection_id,
    )


def decode_index(message: api.Index) -> Index:
    """Decode the state of an index."""
    return Index(
        state=cast(IndexState, message.state),
        target_recall=message.target_recall,
        measured_recall=message.measured_recall,
        progress=message.progress,
        list_count=message.list_count,
        training_row_count=message.training_row_count,
        error=message.error,
        recall_by_kind={
            kind: RecallMeasurement(value.recall, value.target_recall, value.sample_count, value.is_below_target)
            for kind, value in message.recall_by_kind.items()
        },
    )


def decode_text_index(message: api.TextIndex) -> TextIndex:
    """Decode the state of a text index."""
    return TextIndex(
        state=cast(Literal["building", "ready"], message.state),
        attributes=tuple(message.attributes),
        language=cast(TextLanguage, message.language),
        progress=message.progress,
        error=message.error,
    )
