"""The change feed."""

import asyncio
import uuid

import pytest
from conftest import Cluster

import veclog


@pytest.mark.parametrize("vector_type", ["float32", "float16", "bfloat16", "int8"])
def test_page_has_the_stored_rows_and_the_deleted_keys(client: veclog.Client, vector_type: veclog.VectorType) -> None:
    name = f"test-{uuid.uuid4()}"
    created = client.create_collection(
        name,
        dimension=3,
        metric="l2",
        shard_count=1,
        vector_type=vector_type,
        attribute_types={"id": "integer"},
        tombstone_retention_seconds=60,
    )
    assert created.tombstone_retention_seconds == 60
    client.delete(name, ["absent"], versions=[7])
    vectors, attributes = (
        [[0.1, -2.7, 3.0], [4.0, 5.0, 6.0], [1.0, 1.0, 1.0]],
        [{"id": 2**60 + 1}, {"id": 2}, {"id": 3}],
    )
    client.insert(name, ["a", "b", "c"], vectors, attributes, versions=[5, None, None])
    client.delete(name, ["c"])

    page, stored = client.changes(name), client.get(name, ["a", "b"])
    assert (page.keys, page.versions, page.vectors.tolist()) == (["a", "b"], [5, None], stored.vectors.tolist())
    assert repr(page.attributes) == repr(attributes[:2])
    assert (page.deleted_keys, page.deleted_versions, len(page)) == (["absent", "c"], [7, None], 4)
    assert page.is_caught_up and page.remaining_count == 0
    assert client.changes(name, omit_vectors=True).vectors.shape == (2, 0)
    assert [len(page) for page in client.change_pages(name, limit=3)] == [3, 1]
    assert not client.changes(name, page.next_cursor, wait_seconds=0.01)
    client.drop_collection(name)


def test_errors_name_their_cause(client: veclog.Client, collection: str) -> None:
    with pytest.raises(veclog.VeclogError, match="requires a tombstone_retention"):
        client.changes(collection)
    assert client.set_tombstone_retention(collection, 90.5).tombstone_retention_seconds == 90.5
    with pytest.raises(veclog.InvalidArgumentError, match="wait_seconds is 61"):
        client.changes(collection, wait_seconds=61)
    with pytest.raises(veclog.InvalidArgumentError, match="part_count: value is 5"):
        next(client.change_pages(collection, part_count=5))
    cursor = client.changes(collection).next_cursor
    client.drop_collection(collection)
    client.create_collection(collection, dimension=2, metric="l2", shard_count=4, tombstone_retention_seconds=60)
    with pytest.raises(veclog.CursorExpiredError):
        client.changes(collection, cursor)


def test_asynchronous_iterator_follows_later_writes(cluster: Cluster, client: veclog.Client, collection: str) -> None:
    client.set_tombstone_retention(collection, 60)
    client.insert(collection, ["0"], [[0, 0]])

    async def follow_collection() -> list[str]:
        keys: list[str] = []
        async with veclog.AsyncClient(cluster.addresses) as follower:
            async for page in follower.change_pages(collection, wait_seconds=60):
                if len(keys := keys + page.keys) == 3:
                    break
                if page.keys:
                    await follower.insert(collection, [str(len(keys))], [[0, 0]])
        return keys

    assert asyncio.run(follow_collection()) == ["0", "1", "2"]
