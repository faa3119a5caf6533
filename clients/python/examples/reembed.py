"""Copies a collection into one for a new embedding model while both take writes. See docs/aliases.md."""

from collections.abc import Callable

from numpy.typing import ArrayLike

import veclog

EmbedFunction = Callable[[list[str], list[veclog.Attributes]], ArrayLike]


def backfill_collection(client: veclog.Client, source: str, target: str, embed_rows: EmbedFunction) -> None:
    """Give target every row of source, with the vectors that embed_rows computes from their keys and attributes."""
    cursor = ""
    while True:
        page = client.scan(source, limit=1000, cursor=cursor, consistency="strong")
        rows = dict(zip(page.keys, page.attributes, strict=True))
        while rows:
            rows = copy_rows(client, source, target, rows, embed_rows)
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
    stored = client.get(source, keys, consistency="strong")
    current_rows = dict(zip(stored.keys, stored.attributes, strict=True))
    for key in rows.keys() - current_rows.keys():
        client.delete(target, [key], condition=f"attributes.revision <= {rows[key]['revision']!r}")
    return {key: current for key, current in current_rows.items() if current != rows[key]}
