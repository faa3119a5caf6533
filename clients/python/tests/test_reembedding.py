"""The procedure of docs/integrating.md."""

import itertools
import random
import runpy
from typing import Any
from unittest import mock

import pytest
from conftest import REPOSITORY

import veclog

backfill_collection = runpy.run_path(str(REPOSITORY / "clients/python/examples/reembed.py"))["backfill_collection"]


def test_backfill_undoes_no_concurrent_write(client: veclog.Client, collection: str) -> None:
    alias, target = f"a{collection}", f"b{collection}"
    keys, revisions, generator = [f"photo-{index}" for index in range(1500)], itertools.count(1), random.Random(1)
    client.insert(collection, keys, [[0, 0]] * len(keys), [{"revision": 0, "image": 0}] * len(keys))
    old_id = client.set_alias(alias, collection).collection_id
    client.create_collection(target, dimension=3, metric="l2", shard_count=3)

    def write_both(key: str) -> None:
        revision, operation = next(revisions), generator.choice(["insert", "update", "delete"])
        for name, dimension in ((collection, 2), (target, 3)):
            if operation == "insert":
                client.insert(name, [key], [[revision] * dimension], [{"revision": revision, "image": revision}])
            elif operation == "update":
                client.update(name, [key], {"revision": revision, f"field{revision % 2}": revision})
            else:
                client.delete(name, [key])

    def embed_rows(page_keys: list[str], attributes: list[veclog.Attributes]) -> list[list[float]]:
        # These writes fall between the read of the rows and their insert.
        for key in generator.choices(page_keys[:30], k=min(40, len(page_keys) // 2)):
            write_both(key)
        return [[float(str(values["image"]))] * 3 for values in attributes]

    backfill_collection(client, collection, target, embed_rows)
    client.set_alias(alias, target)

    old, new = client.get(alias, keys, expected_id=old_id), client.get(alias, keys)
    assert len(keys) - 100 < len(old) < len(keys)
    assert (new.keys, new.attributes) == (old.keys, old.attributes)
    assert new.vectors.shape[1] == 3 and new.vectors[:, 0].tolist() == old.vectors[:, 0].tolist()
    client.delete_alias(alias)
    client.drop_collection(target)


def test_repeated_backfill_removes_a_row_that_was_deleted_meanwhile(client: veclog.Client, collection: str) -> None:
    target = f"b{collection}"
    client.insert(collection, ["kept", "deleted"], [[0, 0]] * 2, [{"revision": 1}] * 2)
    client.create_collection(target, dimension=3, metric="l2", shard_count=3)

    def embed_rows(page_keys: list[str], _: list[veclog.Attributes]) -> list[list[float]]:
        for name in (collection, target):
            client.delete(name, ["deleted"])
        return [[1.0] * 3] * len(page_keys)

    with mock.patch.object(client, "get", side_effect=InterruptedError), pytest.raises(InterruptedError):
        backfill_collection(client, collection, target, embed_rows)
    assert client.get(target, ["deleted"]).keys == ["deleted"]
    backfill_collection(client, collection, target, lambda keys, _: [[1.0] * 3] * len(keys))
    assert client.get(target, ["kept", "deleted"]).keys == ["kept"]
    client.drop_collection(target)


def test_backfill_removes_a_taken_down_row_whose_copy_was_updated(client: veclog.Client, collection: str) -> None:
    target, revisions, get_rows = f"b{collection}", iter([2, 3]), client.get
    client.insert(collection, ["deleted"], [[0, 0]], [{"revision": 1}])
    client.create_collection(target, dimension=3, metric="l2", shard_count=3)

    def embed_rows(page_keys: list[str], _: list[veclog.Attributes]) -> list[list[float]]:
        for name in (collection, target):
            client.delete(name, page_keys)
        return [[1.0] * 3]

    def update_and_get(name: str, keys: list[str], **options: Any) -> veclog.GetResult:
        if name == collection and (revision := next(revisions, None)):
            for updated_name in (collection, target):
                client.update(updated_name, ["deleted"], {"revision": revision})
        return get_rows(name, keys, **options)

    with mock.patch.object(client, "get", side_effect=update_and_get):
        backfill_collection(client, collection, target, embed_rows)
    assert client.get(target, ["deleted"]).keys == []
    client.drop_collection(target)
