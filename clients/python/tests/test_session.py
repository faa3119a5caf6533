"""A client's reads include its own writes, under every name of their collection."""

import json
import os
import signal
import time
import urllib.request
from pathlib import Path

from conftest import TIMEOUT_SECONDS, run_cluster

import veclog
from veclog._session import Session
from veclog._token import Token, encode_token


def test_search_by_key_through_an_alias_sees_an_insert_by_name(tmp_path: Path) -> None:
    with (
        run_cluster(tmp_path, "--fault-injection") as cluster,
        veclog.Client(cluster.addresses, timeout=TIMEOUT_SECONDS) as client,
    ):
        client.create_collection("photos", dimension=1, metric="l2", shard_count=1)
        client.set_alias("live", "photos")
        # The first reads of a new gateway are all strong.
        time.sleep(1)
        rules = json.dumps([{"point": "subscription.deliver", "action": "delay", "delay_ns": 500_000_000}]).encode()
        for node in json.loads((tmp_path / "cluster.json").read_text())["nodes"]:
            if node["role"] == "query":
                url = f"http://{node['admin_address']}/debug/faults"
                urllib.request.urlopen(urllib.request.Request(url, rules, method="PUT")).close()
        client.insert("photos", ["a"], [[1]])
        assert client.search("live", key="a").keys == ["a"]


def test_session_keeps_recent_positions_of_every_former_target() -> None:
    session = Session()
    for collection_id in range(1, 13):
        session.add_position("alias", encode_token(Token(collection_id, {0: 2})))
    session.add_position("first", encode_token(Token(1, {0: 1})))
    assert session.has_unsent_positions("first", 1, set())
    assert session.get_positions("first") == {1: encode_token(Token(1, {0: 2}))}


def test_read_is_repeated_if_its_collection_is_evicted_during_its_response() -> None:
    session = Session()
    session.add_position("photos", encode_token(Token(1, {0: 7})))
    for collection_id in range(1, 6):
        session.add_position("alias", encode_token(Token(collection_id, {0: 3})))
    assert session.has_unsent_positions("alias", 1, set())


def test_former_target_is_read_without_meta_nodes(tmp_path: Path) -> None:
    with run_cluster(tmp_path, "--no-restart") as cluster, veclog.Client(cluster.addresses) as client:
        former = client.create_collection(
            "v1", dimension=1, metric="l2", shard_count=1, attribute_types={"a": "integer"}
        )
        client.create_collection("v2", dimension=1, metric="l2", shard_count=1)
        client.insert("v1", ["a"], [[1]], [{"a": 7}])
        for name in ("v1", "v2"):
            client.set_alias("live", name)
        for node in json.loads((tmp_path / "cluster.json").read_text())["nodes"]:
            if node["role"] == "meta":
                os.kill(node["pid"], signal.SIGKILL)
        assert repr(client.get("live", ["a"], expected_id=former.id).attributes) == "[{'a': 7}]"
