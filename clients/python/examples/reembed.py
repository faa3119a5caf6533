"""Keeps a collection for a new embedding model equal to a live one, by its change feed. See docs/integrating.md."""

import json
import os
import threading
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from dataclasses import asdict, dataclass, field
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike

import veclog

EmbedFunction = Callable[[list[str], list[veclog.Attributes]], ArrayLike]
ProgressFunction = Callable[[int, int], None]

PAGE_SIZE = 1000
WAIT_SECONDS = 1


@dataclass
class Checkpoint:
    """The stored progress of one part of the source."""

    target_id: str
    cursor: str = ""
    # The keys of the page that is being written, and those of each page during which an earlier run has ended.
    pending_keys: list[str] = field(default_factory=list)
    interrupted_keys: list[str] = field(default_factory=list)
    # The hexadecimal producer ID of the client that writes pending_keys.
    producer_id: str = ""

    def save(self, path: Path) -> None:
        """Replace the file at path atomically."""
        temporary_path = path.with_suffix(".tmp")
        with temporary_path.open("w") as output:
            json.dump(asdict(self), output)
            output.flush()
            os.fsync(output.fileno())
        temporary_path.replace(path)


@dataclass
class Reembedding:
    """Copies source to target with the vectors that embed_rows computes from keys and attributes.

    Both collections need a tombstone retention, which in source must exceed the longest interruption. Only one process
    may run with a checkpoint_directory. report_progress receives a part and an upper bound on its remaining changes.
    """

    client: veclog.Client
    source: str
    target: str
    embed_rows: EmbedFunction
    checkpoint_directory: Path
    part_count: int = 8
    report_progress: ProgressFunction = lambda _part, _remaining_count: None
    _is_finishing: threading.Event = field(default_factory=threading.Event, init=False)
    _is_aborted: threading.Event = field(default_factory=threading.Event, init=False)

    def request_finish(self) -> None:
        """Make follow_source return once target has every write that source has acknowledged by now."""
        self._is_finishing.set()

    def follow_source(self) -> None:
        """Follow all parts in parallel, from their checkpoints, until request_finish or an error."""
        self.checkpoint_directory.mkdir(parents=True, exist_ok=True)
        part_count = min(self.part_count, self.client.describe_collection(self.source).shard_count)
        target_id = self.client.describe_collection(self.target).id
        self._is_aborted.clear()
        with ThreadPoolExecutor(part_count) as executor:
            parts = [executor.submit(self._follow_part, part, part_count, target_id) for part in range(part_count)]
            try:
                wait(parts, return_when=FIRST_EXCEPTION)
            finally:
                self._is_aborted.set()
        for result in parts:
            result.result()

    def _follow_part(self, part: int, part_count: int, target_id: str) -> None:
        path = self.checkpoint_directory / f"part-{part}-of-{part_count}.json"
        checkpoint = Checkpoint(**json.loads(path.read_text())) if path.exists() else Checkpoint(target_id)
        if checkpoint.target_id != target_id:
            raise ValueError(f"{path} belongs to the target with ID {checkpoint.target_id}, expected {target_id}")
        own_producer_id = self.client.producer_id.hex()
        if checkpoint.pending_keys and checkpoint.producer_id not in ("", own_producer_id):
            # The requests of a killed process can still be in transit.
            self.client.close_producer(self.target, bytes.fromhex(checkpoint.producer_id), expected_id=target_id)
        checkpoint.producer_id = own_producer_id
        checkpoint.interrupted_keys = sorted({*checkpoint.interrupted_keys, *checkpoint.pending_keys})
        # A stale first page could be older than the rows that an earlier run has copied.
        is_first_page = True
        while not self._is_aborted.is_set():
            is_finishing = self._is_finishing.is_set()
            page = self.client.changes(
                self.source,
                checkpoint.cursor,
                limit=PAGE_SIZE,
                part=part,
                part_count=part_count,
                omit_vectors=True,
                wait_seconds=0 if is_finishing else WAIT_SECONDS,
                consistency="strong" if is_finishing or is_first_page else "bounded",
            )
            is_first_page = False
            if page:
                checkpoint.pending_keys = page.keys + page.deleted_keys
                checkpoint.save(path)
                self._write_rows(page, target_id)
                self._delete_keys(page.deleted_keys, page.deleted_versions, target_id)
            if page.next_cursor != checkpoint.cursor:
                checkpoint.cursor, checkpoint.pending_keys = page.next_cursor, []
                checkpoint.save(path)
            self.report_progress(part, page.remaining_count)
            if is_finishing and page.is_caught_up:
                self._copy_keys_again(checkpoint.interrupted_keys, target_id)
                return

    def _write_rows(self, rows: veclog.GetResult, target_id: str) -> None:
        if not rows.keys:
            return
        vectors = np.asarray(self.embed_rows(rows.keys, rows.attributes))
        result = self.client.insert(
            self.target, rows.keys, vectors, rows.attributes, versions=rows.versions, expected_id=target_id
        )
        # A write without a version changes a row and keeps its version, so its copy needs such a write too.
        skipped_keys = set(result.skipped_keys)
        if indexes := [index for index, key in enumerate(rows.keys) if key in skipped_keys]:
            keys, attributes = [rows.keys[index] for index in indexes], [rows.attributes[index] for index in indexes]
            self.client.insert(self.target, keys, vectors[indexes], attributes, expected_id=target_id)
        versions = zip(rows.keys, rows.versions, strict=True)
        self._check_versions(
            {key: version for key, version in versions if not version or key in skipped_keys}, target_id
        )

    def _delete_keys(self, keys: list[str], versions: list[int | None], target_id: str) -> None:
        versioned = {key: version for key, version in zip(keys, versions, strict=True) if version}
        result = self.client.delete(self.target, versioned, versions=versioned.values(), expected_id=target_id)
        if skipped_keys := result.skipped_keys:
            # Only a live row shows its version, so a placeholder replaces each row or tombstone until the delete below.
            placeholders = np.ones((len(skipped_keys), self.client.describe_collection(self.target).dimension))
            self.client.insert(self.target, skipped_keys, placeholders, expected_id=target_id)
            self._check_versions({key: versioned[key] for key in skipped_keys}, target_id)
        plain_keys = [key for key in keys if key not in versioned]
        self.client.delete(self.target, plain_keys + skipped_keys, expected_id=target_id)

    def _check_versions(self, source_versions: dict[str, int | None], target_id: str) -> None:
        """Fail if a row that was written without a version has kept a higher one than it has in source.

        No write can lower a version, and the higher one would make target skip later writes of that key.
        """
        stored = self.client.get(self.target, source_versions, omit_vectors=True, expected_id=target_id)
        versions = zip(stored.keys, stored.versions, strict=True)
        if higher := {key: version for key, version in versions if (version or 0) > (source_versions[key] or 0)}:
            # Their tombstones expire, unlike the rows.
            self.client.delete(self.target, higher, expected_id=target_id)
            key, version = next(iter(higher.items()))
            raise ValueError(
                f"key {key!r} has version {version} in {self.target}, expected {source_versions[key]}: its tombstone "
                f"has expired only in {self.source}; start again with an empty target"
            )

    def _copy_keys_again(self, keys: list[str], target_id: str) -> None:
        """Undo the writes that a killed process had sent, and that have committed after those of a later run."""
        for start in range(0, len(keys), PAGE_SIZE):
            page_keys = keys[start : start + PAGE_SIZE]
            rows = self.client.get(self.source, page_keys, consistency="strong")
            self._write_rows(rows, target_id)
            self.client.delete(self.target, sorted(set(page_keys) - set(rows.keys)), expected_id=target_id)
