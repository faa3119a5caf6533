"""Collections of rounded vectors."""

from pathlib import Path

import numpy as np
import pyarrow.ipc
import pyarrow.parquet
import pytest
from conftest import Cluster
from numpy.typing import NDArray

import veclog
from veclog import veclog_pb2 as api
from veclog._vectors import encode_packed_vectors

VECTORS = np.random.default_rng(1).normal(size=(50, 20)).astype(np.float32) * np.logspace(-9, 3, 20, dtype=np.float32)
# These are halfway between two float16 values, and between two bfloat16 values.
VECTORS[0, :4] = [1 + 2**-11, 1 + 3 * 2**-11, 1 + 2**-8, 1 + 3 * 2**-8]
KEYS = [str(index) for index in range(len(VECTORS))]

pytestmark = pytest.mark.parametrize("vector_type", ["float16", "bfloat16", "int8"])


def round_vectors(vector_type: str) -> tuple[NDArray[np.float32], bytes]:
    """Return the stored values of VECTORS and their encoding."""
    if vector_type == "float16":
        return VECTORS.astype(np.float16).astype(np.float32), VECTORS.astype("<f2").tobytes()
    if vector_type == "int8":
        scales = ((np.abs(VECTORS).max(axis=1, keepdims=True) / 127).view(np.uint32) >> 8 << 8).view(np.float32)
        codes = np.rint(VECTORS.astype(np.float64) / scales).astype(np.int8)
        return codes * scales, b"".join(scales[row].tobytes() + codes[row].tobytes() for row in range(len(codes)))
    mantissas, exponents = np.frexp(VECTORS)
    values = np.ldexp(np.rint(mantissas * 256), exponents - 8)
    return values, values.view("<u2")[:, 1::2].tobytes()


def check_request(vectors: NDArray[np.generic], vector_type: veclog.VectorType) -> None:
    request = api.InsertRequest.FromString(b"".join(encode_packed_vectors(vectors, vector_type)))
    assert (request.packed_vector_type, request.packed_vectors) == (vector_type, round_vectors(vector_type)[1])


def test_request_has_the_stored_bytes(vector_type: veclog.VectorType) -> None:
    for vectors in (VECTORS, np.asfortranarray(VECTORS), VECTORS.astype(np.float64), VECTORS.astype(">f4")):
        check_request(vectors, vector_type)


def test_stored_values_are_sent_unchanged(vector_type: veclog.VectorType) -> None:
    if vector_type == "int8":
        stored = round_vectors(vector_type)[0]
    else:
        stored = VECTORS.astype(np.float16 if vector_type == "float16" else pytest.importorskip("ml_dtypes").bfloat16)
    check_request(np.asfortranarray(stored), vector_type)


def test_rows_are_rounded(
    cluster: Cluster, client: veclog.Client, vector_type: veclog.VectorType, tmp_path: Path
) -> None:
    name, (expected, encoded) = f"rounded-{vector_type}", round_vectors(vector_type)
    created = client.create_collection(name, dimension=20, metric="cosine", vector_type=vector_type, shard_count=1)
    assert created.vector_type == vector_type
    # Both forms of the rows are the same request.
    position = client.insert(name, KEYS, VECTORS, request_id=name)
    assert client.insert(name, KEYS, expected, request_id=name) == position
    np.testing.assert_array_equal(client.get(name, KEYS).vectors, expected, strict=True)
    assert "7" in client.search(name, VECTORS[7], max_distance=0).keys

    overflow = "norm is 3.4e.38" if vector_type == "int8" else f"component 0 is 3.4e.38, which overflows {vector_type}"
    for value, message in [(3.4e38, overflow), (np.nan, "component 0 is NaN")]:
        with pytest.raises(veclog.InvalidArgumentError, match=rf"rows\[1\].vector: {message}"):
            client.insert(name, ["a", "b"], [VECTORS[0], [value, *VECTORS[0, 1:]]])
    with pytest.raises(veclog.InvalidArgumentError, match=f"is 1e-43, which rounds to 0 as {vector_type}"):
        client.insert(name, ["a"], np.full((1, 20), 1e-43))

    client.flush(name)
    paths = sorted(cluster.directory.glob(f"objects/**/{created.id}/**/seal-*.arrow"))
    table = pyarrow.concat_tables(pyarrow.ipc.open_file(path).read_all() for path in paths)
    assert table.schema.field("vector").metadata == {b"vector_type": vector_type.encode()}
    assert table["vector"].combine_chunks().flatten().to_numpy().tobytes() == encoded

    # The second import finds its rows already stored, although their values were rounded.
    np.save(tmp_path / "vectors.npy", VECTORS)
    for _ in range(2):
        result = cluster.run_command("import", name, tmp_path / "vectors.npy")
        assert result.returncode == 0, result.stderr
    assert cluster.run_command("export", name, tmp_path / "rows.parquet").returncode == 0
    exported = pyarrow.parquet.read_table(tmp_path / "rows.parquet").to_pydict()
    assert sorted(exported["key"]) == sorted(KEYS)
    assert exported["vector"] == [expected[int(key)].tolist() for key in exported["key"]]
    client.drop_collection(name)

    client.create_collection(name, dimension=20, metric="cosine", vector_type=vector_type, shard_count=1)
    assert cluster.run_command("import", name, tmp_path / "rows.parquet").returncode == 0
    np.testing.assert_array_equal(client.get(name, KEYS).vectors, expected, strict=True)
    client.drop_collection(name)
