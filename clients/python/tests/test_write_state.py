"""Demotion, promotion and the switch of a mirror on a real cluster."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import Cluster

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


def test_writes_continue_through_a_switch(cluster: Cluster, client: veclog.Client, collection: str) -> None:
    alias, target = f"{collection}-live", f"{collection}-new"
    assert cluster.run_command("collection", "tombstone-retention", collection, "1h").returncode == 0
    client.set_alias(alias, collection)
    row_count = 0
    with ThreadPoolExecutor() as executor:
        switch = executor.submit(cluster.run_command, "mirror", alias, target, "--switch-alias", alias)
        while not switch.done():
            client.insert(alias, [str(row_count)], [[1, 2]])
            row_count += 1
    assert switch.result().returncode == 0, switch.result().stderr
    assert client.describe_collection(alias).name == target
    assert client.count(alias, consistency="strong").row_count == row_count
    client.delete_alias(alias)


def test_deletes_by_filter_continue_through_a_switch(cluster: Cluster, client: veclog.Client, collection: str) -> None:
    alias, target = f"{collection}-live", f"{collection}-new"
    assert cluster.run_command("collection", "tombstone-retention", collection, "1h").returncode == 0
    client.set_alias(alias, collection)
    client.insert(alias, ["kept", "deleted"], [[1, 2], [3, 4]])
    with ThreadPoolExecutor() as executor:
        switch = executor.submit(cluster.run_command, "mirror", alias, target, "--switch-alias", alias)
        while not switch.done():
            client.delete(alias, filter='key == "deleted"')
    assert switch.result().returncode == 0, switch.result().stderr
    assert client.get(target, ["kept", "deleted"], consistency="strong").keys == ["kept"]
    client.delete_alias(alias)
