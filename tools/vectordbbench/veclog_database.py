"""The veclog client of VectorDBBench. The method names are those of its VectorDB interface."""

import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress

import veclog
from vectordb_bench.backend.clients.api import VectorDB

COLLECTION = "vectordbbench"
POLL_INTERVAL_SECONDS = 0.25
# A training can follow shortly after the previous one, so the index must stay ready for this long.
READY_SECONDS = 5


class VeclogDatabase(VectorDB):
    """VectorDBBench copies an instance into each of its processes, and calls init there to connect."""

    name = "veclog"

    def __init__(self, addresses: Sequence[str], dimension: int, target_recall: float) -> None:
        """Replace the collection with an empty one that has the cosine metric and an index."""
        self._addresses = addresses
        with veclog.Client(addresses) as client:
            with suppress(veclog.NotFoundError):
                client.drop_collection(COLLECTION, purge=True)
            client.create_collection(COLLECTION, dimension=dimension, metric="cosine")
            client.create_index(COLLECTION, target_recall=target_recall)

    @contextmanager
    def init(self) -> Iterator[None]:
        with veclog.Client(self._addresses) as self._client:
            try:
                yield
            finally:
                del self._client  # An instance with a client cannot be pickled.

    def insert_embeddings(
        self, embeddings: list[list[float]], metadata: list[int], **_: object
    ) -> tuple[int, Exception | None]:
        try:
            self._client.insert(COLLECTION, map(str, metadata), embeddings)
        except veclog.VeclogError as error:
            return 0, error
        return len(metadata), None

    def search_embedding(self, query: list[float], k: int = 100, **_: object) -> list[int]:
        return [int(key) for key in self._client.search(COLLECTION, query, top_k=k).keys]

    def optimize(self, data_size: int | None = None) -> None:
        """Wait until no training is in progress. A collection that is too small for one is searched exactly."""
        ready_at = time.monotonic()
        while time.monotonic() - ready_at < READY_SECONDS:
            time.sleep(POLL_INTERVAL_SECONDS)
            if self._client.describe_index(COLLECTION).state == "building":
                ready_at = time.monotonic()
