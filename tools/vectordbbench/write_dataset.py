"""Converts two .npy files into a custom data set of VectorDBBench, with exact cosine neighbors."""

import argparse
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet
from numpy.typing import NDArray

QUERY_COUNT = 1000
NEIGHBOR_COUNT = 100


def read_unit_vectors(path: Path) -> NDArray[np.float32]:
    vectors: NDArray[np.float32] = np.load(path).astype(np.float32)
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    return vectors


def write_lists(path: Path, column: str, rows: NDArray[np.generic]) -> None:
    lists = pyarrow.ListArray.from_arrays(np.arange(0, rows.size + 1, rows.shape[1]), rows.ravel())
    table = pyarrow.table({"id": np.arange(len(rows)), column: lists})
    pyarrow.parquet.write_table(table, path, row_group_size=10_000, use_dictionary=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", type=Path)
    parser.add_argument("queries", type=Path, help=f"the first {QUERY_COUNT} are used")
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    rows, queries = read_unit_vectors(arguments.rows), read_unit_vectors(arguments.queries)[:QUERY_COUNT]
    neighbors = np.array([np.argsort(-scores)[:NEIGHBOR_COUNT].tolist() for scores in queries @ rows.T])
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    write_lists(arguments.output_directory / "train.parquet", "emb", rows)
    write_lists(arguments.output_directory / "test.parquet", "emb", queries)
    write_lists(arguments.output_directory / "neighbors.parquet", "neighbors_id", neighbors)


if __name__ == "__main__":
    main()
