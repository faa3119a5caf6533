"""`veclog import` and `veclog export` with the files of pandas, Polars, PyArrow and NumPy."""

import json
import uuid
from collections.abc import Callable
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import Any

import numpy as np
import pandas
import polars
import pyarrow
import pyarrow.feather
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
        "taken": "2024-05-06T07:08:09.000000000Z",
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
JSON_TABLE = pyarrow.table(
    {
        "key": KEYS,
        "vector": pyarrow.array(map(json.dumps, VECTORS.tolist()), pyarrow.json_()),
        "attributes": pyarrow.array(map(json.dumps, ATTRIBUTES), pyarrow.json_()),
    }
)


def write_legacy_stream(path: Path) -> None:
    options = pyarrow.ipc.IpcWriteOptions(use_legacy_format=True)
    with pyarrow.ipc.new_stream(path, NESTED_TABLE.schema, options=options) as writer:
        writer.write_table(NESTED_TABLE)


WRITERS: dict[str, Callable[[Path], object]] = {
    "pandas.parquet": lambda path: PANDAS_FRAME.to_parquet(path, index=True),
    "pandas-key-index.parquet": PANDAS_FRAME.assign(vector=VECTORS.tolist()).set_index("key").to_parquet,
    "pandas.feather": PANDAS_FRAME.to_feather,
    "pandas.jsonl": lambda path: pandas.DataFrame(RECORDS).to_json(
        path, orient="records", lines=True, double_precision=15
    ),
    "pandas-partitions": lambda path: PANDAS_FRAME.to_parquet(path, partition_cols=["safe", "day"]),
    "pandas-text.parquet": PANDAS_FRAME.assign(vector=list(map(str, VECTORS.tolist()))).to_parquet,
    "polars.parquet": POLARS_FRAME.write_parquet,
    "polars-partitions": lambda path: POLARS_FRAME.write_parquet(path, partition_by=["safe", "width"]),
    "pyarrow-legacy.arrow": write_legacy_stream,
    "pyarrow-checksums.parquet": lambda path: pyarrow.parquet.write_table(
        NESTED_TABLE, path, write_page_checksum=True, data_page_version="2.0", write_page_index=True
    ),
    "pyarrow-json.parquet": lambda path: pyarrow.parquet.write_table(JSON_TABLE, path),
    "pyarrow-json.feather": lambda path: pyarrow.feather.write_feather(JSON_TABLE, path),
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


@pytest.mark.parametrize("dtype", ["<f2", "<f4", ">f4", "<f8", "i1", "<i2", ">i2", "<i8"])
def test_import_numpy_types(
    cluster: Cluster, client: veclog.Client, collection: str, tmp_path: Path, dtype: str
) -> None:
    np.save(tmp_path / "vectors.npy", VECTORS.astype(dtype))
    np.savetxt(tmp_path / "keys.txt", KEYS, fmt="%s", encoding="utf-8")
    result = cluster.run_command("import", collection, tmp_path / "vectors.npy", "--keys-file", tmp_path / "keys.txt")
    assert result.returncode == 0, result.stderr
    np.testing.assert_array_equal(client.get(collection, KEYS, consistency="strong").vectors, VECTORS.astype(dtype))


def test_bfloat16_vectors(cluster: Cluster, client: veclog.Client, collection: str, tmp_path: Path) -> None:
    vectors = VECTORS.astype(pytest.importorskip("ml_dtypes").bfloat16)
    client.insert(collection, KEYS, vectors)
    np.save(tmp_path / "bytes.npy", vectors.view("V2"))
    np.save(tmp_path / "vectors.npy", vectors)
    assert "|V2" in cluster.run_command("import", collection, tmp_path / "bytes.npy").stderr
    assert cluster.run_command("import", collection, tmp_path / "vectors.npy").returncode == 0
    rows = client.get(collection, [*KEYS, "0", "1"], consistency="strong")
    np.testing.assert_array_equal(rows.vectors, np.vstack([VECTORS, VECTORS]))


PERIODS = pyarrow.array(pandas.period_range("2024-01", periods=1, freq="M").array)


@pytest.mark.parametrize(
    ("columns", "expected_text"),
    [
        ({"month": PERIODS}, "pandas periods"),
        ({"shoot": pyarrow.StructArray.from_arrays([PERIODS], ["month"])}, "pandas periods"),
        ({"months": pyarrow.ListArray.from_arrays([0, 1], PERIODS)}, "pandas periods"),
        ({"length": pyarrow.array([90_000_000_000], pyarrow.time64("us"))}, "time of day is 90000 s"),
        ({"sizes": pyarrow.array([[("a", 1), ("a", 2)]], pyarrow.map_(pyarrow.string(), pyarrow.int8()))}, "twice"),
        ({"key": ["b"]}, 'column "key" occurs twice'),
    ],
)
def test_value_that_would_change_is_refused(
    cluster: Cluster, collection: str, tmp_path: Path, columns: dict[str, Any], expected_text: str
) -> None:
    table = pyarrow.table([["a"], [[1, 2]], *columns.values()], names=["key", "vector", *columns])
    pyarrow.parquet.write_table(table, tmp_path / "rows.parquet")
    assert expected_text in cluster.run_command("import", collection, tmp_path / "rows.parquet").stderr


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
        ({"taken": np.array(["2024", "10000", "2024"], "datetime64[ms]")}, "10000"),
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
    for flags in [[], ["--key-prefix="]]:
        assert "--key-prefix" in cluster.run_command("import", collection, second, *flags).stderr
    assert client.get(collection, ["0"], consistency="strong").vectors.tolist() == [[1, 2]]
    for path, flags, expected in [(second, [], [[3, 4]]), (first, [], [[3, 4]]), (first, ["--skip-rows=0"], [[1, 2]])]:
        assert cluster.run_command("import", collection, path, "--replace", *flags).returncode == 0
        assert client.get(collection, ["0"], consistency="strong").vectors.tolist() == expected


# Each name has a typed value and the attribute that stores it.
TYPED_VALUES: dict[str, tuple[Any, veclog.AttributeValue]] = {
    "float32": (np.float32(0.7), 0.7),
    "float16": (np.float16(0.1), 0.1),
    "float32_list": (np.array([0.7, 3], np.float32), [0.7, 3]),
    "int64": (-(2**53) - 1, -(2**53) - 1),
    "uint64": (np.uint64(2**64 - 1), 2**64 - 1),
    "large_double": (1e17, 1e17),
    "decimal": (Decimal("19.90"), 19.9),
    "large_decimal": (Decimal("9007199254740993.00"), 2**53 + 1),
    "integers": ([4, None, 2**60 + 1, 7], [4, None, 2**60 + 1, 7]),
    "strings": ([None, "a"], [None, "a"]),
    "objects": ([None, {"sizes": [1.5, float("nan")]}], [None, {"sizes": [1.5, None]}]),
    "object": (
        {"make": "x", "lens": {"serials": [2**60 + 1]}, "unset": None},
        {"make": "x", "lens": {"serials": [2**60 + 1]}},
    ),
    "without_zone": (datetime(2024, 3, 1, 10, 0, 0, 500_000), "2024-03-01T10:00:00.500000000Z"),
    "with_offset": (datetime(2024, 3, 1, 1, tzinfo=timezone(timedelta(hours=9))), "2024-02-29T16:00:00.000000000Z"),
    "first_year": (datetime(1, 1, 1), "0001-01-01T00:00:00.000000000Z"),
    "last_year": ([{"end": datetime(9999, 12, 31)}], [{"end": "9999-12-31T00:00:00.000000000Z"}]),
    "nanoseconds": (np.datetime64("1969-12-31T23:59:59.123456789"), "1969-12-31T23:59:59.123456789Z"),
    "date": (date(1, 1, 1), "0001-01-01"),
    "time": (time(9, 30), "09:30:00.000000"),
    "duration": (timedelta(milliseconds=1100), 1.1),
    "durations": ([{"length": timedelta(days=-1)}], [{"length": -86_400}]),
}
TYPED_WRITERS: dict[str, Callable[[pyarrow.Table, Path], object]] = {
    "default.parquet": pyarrow.parquet.write_table,
    "int96.parquet": lambda table, path: pyarrow.parquet.write_table(table, path, use_deprecated_int96_timestamps=True),
    "default.feather": pyarrow.feather.write_feather,
}


@pytest.mark.parametrize("name", TYPED_WRITERS)
def test_import_and_client_store_equal_values(
    cluster: Cluster, client: veclog.Client, collection: str, tmp_path: Path, name: str
) -> None:
    values = {column: value for column, (value, _) in TYPED_VALUES.items()}
    expected = {column: stored for column, (_, stored) in TYPED_VALUES.items()}
    client.insert(collection, ["client"], [[1, 2]], [values])
    columns = {column: [value, None] for column, value in values.items()}
    TYPED_WRITERS[name](pyarrow.table({"key": ["file", "nulls"], "vector": [[1, 2]] * 2, **columns}), tmp_path / name)
    for arguments in [("import", name), ("export", f"exported-{name}"), ("import", f"exported-{name}")]:
        result = cluster.run_command(arguments[0], collection, tmp_path / arguments[1])
        assert result.returncode == 0, result.stderr
        rows = client.get(collection, ["client", "file", "nulls"], consistency="strong")
        assert rows.attributes == [expected, expected, {}]


def test_json_uuid_and_named_zone(cluster: Cluster, client: veclog.Client, collection: str, tmp_path: Path) -> None:
    identifier, taken = uuid.UUID(int=7), pandas.Timestamp("2024-03-01T10:00:00.000000001Z")
    columns = {
        "owner": pyarrow.array([identifier.bytes], pyarrow.uuid()),
        "exif": pyarrow.array(['{"iso": [100]}'], pyarrow.json_()),
        "taken": pyarrow.array([taken.value], pyarrow.timestamp("ns", "Zone/Without_File")),
    }
    client.insert(collection, ["client"], [[1, 2]], [{"owner": identifier, "exif": {"iso": [100]}, "taken": taken}])
    for name in ["default.parquet", "default.feather"]:
        TYPED_WRITERS[name](pyarrow.table({"key": [name], "vector": [[1, 2]], **columns}), tmp_path / name)
        assert cluster.run_command("import", collection, tmp_path / name).stderr == ""
        expected = {"owner": str(identifier), "exif": {"iso": [100]}, "taken": "2024-03-01T10:00:00.000000001Z"}
        assert client.get(collection, ["client", name], consistency="strong").attributes == [expected] * 2


def test_pandas_partitions_and_categories_keep_their_types(
    cluster: Cluster, client: veclog.Client, collection: str, tmp_path: Path
) -> None:
    partitions: dict[str, Any] = {"zip": "12345", "answer": "True", "owner": 1800000000000000001, "price": 12345678.5}
    frame = pandas.DataFrame([{"key": "a", "vector": [1, 2], "length": timedelta(seconds=90), **partitions}])
    frame.astype({"length": "category"}).to_parquet(tmp_path / "rows", partition_cols=list(partitions))
    assert cluster.run_command("import", collection, tmp_path / "rows").stderr == ""
    assert client.get(collection, ["a"], consistency="strong").attributes == [{"length": 90, **partitions}]


@pytest.mark.parametrize("name", ["default.parquet", "default.feather"])
def test_pandas_range_index(
    cluster: Cluster, client: veclog.Client, collection: str, tmp_path: Path, name: str
) -> None:
    frame = pandas.DataFrame({"vector": [[1, 2]] * 3}, index=pandas.RangeIndex(110, 99, -5, name="photo"))
    path, table = tmp_path / name, pyarrow.Table.from_pandas(frame)
    TYPED_WRITERS[name](table, path)
    assert '--key-column "photo"' in cluster.run_command("import", collection, path).stderr
    for flags in [("--key-column", "photo"), ("--key-prefix", "p")]:
        assert cluster.run_command("import", collection, path, *flags).returncode == 0
    rows = client.get(collection, ["110", "105", "100", "p2"], consistency="strong")
    assert rows.attributes == [{}, {}, {}, {"photo": 100}]
    TYPED_WRITERS[name](table.slice(1), path)
    assert "range of 3 values" in cluster.run_command("import", collection, path, "--key-column", "photo").stderr


@pytest.mark.parametrize("options", [{}, {"use_dictionary": False}, {"data_page_version": "2.0"}])
def test_wrong_page_checksum_is_refused(
    cluster: Cluster, client: veclog.Client, collection: str, tmp_path: Path, options: dict[str, Any]
) -> None:
    path, vectors = tmp_path / "rows.parquet", np.arange(6000.0).reshape(-1, 2)
    table = pyarrow.table({"key": range(len(vectors)), "vector": list(vectors)})
    pyarrow.parquet.write_table(
        table, path, 2000, compression="none", write_page_checksum=True, data_page_size=1000, **options
    )
    path.write_bytes(path.read_bytes().replace(np.float64(5990).tobytes(), np.float64(1).tobytes()))
    result = cluster.run_command("import", collection, path)
    assert 'column "vector" of row group 1' in result.stderr and "checksum" in result.stderr
    assert client.count(collection, consistency="strong").row_count == 0


@pytest.mark.parametrize(
    ("old_bytes", "new_bytes", "expected_text"),
    [
        # In the footer, the logical type STRING becomes the unassigned field 9, and the codec 7 (LZ4_RAW) becomes 5.
        (b"title\x25\x00\x4c\x1c", b"title\x25\x00\x4c\x9c", ""),
        (b"title\x15\x0e", b"title\x15\x0a", 'column "title" has the unsupported compression LZ4; rewrite it'),
    ],
)
def test_rare_parquet_features(
    cluster: Cluster, collection: str, tmp_path: Path, old_bytes: bytes, new_bytes: bytes, expected_text: str
) -> None:
    path, table = tmp_path / "rows.parquet", pyarrow.table({"key": ["a"], "vector": [[1, 2]], "title": ["x"]})
    pyarrow.parquet.write_table(table, path, compression="lz4")
    assert old_bytes in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(old_bytes, new_bytes))
    result = cluster.run_command("import", collection, path)
    assert (result.returncode, expected_text in result.stderr) == (1 if expected_text else 0, True), result.stderr
