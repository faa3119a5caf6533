"""Position tokens, as specified in docs/formats/token.md."""

import base64
import itertools
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field

import google_crc32c

_FORMAT_VERSION = 1
_HEADER = struct.Struct("<BQ")
_CHECKSUM = struct.Struct("<I")


@dataclass
class Token:
    """Log positions of one collection, by shard index."""

    collection_id: int
    positions: dict[int, int] = field(default_factory=dict)

    def merge_positions(self, other: "Token") -> None:
        """Keep the higher position of each shard."""
        for shard, position in other.positions.items():
            if position > self.positions.get(shard, 0):
                self.positions[shard] = position


def decode_token(text: str) -> Token:
    """Decode a token that a gateway returned."""
    data = base64.urlsafe_b64decode(text + "=" * (-len(text) % 4))
    version, collection_id = _HEADER.unpack_from(data)
    if version != _FORMAT_VERSION:
        raise ValueError(f"position token has format version {version}, expected {_FORMAT_VERSION}; upgrade veclog")
    token, shard, position = Token(collection_id), 0, 0
    numbers = _decode_varints(data[_HEADER.size : -_CHECKSUM.size])
    for gap in numbers:
        shard += gap
        for zigzag_delta in itertools.islice(numbers, next(numbers)):
            position += (zigzag_delta >> 1) ^ -(zigzag_delta & 1)
            token.positions[shard] = position
            shard += 1
    return token


def decode_collection_id(text: str) -> int:
    """Return the collection ID of a token without decoding its positions."""
    return int(_HEADER.unpack(base64.urlsafe_b64decode(text[: _HEADER.size * 4 // 3]))[1])


def encode_token(token: Token) -> str:
    """Encode a token exactly as a gateway would."""
    data = bytearray(_HEADER.pack(_FORMAT_VERSION, token.collection_id))
    next_shard, position = 0, 0
    # Shards are consecutive while the difference between a shard and its rank is constant.
    for _, ranked_shards in itertools.groupby(enumerate(sorted(token.positions)), lambda pair: pair[1] - pair[0]):
        run = [shard for _, shard in ranked_shards]
        append_varint(data, run[0] - next_shard)
        append_varint(data, len(run))
        for shard in run:
            delta, position = token.positions[shard] - position, token.positions[shard]
            append_varint(data, (delta << 1) ^ (delta >> 63))
        next_shard = run[-1] + 1
    data += _CHECKSUM.pack(google_crc32c.value(bytes(data)))
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def _decode_varints(data: bytes) -> Iterator[int]:
    number, shift = 0, 0
    for byte in data:
        number, shift = number | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            yield number
            number, shift = 0, 0


def append_varint(data: bytearray, number: int) -> None:
    """Append an unsigned protobuf varint."""
    while number >= 0x80:
        data.append(number & 0x7F | 0x80)
        number >>= 7
    data.append(number)
