"""Parquet encodings, nested types and checksums, as PyArrow writes and verifies them."""

import base64
import re
import subprocess
import sys
from datetime import datetime, timedelta
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import Cluster

import veclog


def test_unsupported_encoding_error_has_a_conversion_command(cluster: Cluster, collection: str, tmp_path: Path) -> None:
    path = tmp_path / "rows.parquet"
    table = pa.table({"key": ["a"], "vector": [[1.0, 2.0]], "price": [Decimal("9.99")]})
    pq.write_table(table, path, use_dictionary=False, column_encoding={"price": "DELTA_BYTE_ARRAY"})
    message = cluster.run_command("import", collection, path).stderr
    assert '"price" has the unsupported encoding DELTA_BYTE_ARRAY' in message
    assert "pq.write_table(pq.read_table('OLD.parquet'), 'NEW.parquet')" in message
    pq.write_table(pq.read_table(path), path)
    assert cluster.run_command("import", collection, path).returncode == 0


def test_conversion_command_preserves_a_remote_int96_time(
    cluster: Cluster, client: veclog.Client, collection: str, tmp_path: Path
) -> None:
    columns = {"key": ["a"], "vector": [[1.0, 2.0]], "price": [Decimal("9.99")], "expiry": [datetime(9999, 12, 31)]}
    pq.write_table(
        pa.table(columns),
        tmp_path / "OLD.parquet",
        use_dictionary=False,
        column_encoding={"price": "DELTA_BYTE_ARRAY"},
        use_deprecated_int96_timestamps=True,
    )
    command = re.search(
        r'python -c "(.*?)"', cluster.run_command("import", collection, tmp_path / "OLD.parquet").stderr
    )
    assert command
    subprocess.run([sys.executable, "-c", command[1]], cwd=tmp_path, check=True)
    assert cluster.run_command("import", collection, tmp_path / "NEW.parquet").returncode == 0
    assert (
        client.get(collection, ["a"], consistency="strong").attributes[0]["expiry"] == "9999-12-31T00:00:00.000000000Z"
    )


@pytest.mark.parametrize(
    "list_type",
    [pa.list_view(pa.duration("ms")), pa.large_list_view(pa.duration("us")), pa.list_(pa.duration("ms"), 1)],
    ids=str,
)
def test_duration_in_a_list_is_seconds(
    cluster: Cluster, client: veclog.Client, collection: str, tmp_path: Path, list_type: pa.DataType
) -> None:
    path = tmp_path / "rows.parquet"
    durations = pa.array([[timedelta(seconds=1.5)], None], pa.list_(list_type.value_type))
    table = pa.table({"key": ["a", "b"], "vector": [[1.0, 2.0]] * 2, "durations": durations})
    # Parquet has one list type, and not every PyArrow version can write a list view.
    stored_schema = table.schema.set(2, pa.field("durations", list_type))
    with pq.ParquetWriter(path, table.schema, store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"ARROW:schema": base64.b64encode(stored_schema.serialize())})
    result = cluster.run_command("import", collection, path)
    assert result.returncode == 0, result.stderr
    assert list(client.get(collection, ["a", "b"], consistency="strong").attributes) == [{"durations": [1.5]}, {}]


def test_pyarrow_verifies_the_checksums_of_an_export(
    cluster: Cluster, client: veclog.Client, collection: str, tmp_path: Path
) -> None:
    path, vectors = tmp_path / "rows.parquet", np.array([[0.123, 4.5]], np.float32)
    client.insert(collection, ["a"], vectors)
    assert cluster.run_command("export", collection, path).returncode == 0
    assert pq.read_table(path, page_checksum_verification=True)["vector"].to_pylist() == vectors.tolist()
    path.write_bytes(path.read_bytes().replace(vectors.tobytes(), bytes(vectors.nbytes)))
    with pytest.raises(OSError, match="CRC"):
        pq.read_table(path, page_checksum_verification=True)
