"""Copies a collection into one for a new embedding model while both take writes. See docs/integrating.md."""

from collections.abc import Callable, Iterator

from numpy.typing import ArrayLike

import veclog

EmbedFunction = Callable[[list[str], list[veclog.Attributes]], ArrayLike]


def backfill_collection(client: veclog.Client, source: str, target: str, embed_rows: EmbedFunction) -> None:
    """Give target every row of source, with the vectors that embed_rows computes from their keys and attributes."""
    for rows in scan_pages(client, source):
        while rows:
            rows = copy_rows(client, source, target, rows, embed_rows)
    # An earlier run may have stopped between its insert of a row and its check of source.
    for rows in scan_pages(client, target):
        remove_deleted_rows(client, source, target, rows)


def scan_pages(client: veclog.Client, collection: str) -> Iterator[dict[str, veclog.Attributes]]:
    """Yield the attributes by key of each page that has rows."""
    cursor = ""
    while True:
        page = client.scan(collection, limit=1000, cursor=cursor, consistency="strong")
        if page.keys:
            yield dict(zip(page.keys, page.attributes, strict=True))
        if not (cursor := page.next_cursor):
            return


def copy_rows(
    client: veclog.Client, source: str, target: str, rows: dict[str, veclog.Attributes], embed_rows: EmbedFunction
) -> dict[str, veclog.Attributes]:
    """Write rows to target, remove those that source has lost meanwhile, and return those that it has changed."""
    keys, attributes = list(rows), list(rows.values())
    client.insert(
        target, keys, embed_rows(keys, attributes), attributes, condition="attributes.revision <= new.revision"
    )
    current_rows = remove_deleted_rows(client, source, target, rows)
    return {key: current for key, current in current_rows.items() if current != rows[key]}


def remove_deleted_rows(
    client: veclog.Client, source: str, target: str, rows: dict[str, veclog.Attributes]
) -> dict[str, veclog.Attributes]:
    """Remove from target those of rows that source lacks, and return the others as source has them."""
    current_rows: dict[str, veclog.Attributes] = {}
    while rows:
        current_rows |= get_rows(client, source, list(rows))
        skipped_keys: list[str] = []
        for key in rows.keys() - current_rows.keys():
            condition = f"attributes.revision <= {rows[key]['revision']!r}"
            skipped_keys += client.delete(target, [key], condition=condition).skipped_keys
        # A higher revision is a new upload, which source has too, or an update that only the copy has taken.
        rows = get_rows(client, target, skipped_keys)
    return current_rows


def get_rows(client: veclog.Client, collection: str, keys: list[str]) -> dict[str, veclog.Attributes]:
    """Return the current attributes of those keys that exist."""
    stored = client.get(collection, keys, consistency="strong")
    return dict(zip(stored.keys, stored.attributes, strict=True))
