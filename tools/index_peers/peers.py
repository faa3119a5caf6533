"""The libraries that veclog is compared with, in their fastest known configurations."""

import ctypes
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Protocol

import faiss
import numpy as np
import numpy.typing as npt
import scann
from scann.scann_ops.py.scann_builder import ReorderType

Vectors = npt.NDArray[np.float32]
RowIndexes = npt.NDArray[np.int64]

TOP_K = 10
TRAINING_ROW_COUNT = 250_000


class Peer(Protocol):
    """An index whose effort is a probe count or beam width, and whose depth is a number of rescored rows."""

    depths: Sequence[int]

    def search_batch(self, queries: Vectors, effort: int, depth: int) -> RowIndexes:
        """Searches on all threads, for tuning."""

    def prepare_pass(self, queries: Vectors, effort: int, depth: int) -> Callable[[], object]:
        """Returns a function that searches for one query at a time."""


class ScannPeer:
    """ScaNN with principal components, SOAR and bfloat16 rescoring."""

    depths: Sequence[int] = (20, 30, 45, 70, 100, 160)

    def __init__(self, rows: Vectors, thread_count: int, component_count: int, block_size: int) -> None:
        enable_scann_kernels()
        self._searcher = (
            scann.scann_ops_pybind.builder(rows, TOP_K, "dot_product")
            .set_n_training_threads(thread_count)
            .tree(
                2000,
                50,
                training_sample_size=TRAINING_ROW_COUNT,
                spherical=True,
                quantize_centroids=True,
                soar_lambda=1.5,
                overretrieve_factor=2.0,
                min_partition_size=10,
            )
            .pca(component_count, None)
            .score_ah(block_size, anisotropic_quantization_threshold=0.2)
            .reorder(100, quantize=ReorderType.BFLOAT16)
            .build()
        )
        self._searcher.set_num_threads(thread_count)

    def search_batch(self, queries: Vectors, effort: int, depth: int) -> RowIndexes:
        return np.asarray(self._searcher.search_batched_parallel(queries, TOP_K, depth, effort)[0], np.int64)

    def prepare_pass(self, queries: Vectors, effort: int, depth: int) -> Callable[[], object]:
        search, inputs = self._searcher.searcher.search, list(queries)
        return lambda: [search(query, TOP_K, depth, effort) for query in inputs]


def enable_scann_kernels() -> None:
    """ScaNN's wheel fails to detect AVX2 on some virtual machines, and would then run its SSE4 kernels."""
    cpu_flags = Path("/proc/cpuinfo").read_text().split()
    library = ctypes.CDLL(str(next(Path(scann.__file__).parent.rglob("scann_pybind*.so"))))
    for name, cpu_flag in [("avx2", "avx2"), ("avx512", "avx512dq"), ("avx512_vnni", "avx512_vnni")]:
        variable = f"should_use_{name}"
        symbol = f"_ZN14research_scann14flags_internal{len(variable)}{variable}E"
        ctypes.c_bool.in_dll(library, symbol).value = cpu_flag in cpu_flags


class FaissPeer:
    """A Faiss HNSW index, or a FastScan index with an HNSW coarse quantizer and rescoring."""

    def __init__(self, rows: Vectors, thread_count: int, factory: str) -> None:
        self._thread_count = thread_count
        faiss.omp_set_num_threads(thread_count)
        self._index = faiss.index_factory(rows.shape[1], factory)
        self._lists = faiss.try_extract_index_ivf(self._index)
        self.depths: Sequence[int] = (TOP_K,) if self._lists is None else (30, 40, 60, 100, 160)
        if self._lists is None:
            self._index.hnsw.efConstruction = 100
        self._index.train(rows[np.random.default_rng(1).permutation(len(rows))[:TRAINING_ROW_COUNT]])
        self._index.add(rows)
        if self._lists is not None:
            self._graph = faiss.IndexHNSWFlat(self._lists.d, 32)
            self._graph.add(self._lists.quantizer.reconstruct_n(0, self._lists.nlist))
            self._lists.own_fields, self._lists.quantizer = False, self._graph

    def _configure(self, effort: int, depth: int, thread_count: int) -> None:
        faiss.omp_set_num_threads(thread_count)
        if self._lists is None:
            self._index.hnsw.efSearch = effort
        else:
            self._lists.nprobe, self._graph.hnsw.efSearch, self._index.k_factor = effort, effort, depth / TOP_K

    def search_batch(self, queries: Vectors, effort: int, depth: int) -> RowIndexes:
        self._configure(effort, depth, self._thread_count)
        return np.asarray(self._index.search(queries, TOP_K)[1], np.int64)

    def prepare_pass(self, queries: Vectors, effort: int, depth: int) -> Callable[[], object]:
        self._configure(effort, depth, 1)
        self._outputs = np.empty(TOP_K, np.float32), np.empty(TOP_K, np.int64)
        distances, indexes = map(faiss.swig_ptr, self._outputs)
        search, pointers = self._index.search_c, [faiss.swig_ptr(query) for query in queries]
        return lambda: [search(1, pointer, TOP_K, distances, indexes) for pointer in pointers]


PEERS: dict[str, Callable[[Vectors, int], Peer]] = {
    "scann-128": lambda rows, thread_count: ScannPeer(rows, thread_count, 128, 1),
    "scann-192": lambda rows, thread_count: ScannPeer(rows, thread_count, 192, 2),
    "scann-256": lambda rows, thread_count: ScannPeer(rows, thread_count, 256, 2),
    "fastscan-128": lambda rows, thread_count: FaissPeer(rows, thread_count, "PCAR128,IVF4096,PQ128x4fs,RFlat"),
    "fastscan-192": lambda rows, thread_count: FaissPeer(rows, thread_count, "PCAR192,IVF4096,PQ192x4fs,RFlat"),
    "hnsw": lambda rows, thread_count: FaissPeer(rows, thread_count, "HNSW32"),
}
