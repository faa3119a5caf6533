"""VectorDBBench's own Qdrant client, with the collection settings and nodes of a cluster."""

import os
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager

from qdrant_client import QdrantClient, models
from vectordb_bench.backend.clients.qdrant_cloud.config import QdrantIndexConfig
from vectordb_bench.backend.clients.qdrant_cloud.qdrant_cloud import QdrantCloud

COLLECTION = "vectordbbench"
# Accept only uncompressed responses. Otherwise Qdrant compresses each one, which costs it about half of its CPU.
GRPC_OPTIONS = {"grpc.compression_enabled_algorithms_bitset": 1}


class QdrantDatabase(QdrantCloud):
    name = "Qdrant"

    def __init__(
        self, urls: Sequence[str], dimension: int, hnsw_ef: int, oversampling: float, settings: Mapping[str, object]
    ) -> None:
        """Replace the collection with an empty one. settings holds members of Qdrant's request to create it."""
        self._urls = urls
        client = QdrantClient(urls[0], timeout=60)
        client.delete_collection(COLLECTION)
        request = models.CreateCollection(vectors={"size": dimension, "distance": "Cosine"}, **settings)
        client.http.collections_api.create_collection(COLLECTION, create_collection=request)
        search_config = QdrantIndexConfig(hnsw_ef=hnsw_ef, use_rescore=True, oversampling=oversampling)
        super().__init__(dimension, {"url": urls[0]}, search_config, COLLECTION)

    @contextmanager
    def init(self) -> Iterator[None]:
        """Spread the processes over the nodes, since a node answers every search from its own replicas."""
        url = self._urls[os.getpid() % len(self._urls)]
        self.db_config = {"url": url, "prefer_grpc": True, "timeout": 60, "grpc_options": dict(GRPC_OPTIONS)}
        with super().init():
            yield
