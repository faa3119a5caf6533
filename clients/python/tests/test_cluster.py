"""The client against a real cluster."""

import json
import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from typing import Any

import numpy as np
import pandas
import pytest
from conftest import BINARY, REPOSITORY, TIMEOUT_SECONDS, Cluster, run_cluster

import veclog
from veclog._token import decode_token, encode_token


def test_rows_round_trip(client: veclog.Client, collection: str) -> None:
    vectors = np.array([[0.1, -1e-30], [3, 4], [6, 8]], np.float32)
    attributes = {"tags": np.array(["x"]), "empty": [], "width": np.int64(9), "safe": np.False_, "absent": np.nan}
    expected = {"tags": ["x"], "empty": [], "width": 9.0, "safe": False}
    client.insert(collection, np.array(["写真", "b", "c"]), vectors, [attributes, None, {}])

    rows = client.get(collection, ["c", "missing", "写真"])
    assert (rows.keys, rows.attributes) == (["c", "写真"], [{}, expected])
    np.testing.assert_array_equal(rows.vectors, vectors[[2, 0]], strict=True)
    assert list(client.search(collection, [6, 8], top_k=2)) == [veclog.Hit("c", 0, {}), veclog.Hit("b", 25, {})]
    assert client.search(collection, key="b", max_distance=0).keys == ["b"]
    assert client.search(collection, key="b", filter="attributes.width == 9").keys == ["写真"]

    client.delete(collection, ["b"])
    assert len(client.get(collection, ["b"])) == 0
    assert client.count(collection).row_count == 2
    client.flush(collection)
    assert sum(shard.checkpoint for shard in client.list_shards(collection)) == 4
    assert client.describe_collection(collection) in client.list_collections()


@pytest.mark.parametrize(
    "vectors",
    [
        [[1, 2], [3, 4]],
        np.asfortranarray([[1, 2], [3, 4]], np.float32),
        np.array([[1, 2], [3, 4]], ">f4"),
        np.array([[1, 0, 2], [3, 0, 4]], np.float16)[:, ::2],
        pandas.Series([np.array([1.0, 2.0]), np.array([3.0, 4.0])], index=[7, 3]),
    ],
)
def test_array_layouts(client: veclog.Client, collection: str, vectors: Any) -> None:
    client.insert(collection, pandas.Series(["a", "b"], index=[7, 3]), vectors)
    assert client.get(collection, ["a", "b"]).vectors.tolist() == [[1, 2], [3, 4]]


@pytest.mark.parametrize("key_count", [35_000, 7])
def test_large_insert_keeps_last_occurrence(client: veclog.Client, collection: str, key_count: int) -> None:
    keys = [str(index % key_count) for index in range(35_000)]
    vectors = np.arange(2 * len(keys)).reshape(-1, 2)
    client.insert(collection, keys, vectors)
    assert client.count(collection).row_count == key_count
    np.testing.assert_array_equal(client.get(collection, keys[-7:]).vectors, vectors[-7:])


def test_invalid_row_is_named_by_index_in_call(client: veclog.Client, collection: str) -> None:
    vectors = np.ones((25_000, 2))
    vectors[23_456, 1] = np.nan
    with pytest.raises(veclog.InvalidArgumentError, match=r"^rows\[23456\]\.vector") as raised:
        client.insert(collection, map(str, range(len(vectors))), vectors)
    assert 23_456 in raised.value.refused_rows
    assert raised.value.unknown_rows == []
    assert client.count(collection).row_count == len(vectors) - len(raised.value.refused_rows)


def test_invalid_arguments_write_nothing(client: veclog.Client, collection: str) -> None:
    cyclic_attributes: dict[str, object] = {}
    cyclic_attributes["parent"] = cyclic_attributes
    cases: list[tuple[Any, Any, Any, str]] = [
        ("ab", [[1, 2], [3, 4]], None, "expected a list of strings"),
        ([7], [[1, 2]], None, "keys[0] is 7"),
        (["\udce9"], [[1, 2]], None, "keys[0]"),
        (["a"], [1, 2], None, "shape (2,)"),
        (["a"], [["1", "2"]], None, "expected numbers"),
        (["a", "b"], [[1, 2], [3]], None, "not a rectangular array"),
        (["a"], [[1, 2], [3, 4]], None, "vectors has 2 rows"),
        (["a"], [[1, 2, 3]], None, "expected dimension 2"),
        (["a"], [[1, 2]], [], "attributes has 0 elements"),
        (["a"], [[1, 2]], {"width": 1}, "expected a dict or None"),
        (["a"], [[1, 2]], [{"id": 2**64 + 1}], "store it as a string"),
        (["a"], [[1, 2]], [{"exif": {"raw": [1, b"x"]}}], "rows[0].attributes['exif']['raw'][1]: value is b'x'"),
        (["a"], [[1, 2]], [{"exif": {7: 1}}], "attributes['exif'][7]: the name is not a string"),
        (["a"], [[1, 2]], [{"size": np.float32("inf")}], "size"),
        (["a"], [[1, 2]], [{"taken": np.datetime64("10000-01-01T00")}], "expected a year from 1 to 9999"),
        (["a"], [[1, 2]], [cyclic_attributes], "nesting exceeds"),
        (["a"], np.zeros((1, 2), "V2"), None, "expected numbers"),
    ]
    for keys, vectors, attributes, expected_text in cases:
        with pytest.raises(veclog.InvalidArgumentError, match=re.escape(expected_text)):
            client.insert(collection, keys, vectors, attributes)
    assert client.count(collection, consistency="strong").row_count == 0
    with pytest.raises(veclog.ConflictError):
        client.create_collection(collection, dimension=3, metric="l2")
    with pytest.raises(veclog.NotFoundError):
        client.drop_collection("missing")


def test_tokens_match_server_encoding(client: veclog.Client) -> None:
    client.create_collection("tokens", dimension=1, metric="l2", shard_count=32)
    for row_count in [1, 10, 20_000]:
        client.insert("tokens", map(str, range(row_count)), np.ones((row_count, 1)))
        position = client.count("tokens").position
        heads = {shard.index: shard.head for shard in client.list_shards("tokens") if shard.head}
        assert decode_token(position).positions == heads
        assert encode_token(decode_token(position)) == position


def test_threads_read_their_own_writes(client: veclog.Client, collection: str) -> None:
    def write_and_read(key: str) -> None:
        for version in range(20):
            client.insert(collection, [key], [[version, 0]])
            assert client.get(collection, [key]).vectors[0, 0] == version

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(write_and_read, "abcdefgh"))


def test_client_outlives_drop_and_create(cluster: Cluster, client: veclog.Client, collection: str) -> None:
    client.insert(collection, ["old"], [[1, 2]])
    with veclog.Client(cluster.addresses) as other:
        other.drop_collection(collection)
        other.create_collection(collection, dimension=1, metric="l2", shard_count=1)
        position = other.insert(collection, ["new"], [[1]])
    assert client.search(collection, [1], positions=[position]).keys == ["new"]


def test_request_id_deduplicates_across_calls(client: veclog.Client, collection: str) -> None:
    keys, vectors = [str(index) for index in range(10_001)], np.zeros((10_001, 2))
    position = client.insert(collection, keys, vectors, request_id="upload-1")
    client.delete(collection, keys)
    assert client.insert(collection, keys, vectors, request_id="upload-1") == position
    assert client.count(collection).row_count == 0


def wait_until_stopped(process_id: int) -> None:
    """On Linux, wait for a SIGSTOP. The other threads of a process run until the one that receives it is scheduled."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while sys.platform == "linux" and "\nState:\tT" not in Path(f"/proc/{process_id}/status").read_text():
        assert time.monotonic() < deadline, f"process {process_id} did not stop"
        time.sleep(0.001)


def test_calls_leave_paused_gateway(cluster: Cluster, client: veclog.Client, collection: str) -> None:
    for process_id in cluster.gateway_process_ids:
        os.kill(process_id, signal.SIGSTOP)
        try:
            wait_until_stopped(process_id)
            for version in range(4):
                client.insert(collection, ["a"], [[process_id, version]])
        finally:
            os.kill(process_id, signal.SIGCONT)
        assert client.get(collection, ["a"], consistency="strong").vectors.tolist() == [[process_id, 3]]
    assert sum(shard.head for shard in client.list_shards(collection)) == 8


def test_tls_and_api_key(tmp_path: Path) -> None:
    credentials = tmp_path / "credentials"
    subprocess.run([BINARY, "credentials", "--output-dir", credentials, "--hosts", "127.0.0.1"], check=True)
    certificate, api_key = credentials / "client" / "ca.crt", (credentials / "client" / "admin.key").read_text()
    with run_cluster(tmp_path / "cluster", "--security-dir", credentials / "node") as cluster:
        with veclog.Client(cluster.addresses, tls_ca=certificate, api_key=api_key) as client:
            client.create_collection("photos", dimension=1, metric="l2", shard_count=1)
        read_key = (credentials / "client" / "read.key").read_text().strip()
        result = cluster.run_command(
            "export", "photos", tmp_path / "photos.jsonl", "--tls-ca", certificate, "--api-key", read_key
        )
        assert result.returncode == 0, result.stderr
        with veclog.Client(cluster.addresses, tls_ca=certificate) as client, pytest.raises(veclog.AccessDeniedError):
            client.list_collections()


def test_index_states_match_the_go_client(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("VECLOG_INDEX_TRAINING_ROWS", "200")
    flags = ["--meta-nodes", "1", "--log-nodes", "1", "--query-nodes", "1", "--flush-nodes", "1", "--no-restart"]
    with run_cluster(tmp_path / "cluster", *flags) as cluster, veclog.Client(cluster.addresses) as client:

        def wait_for_index(*expected: object) -> None:
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while True:
                index = client.describe_index("photos")
                printed = json.loads(cluster.run_command("index", "describe", "photos", "--json").stdout)
                assert printed.keys() == asdict(index).keys()
                if (
                    (index.state, index.training_row_count)
                    == (printed["state"], printed["training_row_count"])
                    == expected
                ):
                    return
                assert time.monotonic() < deadline, f"the index is {index}, expected {expected}"
                time.sleep(0.05)

        client.create_collection("photos", dimension=2, metric="l2", shard_count=1)
        client.create_index("photos")
        wait_for_index("untrained", 200)
        client.insert("photos", [str(index) for index in range(300)], np.random.default_rng(1).random((300, 2)))
        wait_for_index("ready", 200)
        nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
        os.kill(next(node["pid"] for node in nodes if node["role"] == "query"), signal.SIGKILL)
        wait_for_index("unknown", 0)


def test_api_key_requires_tls_or_loopback() -> None:
    # The check precedes any name resolution.
    with pytest.raises(ValueError, match="requires TLS"):
        veclog.Client("gateway.invalid:7401", api_key="secret")


def test_marketplace_example(cluster: Cluster) -> None:
    example = REPOSITORY / "clients" / "python" / "examples" / "marketplace.py"
    output = subprocess.check_output([sys.executable, example, "--address", cluster.addresses[0]], text=True)
    assert output.splitlines() == [
        "Uploaded 5000 photos.",
        "Near-duplicates of photo-42: ['photo-42', 'copy-of-42']",
        "The same, with a commercial licence: ['copy-of-42']",
        "After copy-of-42 is uploaded again as another image: ['photo-42']",
        "After the takedown of photo-42: []",
        "A licence change skipped: ['photo-42']",
        "Late uploads of version 1 skipped: ['photo-7', 'photo-42']",
        "Contributor c-17 has 100 photos.",
        "The first of them: photo-1017",
        "The takedown of c-17 deleted 100 photos.",
        "150 photos match. Page 1, with one photo of each shoot: ['shoot-1-0', 'shoot-0-0']",
        "  licence: editorial (120), commercial (30)",
        "  keywords: city (150), outdoor (150)",
        "  Related photos for each hit: ['shoot-0-49', 'shoot-1-0']",
        "Page 2: ['shoot-3-0', 'shoot-2-0']",
        "Popular bicycles with a commercial licence: ['shoot-2-20', 'shoot-1-40']",
        "The contributor's newest photos: ['shoot-3-49', 'shoot-3-48']",
        'A typo: filter: attribute "license" is not declared; the nearest declared name is "licence"',
        "After the switch, the alias has 5100 photos of 384 dimensions.",
    ]


def test_manual_examples(cluster: Cluster) -> None:
    blocks = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs" / "python-client.md").read_text(), re.DOTALL)
    assert blocks
    subprocess.run(
        [sys.executable, "-c", "\n".join(blocks).replace("127.0.0.1:7401", cluster.addresses[0])], check=True
    )


def test_repeated_drop_keeps_successor(client: veclog.Client, collection: str) -> None:
    first_id = client.describe_collection(collection).id
    client.drop_collection(collection, expected_id=first_id)
    successor = client.create_collection(collection, dimension=2, metric="l2", shard_count=1)
    with pytest.raises(veclog.NotFoundError, match=first_id):
        client.drop_collection(collection, expected_id=first_id)
    assert client.describe_collection(collection) == successor


def test_insert_refuses_input_that_would_store_other_vectors(client: veclog.Client, collection: str) -> None:
    with pytest.raises(veclog.InvalidArgumentError, match="keys is a set"):
        client.insert(collection, {"a", "b"}, [[1, 2], [3, 4]])
    with pytest.raises(veclog.InvalidArgumentError, match=r"vectors\[0, 1\] is masked"):
        client.insert(collection, ["a"], np.ma.masked_equal([[1, -999]], -999))
    with pytest.raises(veclog.InvalidArgumentError, match=r"vectors\[1, 0\] is masked"):
        client.insert(collection, ["a", "b"], list(np.ma.masked_equal([[1, 2], [-999, 3]], -999)))
    assert client.count(collection, consistency="strong").row_count == 0


def test_column_names_of_a_data_frame_are_not_taken_as_keys(client: veclog.Client, collection: str) -> None:
    frame = pandas.DataFrame({"key": ["a"]})
    for call in (client.delete, client.get, lambda name, keys: client.insert(name, keys, [[1, 2]])):
        with pytest.raises(veclog.InvalidArgumentError, match=r"keys has shape \(1, 1\)"):
            call(collection, frame)


def test_any_memory_layout_is_stored_by_row(client: veclog.Client, collection: str) -> None:
    matrix = np.arange(12, dtype=np.float32).reshape(3, 4)
    for vectors in (matrix[:, ::2], np.asfortranarray(matrix[:, :2]), matrix[::-1, 2:].astype(">f4")):
        client.insert(collection, ["a", "b", "c"], vectors)
        assert np.array_equal(client.get(collection, ["a", "b", "c"]).vectors, vectors)


def test_empty_batches_change_nothing(client: veclog.Client, collection: str) -> None:
    positions = [client.insert(collection, [], vectors, []) for vectors in (np.empty((0, 2)), np.array([]))]
    positions += [client.insert(collection, [], []), client.delete(collection, [])]
    assert client.get(collection, []).keys == []
    assert client.count(collection, positions=positions).row_count == 0
    with pytest.raises(veclog.InvalidArgumentError, match="vectors has 1 rows"):
        client.insert(collection, [], [[1, 2]])
    with pytest.raises(veclog.InvalidArgumentError, match="vectors has 0 rows"):
        client.insert(collection, ["a"], [])


def test_missing_value_markers_are_absent_fields_and_null_elements(client: veclog.Client, collection: str) -> None:
    markers = [None, np.nan, np.float32("nan"), pandas.NA, pandas.NaT, np.datetime64("NaT", "s"), np.ma.masked]
    values = {"list": [*markers, 2**60 + 1], **{str(index): marker for index, marker in enumerate(markers)}}
    client.insert(collection, ["a", "b"], [[1, 2], [3, 4]], pandas.Series([values, np.nan]))
    rows = client.get(collection, ["a", "b"])
    assert (rows.attributes, rows.vectors.tolist()) == (
        [{"list": [*[None] * len(markers), 2**60 + 1]}, {}],
        [[1, 2], [3, 4]],
    )
    assert client.search(collection, key="a", top_k=1).attributes == rows.attributes[:1]


def test_index_calls(client: veclog.Client, collection: str) -> None:
    client.insert(collection, ["a"], [[1, 2]])
    created = client.create_index(collection)
    assert (created.state, created.target_recall) == ("untrained", 0.95)
    client.create_index(collection, target_recall=0.8)
    assert client.describe_index(collection).target_recall == 0.8
    assert client.search(collection, key="a", exact=True).exact
    with pytest.raises(veclog.InvalidArgumentError, match="target_recall"):
        client.search(collection, key="a", target_recall=2)
    client.drop_index(collection)
    with pytest.raises(veclog.NotFoundError):
        client.describe_index(collection)


def test_alias_switch_moves_writes_and_reads(client: veclog.Client, collection: str) -> None:
    alias, successor = f"a{collection}", f"b{collection}"
    client.create_collection(successor, dimension=3, metric="l2", shard_count=2)
    first = client.set_alias(alias, collection)
    old_position = client.insert(alias, ["old"], [[1, 2]])
    second = client.set_alias(alias, successor)
    assert second in client.list_aliases()
    client.insert(alias, ["new"], [[1, 2, 3]])
    assert client.search(alias, [0, 0, 0], positions=[old_position]).keys == ["new"]
    client.insert(alias, ["late"], [[5, 5]], expected_id=first.collection_id)
    assert client.search(alias, [0, 0], expected_id=first.collection_id).keys == ["old", "late"]
    client.delete_alias(alias)
    client.drop_collection(successor)
    with pytest.raises(veclog.NotFoundError):
        client.count(alias)
