"""Facets, ordered scans and rankings on a real cluster."""

import time
import uuid

import numpy as np
import pytest
from conftest import TIMEOUT_SECONDS

import veclog


def test_facets_have_the_types_of_attributes(client: veclog.Client) -> None:
    name, types = (
        f"test-{uuid.uuid4()}",
        {"id": "integer", "price": "number", "tags": "list<string>", "safe": "boolean"},
    )
    client.create_collection(name, dimension=2, metric="l2", shard_count=4, attribute_types=types)
    rows = [{"id": 2**60 + 1, "price": 2, "tags": ["a", "b"], "safe": False}, {"id": 7, "price": 2, "tags": ["b"]}, {}]
    client.insert(name, list("abc"), np.zeros((3, 2)), rows)
    facets = client.count(name, facets=types).facets
    assert facets == {
        "id": [(7, 1), (2**60 + 1, 1)],
        "price": [(2, 2)],
        "tags": [("b", 2), ("a", 1)],
        "safe": [(False, 1)],
    }
    assert [type(values[0].value) for values in facets.values()] == [int, float, str, bool]
    limited = client.count(name, filter='key != "b"', facets=["tags"], facet_limit=1)
    assert (limited.row_count, limited.facets) == (2, {"tags": [("a", 1)]})
    assert client.count(name).facets == {}
    client.drop_collection(name)


def test_scan_in_order(client: veclog.Client, collection: str) -> None:
    rows: list[dict[str, object]] = [
        {"rating": 2, "title": "A"},
        {"title": "B"},
        {"rating": 5, "title": "C"},
        {"rating": 2, "title": "D"},
    ]
    client.insert(collection, list("abcd"), np.zeros((4, 2)), rows)
    assert client.scan(collection, order_by="rating").keys == list("adcb")
    first = client.scan(collection, order_by="rating", descending=True, limit=2, output_attributes=["title"])
    assert first.attributes == [{"title": "C"}, {"title": "A"}]
    rest = client.scan(collection, order_by="rating", descending=True, cursor=first.next_cursor, output_attributes=[])
    assert (rest.keys, rest.attributes) == (["d", "b"], [{}, {}])


def test_text_and_rankings(client: veclog.Client, collection: str) -> None:
    rows: list[dict[str, object]] = [{"title": "red bicycles", "sales": 4}, {"title": "a bicycle"}, {"sales": 9}]
    client.insert(collection, list("abc"), [[2, 0], [1, 0], [0, 0]], rows)
    index = client.create_text_index(collection, ["title"])
    assert (index.attributes, index.language) == (("title",), "english")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while client.describe_text_index(collection).state != "ready":
        assert time.monotonic() < deadline, "the text index did not become ready"
        time.sleep(0.05)

    assert client.search(collection, text="red bicycle", text_operator="and").keys == ["a"]
    assert client.count(collection, text="bicycle", facets=["sales"]).facets == {"sales": [(4, 1)]}
    hybrid, ranked, plain = client.batch_search(
        collection, [{"key": "c", "text": "red"}, {"key": "c", "rank_by": "sqrt(attributes.sales)"}, {"key": "c"}]
    )
    assert (hybrid.keys, ranked.keys, plain.scores) == (list("acb"), list("cab"), None)
    np.testing.assert_equal(hybrid.scores, [1 / 63 + 1 / 61, 1 / 61, 1 / 62])
    np.testing.assert_equal(ranked.scores, [3, 2, np.nan])
    np.testing.assert_equal([hit.score for hit in ranked], [3, 2, np.nan])
    assert {hit.score for hit in plain} == {None}
    assert [key for key, _distance, _attributes in hybrid] == hybrid.keys
    client.drop_text_index(collection)
    with pytest.raises(veclog.NotFoundError):
        client.describe_text_index(collection)
