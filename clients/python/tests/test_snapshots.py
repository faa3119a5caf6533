"""Snapshots and dropped collections on a real cluster."""

from datetime import timedelta

import pytest

import veclog


def test_snapshot_and_undrop_return_their_rows(client: veclog.Client, collection: str) -> None:
    client.insert(collection, ["a"], [[1, 2]])
    snapshot = client.create_snapshot(collection, "first", retention_seconds=3600)
    assert snapshot.expire_time is not None
    assert snapshot.expire_time - snapshot.create_time >= timedelta(hours=1)
    assert client.list_snapshots(collection) == [snapshot]
    client.insert(collection, ["b"], [[3, 4]])
    with pytest.raises(veclog.ConflictError):
        client.restore_snapshot(collection, "first")
    copy = client.restore_snapshot(collection, "first", target_name=f"{collection}-copy")
    assert client.get(copy.name, ["a", "b"]).keys == ["a"]
    client.delete_snapshot(collection, "first")
    with pytest.raises(veclog.NotFoundError):
        client.delete_snapshot(collection, "first")

    client.drop_collection(collection)
    assert [snapshot.kind for snapshot in client.list_snapshots(collection)] == ["drop"]
    assert client.undrop_collection(collection).id != snapshot.collection_id
    client.insert(collection, ["c"], [[5, 6]])
    assert client.get(collection, ["a", "b", "c"]).keys == ["a", "b", "c"]

    client.drop_collection(copy.name)
    client.drop_collection(copy.name, purge=True)
    with pytest.raises(veclog.NotFoundError):
        client.undrop_collection(copy.name)


def test_schedule_is_set_and_removed(client: veclog.Client, collection: str) -> None:
    for schedule in [veclog.SnapshotSchedule(interval_seconds=3600, retention_seconds=7200), None]:
        client.set_snapshot_schedule(collection, schedule)
        assert client.get_snapshot_schedule(collection) == schedule
