"""Updates, conditions, scans and deletes by filter on a real cluster."""

import json
import pickle
from typing import Any

import numpy as np
import pyarrow as pa
import pytest
from conftest import TIMEOUT_SECONDS, Cluster

import veclog


def test_skipped_keys_keep_their_order_across_requests(
    cluster: Cluster, client: veclog.Client, collection: str
) -> None:
    keys = [f"k{index}" for index in range(2500)]
    client.insert(collection, keys[::2], np.ones((1250, 2)), [{"revision": 2, "a": 1, "b": 1, "c": 1}] * 1250)
    result = client.update(collection, keys, {"a": None, "b": float("nan"), "id": 2**60 + 1}, remove=["c"])
    assert result.skipped_keys == keys[1::2]
    assert pickle.loads(pickle.dumps(result)).skipped_keys == result.skipped_keys
    assert client.get(collection, ["k0"], positions=[result]).attributes == [{"id": 2**60 + 1, "revision": 2}]

    revisions = [{"revision": 1}, {"revision": 3}, {"revision": 3}]
    is_newer = "attributes.revision < new.revision"
    assert client.update(collection, ["k0", "k2", "k2"], revisions, condition=is_newer).skipped_keys == ["k0", "k2"]
    assert client.insert(collection, keys[:2], np.ones((2, 2)), revisions[:2], condition=is_newer).skipped_keys == [
        "k0"
    ]
    assert client.insert(collection, keys[3:5], np.ones((2, 2)), must_exist=True).skipped_keys == ["k3"]
    assert client.delete(collection, keys[:3], condition="attributes.revision == 3").skipped_keys == ["k0"]
    assert client.count(collection, filter="attributes.revision == 2").row_count == 1248
    # With one gateway the client cannot fail over, which would start a new deleted_count.
    with veclog.Client(cluster.addresses[0], timeout=TIMEOUT_SECONDS) as deleter:
        assert deleter.delete(collection, filter="attributes.revision == 2").deleted_count == 1248
        assert deleter.scan(collection).keys == ["k4"]


def test_ambiguous_writes_are_invalid(client: veclog.Client, collection: str) -> None:
    for keys, filter in [(None, None), (None, ""), (["a"], "true"), ([], "true")]:
        with pytest.raises(veclog.InvalidArgumentError, match="expected either keys"):
            client.delete(collection, keys, filter=filter)
    with pytest.raises(veclog.InvalidArgumentError, match="set has 1 elements"):
        client.update(collection, ["a", "b"], [{"x": 1}])
    with pytest.raises(veclog.InvalidArgumentError, match=r"rows\[0\].set"):
        client.update(collection, ["a"], {"x": object()})


def test_scan_returns_pages_or_all_rows(client: veclog.Client, collection: str) -> None:
    vectors = np.arange(24_000, dtype=np.float32).reshape(-1, 2)
    client.insert(collection, map(str, range(12_000)), vectors)
    everything = client.scan(collection, include_vector=True)
    assert sorted(map(int, everything.keys)) == list(range(12_000))
    assert np.array_equal(everything.vectors, vectors[list(map(int, everything.keys))])
    first = client.scan(collection, limit=7)
    assert (len(first), first.vectors.shape) == (7, (7, 0))
    assert first.keys + client.scan(collection, cursor=first.next_cursor).keys == everything.keys
    nothing = client.scan(collection, filter="key == 'absent'", include_vector=True)
    assert (nothing.to_arrow().num_rows, len(nothing.to_pandas())) == (0, 0)


@pytest.mark.parametrize("values", [[[1.5], [True]], [[1.5, True], []], [{"a": [1.5]}, {"a": [False], "b": "x"}]])
def test_tables_do_not_convert_nested_booleans_to_numbers(values: list[Any]) -> None:
    scanned = veclog.ScanResult(["a", "b"], np.empty((2, 0), np.float32), [{"x": value} for value in values], "", "")
    assert scanned.to_arrow()["x"].to_pylist() == [json.dumps(value) for value in values]


def test_tables_preserve_every_value(client: veclog.Client, collection: str) -> None:
    attributes: list[dict[str, object]] = [
        {"id": 2**60 + 1, "mixed": "7", "tags": ["x"], "key": "inner", "camera": {"make": "m"}, "empty": {}},
        {"id": 5, "mixed": 7, "nested": [1, "x"], "big": 2**63 + 1, "safe": -(2**53), "zero": -0.0},
    ]
    client.insert(collection, ["a", "b"], [[1, 2], [3, 4]], attributes)
    scanned = client.scan(collection, include_vector=True)
    assert repr(scanned.attributes) == repr(client.get(collection, scanned.keys).attributes)
    table = scanned.to_arrow().sort_by("key")
    assert table.schema.field("vector").type == pa.list_(pa.float32(), 2)
    assert table.to_pydict() == {
        "key": ["a", "b"],
        "vector": [[1, 2], [3, 4]],
        "attributes.key": ["inner", None],
        "big": [None, 2**63 + 1],
        "camera": [{"make": "m"}, None],
        "empty": [{}, None],
        "id": [2**60 + 1, 5],
        "mixed": ['"7"', "7.0"],
        "nested": [None, '[1.0, "x"]'],
        "safe": [None, -(2**53)],
        "tags": [["x"], None],
        "zero": [None, 0],
    }
    frame = scanned.to_pandas().set_index("key")
    assert (frame.loc["a", "id"], frame.loc["b", "big"], frame.loc["b", "mixed"]) == (2**60 + 1, 2**63 + 1, 7)
    assert frame.loc["b", "vector"].tolist() == [3, 4]


def test_declared_integers_are_read_as_int(cluster: Cluster, client: veclog.Client, collection: str) -> None:
    name, alias = f"{collection}-declared", f"{collection}-alias"
    types = {"width": "integer", "price": "number", "camera.iso": "integer", "sizes": "list<integer>"}
    schema = client.create_collection(name, dimension=2, metric="l2", shard_count=1, attribute_types=types)
    expected = {"camera": {"iso": 100}, "price": 2.0, "sizes": [1, 2**60], "width": 4000}
    client.insert(name, ["a"], [[1, 2]], [expected])
    client.insert(collection, ["a"], [[1, 2]], [{"width": 4000}])
    client.set_alias(alias, name)
    for result in (
        client.get(alias, ["a"]),
        client.scan(name),
        client.search(name, key="a"),
        client.batch_search(name, [[1, 2]])[0],
    ):
        assert repr(result.attributes) == repr([expected])
    assert client.scan(name).to_pandas()["width"].dtype == "int64"

    client.set_alias(alias, collection)
    with veclog.Client(cluster.addresses) as other:
        assert repr(other.get(alias, ["a"], consistency="strong").attributes) == repr([{"width": 4000.0}])
        assert repr(other.get(alias, ["a"], consistency="strong", expected_id=schema.id).attributes) == repr([expected])
    client.delete_alias(alias)
    client.drop_collection(name)
