"""Measures the hybrid searches of a running veclog or OpenSearch beside inserts. README.md has the commands."""

import argparse
import http.client
import itertools
import json
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

sys.path.insert(0, str(Path(__file__).parent.parent / "embeddings"))
from debian_inputs import load_sentences

TOP_K = 10
RECALL_QUERY_COUNT = 100
# build_embeddings.py holds this many of the shuffled sentences out.
HELD_OUT_COUNT = 10_000
LOAD_BATCH_SIZE, INSERTS_PER_SECOND = 500, 10

Vectors = NDArray[np.float32]


@dataclass(frozen=True)
class Query:
    text: str
    vector: list[float]


class Server:
    """An HTTP server, with one connection for each thread."""

    def __init__(self, address: str) -> None:
        self._address, self._local = address, threading.local()

    def send_request(self, method: str, path: str, *documents: object) -> Any:
        if not hasattr(self._local, "connection"):
            self._local.connection = http.client.HTTPConnection(self._address, timeout=600)
        body = "".join(json.dumps(document) + "\n" for document in documents)
        self._local.connection.request(method, path, body.encode(), {"Content-Type": "application/json"})
        response = self._local.connection.getresponse()
        result = json.load(response)
        if response.status != http.HTTPStatus.OK or result.get("errors"):
            raise RuntimeError(f"{method} {path} failed: {str(result)[:1000]}")
        return result


class Veclog(Server):
    """effort is target_recall."""

    def create_collection(self, dimension: int) -> None:
        settings = {"name": "peer", "dimension": dimension, "metric": "cosine", "shard_count": 1}
        self.send_request("POST", "/v1/collections", settings)
        self.send_request("POST", "/v1/collections/peer/text-index", {"attributes": ["title"]})

    def insert_rows(self, rows: list[tuple[str, str, list[float]]]) -> None:
        encoded = [{"key": key, "vector": vector, "attributes": {"title": title}} for key, title, vector in rows]
        self.send_request("POST", "/v1/collections/peer/insert", {"rows": encoded})

    def finish_load(self) -> None:
        self.send_request("POST", "/v1/collections/peer/flush", {})
        self.send_request("POST", "/v1/collections/peer/index", {})
        while '"ready"' not in json.dumps(self.send_request("GET", "/v1/collections/peer/index")):
            time.sleep(1)

    def _search(self, query: Query, effort: float, **options: object) -> list[str]:
        request = {"vector": query.vector, "target_recall": effort, **options}
        return [hit["key"] for hit in self.send_request("POST", "/v1/collections/peer/search", request)["hits"]]

    def find_neighbors(self, query: Query, count: int, effort: float) -> list[str]:
        return self._search(query, effort, top_k=count, omit_attributes=True)

    def search_hybrid(self, query: Query, candidate_count: int, effort: float) -> list[str]:
        return self._search(query, effort, top_k=TOP_K, text=query.text, candidate_count=candidate_count)


class OpenSearch(Server):
    """effort is ef_search divided by the number of candidates."""

    def create_collection(self, dimension: int) -> None:
        method = {"name": "hnsw", "engine": "lucene", "space_type": "innerproduct"}
        properties = {
            "title": {"type": "text", "analyzer": "stems", "index_options": "freqs"},
            "vector": {"type": "knn_vector", "dimension": dimension, "method": method},
        }
        stems = {"tokenizer": "standard", "filter": ["lowercase", "asciifolding", "snowball"]}
        settings = {"knn": True, "number_of_replicas": 0, "analysis": {"analyzer": {"stems": stems}}}
        mappings = {"properties": properties, "_source": {"excludes": ["vector"]}}
        self.send_request("PUT", "/peer", {"settings": settings, "mappings": mappings})

    def insert_rows(self, rows: list[tuple[str, str, list[float]]]) -> None:
        pairs = [({"index": {"_id": key}}, {"title": title, "vector": vector}) for key, title, vector in rows]
        self.send_request("POST", "/peer/_bulk", *itertools.chain(*pairs))

    def finish_load(self) -> None:
        self.send_request("POST", "/peer/_forcemerge?max_num_segments=1")
        self.send_request("POST", "/peer/_refresh")

    @staticmethod
    def _build_vector_query(query: Query, count: int, effort: float) -> object:
        parameters = {"ef_search": int(count * effort)}
        return {"knn": {"vector": {"vector": query.vector, "k": count, "method_parameters": parameters}}}

    def find_neighbors(self, query: Query, count: int, effort: float) -> list[str]:
        request = {"query": self._build_vector_query(query, count, effort), "size": count, "_source": False}
        return [hit["_id"] for hit in self.send_request("POST", "/peer/_search", request)["hits"]["hits"]]

    def search_hybrid(self, query: Query, candidate_count: int, effort: float) -> list[str]:
        """Computes both rankings to their end, and fetches TOP_K rows. That is a fusion without its cost."""
        page = {"from": candidate_count - TOP_K // 2, "size": TOP_K // 2, "track_total_hits": False}
        vector_search = {"query": self._build_vector_query(query, candidate_count, effort), **page}
        text_search = {"query": {"match": {"title": query.text}}, **page}
        responses = self.send_request("POST", "/peer/_msearch", {}, vector_search, {}, text_search)["responses"]
        return [hit["_id"] for response in responses for hit in response["hits"]["hits"]]


def read_cpu_seconds(process_id: int) -> float:
    """Returns the CPU time of a process and of its running descendants."""
    directory = Path("/proc", str(process_id))
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    children = [int(child) for path in directory.glob("task/*/children") for child in path.read_text().split()]
    return seconds + sum(map(read_cpu_seconds, children))


class Comparison:
    """The rows and queries of one engine. The first row_count rows have been inserted."""

    def __init__(self, engine: Veclog | OpenSearch, directory: Path) -> None:
        sentences = load_sentences(directory / "packages")
        random.Random(1).shuffle(sentences)
        self.engine, self.titles, self.row_count = engine, sentences[HELD_OUT_COUNT:], 0
        self.vectors: Vectors = np.load(directory / "text.npy", mmap_mode="r")
        texts = (directory / "text-text-queries.txt").read_text().splitlines()
        vectors = self._convert_vectors(np.load(directory / "text-text-queries.npy"))
        self.queries = [Query(text, vector) for text, vector in zip(texts, vectors, strict=True)]

    @staticmethod
    def _convert_vectors(vectors: Vectors) -> Any:
        return vectors.astype(np.float64).round(6).tolist()

    def insert_rows(self, count: int) -> None:
        start, end = self.row_count, self.row_count + count
        keys, vectors = map(str, range(start, end)), self._convert_vectors(self.vectors[start:end])
        self.engine.insert_rows(list(zip(keys, self.titles[start:end], vectors, strict=True)))
        self.row_count = end

    def measure_recall(self, candidate_count: int, effort: float) -> float:
        """Returns the share of the exact vector ranking that the engine's has."""
        queries, found_count = self.queries[:RECALL_QUERY_COUNT], 0
        products = np.array([query.vector for query in queries], np.float32) @ self.vectors[: self.row_count].T
        neighbors = np.argpartition(-products, candidate_count)[:, :candidate_count]
        for query, expected in zip(queries, neighbors, strict=True):
            keys = self.engine.find_neighbors(query, candidate_count, effort)
            found_count += len(set(map(int, keys)) & set(expected.tolist()))
        return found_count / (candidate_count * len(queries))

    def run_searches(self, candidate_count: int, effort: float, seconds: int, rows_per_second: int) -> int:
        """Returns the number of searches of four callers, which end with the inserts."""
        is_finished, start_time = threading.Event(), time.monotonic()

        def run_caller() -> int:
            search_count = 0
            while not is_finished.is_set():
                if not self.engine.search_hybrid(random.choice(self.queries), candidate_count, effort):
                    raise RuntimeError("a hybrid search has no hits")
                search_count += 1
            return search_count

        with ThreadPoolExecutor() as executor:
            callers = [executor.submit(run_caller) for _ in range(4)]
            try:
                for index in range(1, seconds * INSERTS_PER_SECOND + 1):
                    if rows_per_second > 0:
                        self.insert_rows(rows_per_second // INSERTS_PER_SECOND)
                    time.sleep(max(start_time + index / INSERTS_PER_SECOND - time.monotonic(), 0))
            finally:
                is_finished.set()
            return sum(caller.result() for caller in callers)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("engine", choices=("veclog", "opensearch"))
    parser.add_argument("--address", required=True, help="host and port of the HTTP API")
    parser.add_argument("--process-id", type=int, required=True, help="the server, or the parent of its processes")
    parser.add_argument("--embeddings-directory", type=Path, default=Path(".cache/embeddings"))
    parser.add_argument("--rows", type=int, default=160_000, help="rows to load; veclog indexes from 150,000")
    parser.add_argument("--seconds", type=int, default=10, help="duration of a trial")
    arguments = parser.parse_args()

    engine = (Veclog if arguments.engine == "veclog" else OpenSearch)(arguments.address)
    comparison = Comparison(engine, arguments.embeddings_directory)
    engine.create_collection(comparison.vectors.shape[1])
    while comparison.row_count < arguments.rows:
        comparison.insert_rows(LOAD_BATCH_SIZE)
    engine.finish_load()
    print(json.dumps({"engine": arguments.engine, "rows": comparison.row_count}), flush=True)
    for line in sys.stdin:
        trial = json.loads(line)
        candidate_count, effort = trial["candidates"], trial["effort"]
        start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(arguments.process_id)
        search_count = comparison.run_searches(candidate_count, effort, arguments.seconds, trial["rows_per_s"])
        cpu_seconds = read_cpu_seconds(arguments.process_id) - start_cpu_seconds
        result = {
            "searches": search_count,
            "seconds": round(time.monotonic() - start_time, 1),
            "searches_per_cpu_s": round(search_count / cpu_seconds),
            "recall": round(comparison.measure_recall(candidate_count, effort), 3),
        }
        print(json.dumps({"engine": arguments.engine, "rows": comparison.row_count, **trial, **result}), flush=True)


if __name__ == "__main__":
    main()
