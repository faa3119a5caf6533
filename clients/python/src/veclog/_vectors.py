"""Conversion between arrays and the vector bytes of requests and responses."""

import typing
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from . import veclog_pb2 as api
from ._token import append_varint
from ._types import VectorType

# The gRPC metadata that permits Row.float16_vector and Row.bfloat16_vector in a response.
ACCEPT_16_BIT_VECTORS = ("veclog-accept-16-bit-vectors", "true")
WIRE_FLOAT = np.dtype("<f4")

_LENGTH_DELIMITED_WIRE_TYPE = 2
_INFINITY_BITS = {"float16": 0x7C00, "bfloat16": 0x7F80}
_MAX_INT8_CODE = 127
_INT8_SCALE_BITS = 16


def encode_packed_vectors(vectors: NDArray[np.generic], vector_type: VectorType) -> list[bytes | memoryview]:
    """Return the encoding of InsertRequest.packed_vectors in parts. The protobuf library would copy it three times."""
    if vector_type == "int8":
        stored: NDArray[np.generic] | None = _encode_int8(vectors)
    else:
        stored = None if vector_type == "float32" else _round_to_16_bits(vectors, vector_type)
    if stored is None:
        header, content = bytearray(), np.ascontiguousarray(vectors, WIRE_FLOAT).data
    else:
        header = bytearray(api.InsertRequest(packed_vector_type=vector_type).SerializeToString())
        content = np.ascontiguousarray(stored, stored.dtype.newbyteorder("<")).data
    header.append(api.InsertRequest.PACKED_VECTORS_FIELD_NUMBER << 3 | _LENGTH_DELIMITED_WIRE_TYPE)
    append_varint(header, content.nbytes)
    return [bytes(header), content]


def _encode_int8(vectors: NDArray[np.generic]) -> NDArray[np.int8] | None:
    """Return each row's scale and codes, as a gateway rounds them. Return None if a row is not finite or is zero."""
    with np.errstate(over="ignore", under="ignore"):
        values = vectors.astype(np.float32, copy=False)
        quotients = np.abs(values).max(axis=1, keepdims=True).astype(np.float64) / _MAX_INT8_CODE
        if not (np.isfinite(quotients).all() and quotients.min() >= np.finfo(np.float32).smallest_normal):
            return None
        mantissas, exponents = np.frexp(quotients)
        scales = np.ldexp(np.floor(mantissas * 2**_INT8_SCALE_BITS), exponents - _INT8_SCALE_BITS).astype(WIRE_FLOAT)
        return np.hstack([scales.view(np.int8), np.rint(values / scales).astype(np.int8)])


def _round_to_16_bits(vectors: NDArray[np.generic], vector_type: VectorType) -> NDArray[np.uint16] | None:
    """Round as a gateway does. Return None if a row is not finite or is zero, so that an error can name its value."""
    if vectors.dtype.name == vector_type and vectors.dtype.isnative:
        bits = vectors.view(np.uint16)
    elif vector_type == "float16":
        with np.errstate(over="ignore", under="ignore"):
            bits = vectors.astype(np.float32, copy=False).astype(np.float16).view(np.uint16)
    else:
        values = vectors.astype(np.float32, copy=False)
        if np.isnan(values).any():
            return None
        wide = values.view(np.uint32)
        bits = ((wide + (wide >> 16 & 1) + 0x7FFF) >> 16).astype(np.uint16)
    max_magnitudes = (bits & 0x7FFF).max(axis=1)
    return bits if max_magnitudes.min() > 0 and max_magnitudes.max() < _INFINITY_BITS[vector_type] else None


def decode_stored_vectors(stored: bytes, row_count: int, vector_type: str) -> NDArray[np.float32]:
    """Return row_count vectors, which is above 0, from the encoding of InsertRequest.packed_vectors."""
    if vector_type == "int8":
        codes, scale_size = np.frombuffer(stored, np.int8).reshape(row_count, -1), WIRE_FLOAT.itemsize
        scales: NDArray[np.float32] = codes[:, :scale_size].copy().view(WIRE_FLOAT)
        return np.multiply(codes[:, scale_size:], scales, dtype=np.float32)
    if vector_type == "bfloat16":
        return (np.frombuffer(stored, "<u2").astype(np.uint32) << 16).view(np.float32).reshape(row_count, -1)
    values = np.frombuffer(stored, "<f2" if vector_type == "float16" else WIRE_FLOAT)
    return values.astype(np.float32).reshape(row_count, -1)


def extract_vectors(rows: Sequence[api.Row] | Sequence[api.Hit]) -> NDArray[np.float32]:
    """Return the vectors as a matrix. It may clear the other fields of rows."""
    if rows and rows[0].float16_vector:
        return decode_stored_vectors(b"".join(row.float16_vector for row in rows), len(rows), "float16")
    if rows and rows[0].bfloat16_vector:
        return decode_stored_vectors(b"".join(row.bfloat16_vector for row in rows), len(rows), "bfloat16")
    dimension = len(rows[0].vector) if rows else 0
    other_names: list[typing.Any] = (
        [field.name for field in rows[0].DESCRIPTOR.fields if field.name != "vector"] if rows else []
    )
    packed = bytearray()
    for row in rows:
        # The encoding of a row with no other field ends with its raw components. Reading the
        # repeated field instead would create a Python float for each of them.
        for name in other_names:
            row.ClearField(name)
        row.DiscardUnknownFields()
        packed += row.SerializeToString()[-dimension * WIRE_FLOAT.itemsize :]
    return np.frombuffer(packed, WIRE_FLOAT).astype(np.float32, copy=False).reshape(len(rows), dimension)
