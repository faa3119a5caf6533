"""The result options of a search, and batches, on a real cluster."""

import uuid

import numpy as np
import pytest

import veclog


@pytest.mark.parametrize("vector_type", ["float32", "bfloat16"])
def test_result_options_apply_to_searches_and_batches(client: veclog.Client, vector_type: veclog.VectorType) -> None:
    name = f"test-{uuid.uuid4()}"
    client.create_collection(name, dimension=2, metric="l2", shard_count=4, vector_type=vector_type)
    vectors = np.array([[0, 1], [1, 1], [2, 1], [3, 1]])
    client.insert(name, list("abcd"), vectors, [{"shoot": 1}, {"shoot": 1}, {"shoot": 2, "title": "C"}, {}])

    page = client.search(name, key="a", group_by="shoot", offset=1, include_vector=True, output_attributes=["title"])
    assert list(page) == [("c", 4, {"title": "C"}), ("d", 9, {})]
    assert page.vectors is not None and page.vectors.tolist() == [[2, 1], [3, 1]]
    assert client.search(name, key="a", top_k=1, output_attributes=[]).attributes == [{}]
    assert client.search(name, key="a").vectors is None

    # A nearer row would push "d" onto the second page.
    first_page = client.search(name, [2.9, 1], top_k=1)
    client.insert(name, ["e"], [[2.9, 1]])
    assert client.search(name, [2.9, 1], top_k=1, offset=1, page_token=first_page.next_page_token).keys == ["e"]
    client.delete(name, ["e"])

    assert [result.keys for result in client.batch_search(name, vectors, top_k=1)] == [["a"], ["b"], ["c"], ["d"]]
    searches: list[veclog.Search] = [{"key": "a", "group_size": 2}, {"vector": [0, 0]}, {"key": "d", "top_k": 1}]
    results = client.batch_search(name, searches, top_k=2, group_by="shoot", output_attributes=iter(["shoot"]))
    assert [result.keys for result in results] == [["a", "b"], ["a", "c"], ["d"]]
    assert results[1].attributes == [{"shoot": 1}, {"shoot": 2}]
    with pytest.raises(veclog.InvalidArgumentError, match=r"searches\[1\]: vector"):
        client.batch_search(name, [[0, 0], [0, 0, 0]])
    with pytest.raises(TypeError, match="'topk'"):
        client.batch_search(name, [{"key": "a", "topk": 1}])  # type: ignore[list-item]
    client.drop_collection(name)


def test_profile_is_returned_only_on_request(client: veclog.Client) -> None:
    name = f"test-{uuid.uuid4()}"
    client.create_collection(name, dimension=2, metric="l2", shard_count=1)
    client.insert(name, ["a", "b"], [[0, 1], [1, 1]])
    assert client.search(name, key="a").profile == []
    for result in (client.search(name, key="a", profile=True), *client.batch_search(name, [[0, 0]], profile=True)):
        call = result.profile[-1]
        assert (call.outcome, call.method, call.shard_count, call.vector_count) == ("answered", "scan", 1, 2)
        assert call.node.startswith("query-") and call.duration_ms > 0
    client.drop_collection(name)


def test_declared_attributes_catch_typos(client: veclog.Client) -> None:
    name, types = f"test-{uuid.uuid4()}", {"licence": "string", "width": "integer"}
    created = client.create_collection(name, dimension=2, metric="l2", shard_count=1, attribute_types=types)
    assert created.attribute_types == types and created in {client.describe_collection(name)}
    client.insert(name, ["a"], [[0, 1]], [{"licence": "editorial", "width": np.int64(7)}])
    with pytest.raises(veclog.InvalidArgumentError, match='"width": value is "7", expected type integer'):
        client.insert(name, ["b"], [[0, 1]], [{"width": "7"}])
    with pytest.raises(veclog.InvalidArgumentError, match='the nearest declared name is "licence"'):
        client.search(name, key="a", filter='attributes.license == "editorial"')
    client.drop_collection(name)
