"""`veclog import` and `veclog export` with the files of pandas, Polars, PyArrow and NumPy."""

import json
from collections.abc import Callable
from datetime import UTC, date, datetime
from pathlib import Path
from typing import Any

import numpy as np
import pandas
import polars
import pyarrow
import pyarrow.parquet
import pytest
from conftest import Cluster

import veclog

KEYS = ["a", "写真/with-a-name-longer-than-twelve-bytes"]
VECTORS = np.array([[0.5, -2], [2**-20, 4]], np.float32)
COLUMNS = {
    "licence": ["editorial", None],
    "width": [4000, None],
    "safe": [True, False],
    "tags": [["x", "y"], []],
    "taken": [datetime(2024, 5, 6, 7, 8, 9, tzinfo=UTC), None],
    "day": [date(2024, 5, 6), None],
    "unused": [None, None],
}
ATTRIBUTES: list[veclog.Attributes] = [
    {
        "licence": "editorial",
        "width": 4000,
        "safe": True,
        "tags": ["x", "y"],
        "taken": "2024-05-06T07:08:09Z",
        "day": "2024-05-06",
    },
    {"safe": False, "tags": []},
]
PANDAS_FRAME = pandas.DataFrame({"key": KEYS, "vector": list(VECTORS), **COLUMNS}, index=[9, 4]).astype(
    {"licence": "category"}
)
POLARS_FRAME = polars.DataFrame({"key": KEYS, "vector": VECTORS, **COLUMNS}).cast({"licence": polars.Categorical})
NESTED_TABLE = pyarrow.table(
    {
        "key": KEYS,
        "vector": pyarrow.FixedShapeTensorArray.from_numpy_ndarray(VECTORS.astype(np.float16)),
        "attributes": ATTRIBUTES,
    }
)
RECORDS = [
    {"key": key, "vector": vector, **values}
    for key, vector, values in zip(KEYS, VECTORS.tolist(), ATTRIBUTES, strict=True)
]
WRITERS: dict[str, Callable[[Path], object]] = {
    "pandas.parquet": lambda path: PANDAS_FRAME.to_parquet(path, index=True),
    "pandas-key-index.parquet": PANDAS_FRAME.assign(vector=VECTORS.tolist()).set_index("key").to_parquet,
    "pandas.feather": PANDAS_FRAME.to_feather,
    "pandas.jsonl": lambda path: pandas.DataFrame(RECORDS).to_json(
        path, orient="records", lines=True, double_precision=15
    ),
    "polars.parquet": POLARS_FRAME.write_parquet,
    "polars-list.parquet": polars.DataFrame(RECORDS).write_parquet,
    "polars.arrow": POLARS_FRAME.write_ipc,
    "polars-stream.arrow": lambda path: POLARS_FRAME.write_ipc_stream(path, compression="zstd"),
    "polars.ndjson": polars.DataFrame(RECORDS).write_ndjson,
    "pyarrow-nested.parquet": lambda path: pyarrow.parquet.write_table(NESTED_TABLE, path, row_group_size=1),
}
READERS: dict[str, Callable[[Path], list[dict[str, Any]]]] = {
    "pandas.parquet": lambda path: pandas.read_parquet(path).to_dict("records"),
    "pandas.arrow": lambda path: pandas.read_feather(path).to_dict("records"),
    "polars.parquet": lambda path: polars.read_parquet(path).to_dicts(),
    "polars.arrow": lambda path: polars.read_ipc(path).to_dicts(),
}


@pytest.mark.parametrize("name", WRITERS)
def test_import_table(cluster: Cluster, client: veclog.Client, collection: str, tmp_path: Path, name: str) -> None:
    WRITERS[name](tmp_path / name)
    result = cluster.run_command("import", collection, tmp_path / name)
    assert result.returncode == 0, result.stderr
    rows = client.get(collection, KEYS, consistency="strong")
    assert (rows.keys, rows.attributes) == (KEYS, ATTRIBUTES)
    np.testing.assert_array_equal(rows.vectors, VECTORS)


@pytest.mark.parametrize("name", READERS)
def test_export_table(cluster: Cluster, client: veclog.Client, collection: str, tmp_path: Path, name: str) -> None:
    client.insert(collection, KEYS, VECTORS, ATTRIBUTES)
    result = cluster.run_command("export", collection, tmp_path / name)
    assert result.returncode == 0, result.stderr
    rows = sorted(
        (row["key"], list(row["vector"]), json.loads(row["attributes"])) for row in READERS[name](tmp_path / name)
    )
    assert rows == list(zip(KEYS, VECTORS.tolist(), ATTRIBUTES, strict=True))


@pytest.mark.parametrize("dtype", ["<f2", "<f4", ">f4", "<f8", "i1", "<i8"])
def test_import_numpy_types(
    cluster: Cluster, client: veclog.Client, collection: str, tmp_path: Path, dtype: str
) -> None:
    np.save(tmp_path / "vectors.npy", VECTORS.astype(dtype))
    np.savetxt(tmp_path / "keys.txt", KEYS, fmt="%s", encoding="utf-8")
    result = cluster.run_command("import", collection, tmp_path / "vectors.npy", "--keys-file", tmp_path / "keys.txt")
    assert result.returncode == 0, result.stderr
    np.testing.assert_array_equal(client.get(collection, KEYS, consistency="strong").vectors, VECTORS.astype(dtype))


def test_import_files_of_several_batches(cluster: Cluster, client: veclog.Client, tmp_path: Path) -> None:
    vectors = np.random.default_rng(1).random((3000, 768), np.float32)
    columns = {"key": range(len(vectors)), "vector": list(vectors)}
    np.save(tmp_path / "row-major.npy", vectors)
    np.save(tmp_path / "column-major.npy", np.asfortranarray(vectors))
    pandas.DataFrame(columns).to_parquet(tmp_path / "pandas.parquet")
    polars.DataFrame(columns).write_parquet(tmp_path / "polars.parquet", row_group_size=700)
    pandas.DataFrame(columns).to_feather(tmp_path / "pandas.feather", chunksize=700)
    client.create_collection("batches", dimension=768, metric="l2", shard_count=2)
    for path in tmp_path.iterdir():
        result = cluster.run_command("import", "batches", path, "--key-prefix", path.name)
        assert result.returncode == 0, result.stderr
        rows = client.get("batches", [f"{path.name}{index}" for index in range(len(vectors))], consistency="strong")
        np.testing.assert_array_equal(rows.vectors, vectors)
    client.drop_collection("batches")


@pytest.mark.parametrize(
    ("columns", "expected_text"),
    [
        ({"vector": [[1, 2], [1, np.nan], [1, 2]]}, "component 1"),
        ({"vector": [[1, 2], None, [1, 2]]}, "value is null"),
        ({"vector": [[1, 2], [1], [1, 2]]}, "vector"),
        ({"key": ["a", None, "c"]}, "key is null"),
        ({"thumbnail": [None, b"\xff", None]}, "--ignore-columns"),
        ({"owner": [1, 2**60, 1]}, "store it as a string"),
    ],
)
def test_invalid_row_is_named(
    cluster: Cluster,
    client: veclog.Client,
    collection: str,
    tmp_path: Path,
    columns: dict[str, Any],
    expected_text: str,
) -> None:
    pandas.DataFrame({"key": ["a", "b", "c"], "vector": [[1, 2]] * 3, **columns}).to_parquet(tmp_path / "rows.parquet")
    result = cluster.run_command("import", collection, tmp_path / "rows.parquet")
    assert result.returncode == 1
    for text in ["row index 1: ", expected_text, "Rows written: 1, through row index 0"]:
        assert text in result.stderr
    assert client.count(collection, consistency="strong").row_count == 1


def test_second_numpy_file_does_not_replace_the_first(
    cluster: Cluster, client: veclog.Client, collection: str, tmp_path: Path
) -> None:
    first, second = tmp_path / "first.npy", tmp_path / "second.npy"
    np.save(first, [[1.0, 2.0]])
    np.save(second, [[3.0, 4.0]])
    for _ in range(2):
        assert cluster.run_command("import", collection, first).returncode == 0
    assert "--key-prefix" in cluster.run_command("import", collection, second).stderr
    assert client.get(collection, ["0"], consistency="strong").vectors.tolist() == [[1, 2]]
    assert cluster.run_command("import", collection, second, "--key-prefix=").returncode == 0
    assert client.get(collection, ["0"], consistency="strong").vectors.tolist() == [[3, 4]]
