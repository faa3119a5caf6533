"""The procedure of docs/integrating.md."""

import itertools
import random
import runpy
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest
from conftest import REPOSITORY, TIMEOUT_SECONDS, Cluster
from test_retries import Failure
from test_write_outcomes import hold_first_write

import veclog

Reembedding = runpy.run_path(str(REPOSITORY / "clients/python/examples/reembed.py"))["Reembedding"]


@pytest.fixture
def target(client: veclog.Client, collection: str) -> Iterator[str]:
    name = f"b{collection}"
    client.set_tombstone_retention(collection, 3600)
    client.create_collection(name, dimension=3, metric="l2", shard_count=3, tombstone_retention_seconds=3600)
    yield name
    client.drop_collection(name)


def embed_rows(_: list[str], attributes: list[veclog.Attributes]) -> list[list[float]]:
    return [[float(str(values["image"]))] * 3 for values in attributes]


def read_state(client: veclog.Client, collection: str) -> dict[str, object]:
    state: dict[str, object] = {}
    for page in client.change_pages(collection, consistency="strong"):
        images = [vector[0] for vector in page.vectors.tolist()]
        state |= zip(page.keys, zip(images, page.attributes, page.versions, strict=True), strict=True)
        state |= zip(page.deleted_keys, page.deleted_versions, strict=True)
    return state


def test_target_follows_writes_that_go_only_to_the_source(
    cluster: Cluster, client: veclog.Client, collection: str, target: str, tmp_path: Path
) -> None:
    keys, generator = [f"photo-{index}" for index in range(3000)], random.Random(1)
    client.insert(collection, keys, [[0, 0]] * len(keys), [{"image": 0}] * len(keys))
    # The parts pass this barrier only if they embed concurrently.
    barrier, call_numbers = threading.Barrier(4, timeout=TIMEOUT_SECONDS), itertools.count()

    def embed_in_parallel(page_keys: list[str], attributes: list[veclog.Attributes]) -> list[list[float]]:
        if next(call_numbers) < barrier.parties:
            barrier.wait()
        return embed_rows(page_keys, attributes)

    job = Reembedding(client, collection, target, embed_in_parallel, tmp_path)
    with ThreadPoolExecutor() as executor:
        running = executor.submit(job.follow_source)
        try:
            for number in range(1, 300):
                key, versions = generator.choice(keys[:20]), generator.choice([None, [number]])
                operation = generator.choice(["insert", "update", "delete"])
                if operation == "insert":
                    client.insert(collection, [key], [[number] * 2], [{"image": number}], versions=versions)
                elif operation == "update":
                    client.update(collection, [key], {"title": number}, versions=versions)
                else:
                    client.delete(collection, [key], versions=versions)
            assert cluster.run_command("collection", "demote", collection).returncode == 0
        finally:
            job.request_finish()
        running.result()
    assert read_state(client, target) == read_state(client, collection)


def test_second_run_resumes_and_undoes_a_late_write_of_the_first(
    client: veclog.Client, collection: str, target: str, tmp_path: Path
) -> None:
    keys = [f"photo-{index}" for index in range(3500)]
    client.insert(collection, keys, [[0, 0]] * len(keys), [{"image": 0}] * len(keys))
    pages: list[list[str]] = []

    def embed_until_third_page(page_keys: list[str], attributes: list[veclog.Attributes]) -> list[list[float]]:
        pages.append(page_keys)
        if len(pages) == 3:
            raise InterruptedError
        return embed_rows(page_keys, attributes)

    with pytest.raises(InterruptedError):
        Reembedding(client, collection, target, embed_until_third_page, tmp_path, part_count=1).follow_source()
    copied_keys, late_key = {*pages[0], *pages[1]}, pages[2][0]
    client.delete(collection, [late_key, pages[0][0]])

    def send_late_write(_: int, remaining_count: int) -> None:
        if remaining_count == 0:
            client.insert(target, [late_key], [[0, 0, 0]], [{"image": 0}])

    job = Reembedding(client, collection, target, embed_until_third_page, tmp_path, 1, send_late_write)
    job.request_finish()
    job.follow_source()
    assert read_state(client, target) == read_state(client, collection)
    assert copied_keys.isdisjoint(itertools.chain(*pages[3:]))

    with pytest.raises(ValueError, match="belongs to the target with ID"):
        Reembedding(client, collection, collection, embed_rows, tmp_path, part_count=1).follow_source()


def copy_changes(client: veclog.Client, source: str, target: str, directory: Path) -> None:
    job = Reembedding(client, source, target, embed_rows, directory, part_count=1)
    job.request_finish()
    job.follow_source()


def test_write_of_a_killed_run_cannot_commit_after_the_next_run(
    cluster: Cluster, client: veclog.Client, collection: str, target: str, tmp_path: Path
) -> None:
    client.insert(collection, ["a"], [[0, 0]], [{"image": 0}])
    # The first client stays open, because a killed one cannot close its producer.
    with hold_first_write(cluster) as (address, release_attempt, failures), veclog.Client(address) as killed:
        failures[0] = Failure(grpc.StatusCode.INTERNAL)
        with pytest.raises(veclog.VeclogError):
            copy_changes(killed, collection, target, tmp_path)
        client.delete(collection, ["a"])
        copy_changes(client, collection, target, tmp_path)
        release_attempt()
    assert client.count(target, consistency="strong").row_count == 0


@pytest.mark.parametrize(("version", "is_deleted"), [(1, False), (None, False), (1, True)])
def test_higher_version_in_the_target_fails_the_run(
    client: veclog.Client, collection: str, target: str, tmp_path: Path, version: int | None, is_deleted: bool
) -> None:
    # This tombstone stands for one that has expired only in the source.
    client.delete(target, ["a"], versions=[9])
    client.insert(collection, ["a"], [[0, 0]], [{"image": 0}], versions=[version])
    if is_deleted:
        client.delete(collection, ["a"])
    with pytest.raises(ValueError, match="has version 9"):
        copy_changes(client, collection, target, tmp_path)
    assert client.count(target).row_count == 0
