"""Demotion and promotion on a real cluster."""

import pytest

import veclog


def test_demoted_collection_refuses_writes_until_its_promotion(client: veclog.Client, collection: str) -> None:
    client.insert(collection, ["a"], [[1, 2]])
    assert client.describe_collection(collection).write_state == veclog.WriteState()
    demoted = client.demote_collection(collection)
    assert demoted.mode == "standby"
    assert client.describe_collection(collection).write_state == demoted
    with pytest.raises(veclog.VeclogError, match="is a standby"):
        client.delete(collection, ["a"])
    assert client.promote_collection(collection).epoch > demoted.epoch
    client.insert(collection, ["b"], [[3, 4]])
    assert client.get(collection, ["a", "b"]).keys == ["a", "b"]
