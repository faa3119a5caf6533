"""The positions that a Client has written or read."""

import threading
import time
from collections.abc import Set

from ._token import Token, decode_token, encode_token

_MAX_IDS_PER_NAME = 4
# Holds the collections that were last removed from a name. No collection can have it.
_DETACHED_NAME = ""
# Far longer than the second after which every read includes a write without its token.
_DETACHED_RETENTION_SECONDS = 60


class Session:
    """Holds the highest position seen in each shard.

    A name maps to several collection IDs after it is dropped and created again. Responses can arrive out of
    order, so the session keeps all of them until a read finds out which is current. A collection and its aliases
    share one token.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._tokens_by_name: dict[str, dict[int, Token]] = {}
        self._detach_times: dict[int, float] = {}

    def add_position(self, name: str, position: str) -> int | None:
        """Merge the token of a response and return its collection ID, unless it is empty."""
        if not position:
            return None
        token = decode_token(position)
        with self._lock:
            self._add_token(name, token)
        return token.collection_id

    def _add_token(self, name: str, token: Token) -> None:
        tokens = self._tokens_by_name.setdefault(name, {})
        if token.collection_id not in tokens:
            known = (others.get(token.collection_id) for others in self._tokens_by_name.values())
            tokens[token.collection_id] = next(filter(None, known), token)
        tokens[token.collection_id].merge_positions(token)
        if len(tokens) > _MAX_IDS_PER_NAME:
            self._detach_token(tokens.pop(next(iter(tokens))))

    def _detach_token(self, token: Token) -> None:
        detached, now = self._tokens_by_name.setdefault(_DETACHED_NAME, {}), time.monotonic()
        detached[token.collection_id], self._detach_times[token.collection_id] = token, now
        for collection_id, detach_time in list(self._detach_times.items()):
            if now - detach_time > _DETACHED_RETENTION_SECONDS:
                del detached[collection_id], self._detach_times[collection_id]

    def get_positions(self, name: str) -> dict[int, str]:
        """Return the token of each collection ID seen under name."""
        with self._lock:
            return {token.collection_id: encode_token(token) for token in self._tokens_by_name.get(name, {}).values()}

    def has_unsent_positions(self, name: str, collection_id: int | None, sent_ids: Set[int]) -> bool:
        """Return whether a read through name that sent the tokens of sent_ids lacked one held under another name.

        That shows only once its response has revealed the target of an alias, which is collection_id.
        """
        with self._lock:
            return collection_id not in sent_ids and any(
                collection_id in tokens for other_name, tokens in self._tokens_by_name.items() if other_name != name
            )

    def remove_collections(self, name: str, collection_ids: set[int]) -> None:
        """Detach collections from name. The former target of an alias can still be read under its own name."""
        with self._lock:
            for collection_id in collection_ids:
                if token := self._tokens_by_name.get(name, {}).pop(collection_id, None):
                    self._detach_token(token)
            if self._tokens_by_name.get(name) == {}:
                del self._tokens_by_name[name]
