"""Facets, ordered scans and rankings on a real cluster."""

import uuid

import numpy as np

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
