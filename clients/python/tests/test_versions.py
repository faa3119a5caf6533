"""Row versions on a real cluster."""

from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import Cluster

import veclog


@pytest.fixture
def versioned(cluster: Cluster, collection: str) -> str:
    result = cluster.run_command("collection", "tombstone-retention", collection, "1h")
    assert result.returncode == 0, result.stderr
    return collection


def test_versions_stay_with_their_keys_across_requests(client: veclog.Client, versioned: str) -> None:
    keys, versions = [f"k{index}" for index in range(2500)], np.arange(2500, dtype=np.uint64) + np.uint64(2**63)
    assert client.delete(versioned, keys[::2], versions=versions[::2]).skipped_keys == []
    attributes = [{"version": "beta"}] * len(keys)
    assert client.insert(versioned, keys, np.ones((2500, 2)), attributes, versions=versions).skipped_keys == keys[::2]
    assert client.update(versioned, ["k1", "k3"], {}, versions=[2**64 - 1, 1]).skipped_keys == ["k3"]
    client.insert(versioned, ["k0", "new"], np.ones((2, 2)), versions=[None, None])
    assert client.get(versioned, ["k0", "k1", "new"]).versions == [2**63, 2**64 - 1, None]

    rows = client.scan(versioned)
    assert dict(zip(rows.keys, rows.versions, strict=True))["k2499"] == 2**63 + 2499
    assert rows.to_arrow().column_names == ["key", "version", "attributes.version"]
    assert rows.to_arrow()["version"].to_pylist() == rows.versions
    assert rows.to_pandas().set_index("key")["version"]["k1"] == 2**64 - 1


@pytest.mark.parametrize("versions", [[0], [-1], [2**64], [1.0], [True], ["1"], [None], [1, 2], [], {1}, 1])
def test_invalid_versions_delete_nothing(client: veclog.Client, versioned: str, versions: Any) -> None:
    client.insert(versioned, ["a"], [[1, 1]])
    with pytest.raises(veclog.InvalidArgumentError, match="versions"):
        client.delete(versioned, ["a"], versions=versions)
    assert client.count(versioned).row_count == 1


def test_versions_need_a_tombstone_retention(client: veclog.Client, collection: str) -> None:
    with pytest.raises(veclog.VeclogError, match="tombstone_retention"):
        client.insert(collection, ["a"], [[1, 1]], versions=[1])


def test_parquet_versions_are_exact_or_refused(
    cluster: Cluster, client: veclog.Client, versioned: str, tmp_path: Path
) -> None:
    source, exported = tmp_path / "source.parquet", tmp_path / "exported.parquet"
    pq.write_table(pa.table({"key": ["a"], "vector": [[1.0, 2.0]], "exact": [2**60 + 1], "rounded": [2.0**60]}), source)
    assert "floating-point" in cluster.run_command("import", versioned, source, "--version-column", "rounded").stderr
    assert cluster.run_command("import", versioned, source, "--version-column", "exact").returncode == 0
    client.insert(versioned, ["b"], [[1, 1]])
    assert cluster.run_command("export", versioned, exported).returncode == 0
    assert pq.read_table(exported).sort_by("key")["version"].to_pylist() == [2**60 + 1, None]


def test_scan_with_vectors_and_get_without_them_return_versions(client: veclog.Client, collection: str) -> None:
    client.set_tombstone_retention(collection, 3600)
    client.insert(collection, ["a"], [[1, 2]], versions=[7])
    scanned, fetched = client.scan(collection, include_vector=True), client.get(collection, ["a"], omit_vectors=True)
    assert (scanned.versions, scanned.vectors.tolist()) == ([7], [[1, 2]])
    assert (fetched.versions, fetched.vectors.shape) == ([7], (1, 0))
