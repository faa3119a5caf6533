"""The backend of an image marketplace: uploads, takedowns, its search page and a model switch.

Start a cluster with `make run`.
"""

import argparse
import json
import time
import uuid
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Literal

import numpy as np
from numpy.typing import NDArray

import veclog

PHOTO_COUNT = 5000
DIMENSION = 768
NEAR_DUPLICATE_DISTANCE = 0.05
PAGE_SIZE = 2
ATTRIBUTE_TYPES = {
    "title": "string",
    "keywords": "list<string>",
    "licence": "string",
    "contributor": "string",
    "shoot": "integer",
    "sales": "integer",
    "created": "timestamp",
}


def run_example(client: veclog.Client, collection: str) -> None:
    # Random vectors stand in for the output of an image embedding model.
    generator = np.random.default_rng(seed=1)
    embeddings = generator.standard_normal((PHOTO_COUNT, DIMENSION), np.float32)

    def find_near_duplicates(condition: str | None = None) -> list[str]:
        return client.search(collection, embeddings[42], max_distance=NEAR_DUPLICATE_DISTANCE, filter=condition).keys

    keys = [f"photo-{index}" for index in range(PHOTO_COUNT)]
    details = [{"licence": "editorial", "contributor": f"c-{index % 50}"} for index in range(PHOTO_COUNT)]
    client.insert(collection, keys, embeddings, details, versions=[1] * PHOTO_COUNT)
    print(f"Uploaded {client.count(collection).row_count} photos.")

    # No wait is needed: every search sees the earlier writes of the same client.
    edited_copy = embeddings[42] + 0.1 * generator.standard_normal(DIMENSION)
    client.insert(collection, ["copy-of-42"], [edited_copy], [{"licence": "commercial"}])
    print("Near-duplicates of photo-42:", find_near_duplicates())
    print("The same, with a commercial licence:", find_near_duplicates('attributes.licence == "commercial"'))

    client.insert(collection, ["copy-of-42"], [generator.standard_normal(DIMENSION)], [{"licence": "commercial"}])
    print("After copy-of-42 is uploaded again as another image:", find_near_duplicates())

    client.delete(collection, ["photo-42"], versions=[2])
    print("After the takedown of photo-42:", find_near_duplicates())

    # An update sends no vector, and does not bring back a photo that was taken down.
    updated = client.update(collection, ["photo-7", "photo-42"], {"licence": "commercial"}, versions=[2, 3])
    print("A licence change skipped:", updated.skipped_keys)
    # A key keeps its version even after a takedown, so a queue may deliver the uploads again.
    late = client.insert(collection, ["photo-7", "photo-42"], embeddings[[7, 42]], versions=[1, 1])
    print("Late uploads of version 1 skipped:", late.skipped_keys)

    by_contributor = 'attributes.contributor == "c-17"'
    print(f"Contributor c-17 has {client.count(collection, filter=by_contributor).row_count} photos.")
    # to_pandas() and to_arrow() turn this into a table.
    portfolio = client.scan(collection, filter=by_contributor)
    print("The first of them:", min(portfolio.keys))
    print(f"The takedown of c-17 deleted {client.delete(collection, filter=by_contributor).deleted_count} photos.")


@dataclass(frozen=True)
class SearchPage:
    """All that the site needs to render one page of results and its sidebar."""

    hits: veclog.SearchResult
    # The number of photos with the words, and the values of the sidebar among them.
    sidebar: veclog.CountResult
    # For each hit, the most similar photo of another shoot.
    related_keys: list[str]


def build_filter(selections: Mapping[str, str]) -> str:
    """Return the filter for the values that the user has selected in the sidebar. JSON quoting is also valid CEL."""
    tests = []
    for name, value in selections.items():
        literal = json.dumps(value, ensure_ascii=False)
        tests.append(
            {"licence": f"attributes.licence == {literal}", "keywords": f"{literal} in attributes.keywords"}[name]
        )
    return " && ".join(tests)


def load_search_page(
    client: veclog.Client,
    collection: str,
    text: str,
    *,
    selections: Mapping[str, str] | None = None,
    embedding: NDArray[np.float64] | None = None,
    sort: Literal["relevance", "popular"] = "relevance",
    page_index: int = 0,
    page_token: str | None = None,
) -> SearchPage:
    """Serve one request of the search page. embedding is that of text, from the model that has embedded the photos."""
    condition = build_filter(selections or {})
    hits = client.search(
        collection,
        embedding,
        text=text,
        filter=condition,
        rank_by="text_score * log(2.0 + attributes.sales)" if sort == "popular" else None,
        group_by="shoot",
        top_k=PAGE_SIZE,
        offset=PAGE_SIZE * page_index,
        page_token=page_token,
        output_attributes=["title", "shoot"],
    )
    sidebar = client.count(collection, text=text, filter=condition, facets=["licence", "keywords"], facet_limit=3)
    searches: list[veclog.Search] = [
        {"key": hit.key, "filter": f"attributes.shoot != {hit.attributes['shoot']}"} for hit in hits
    ]
    related = client.batch_search(collection, searches, top_k=1) if searches else []
    return SearchPage(hits, sidebar, [key for result in related for key in result.keys])


def show_search_page(client: veclog.Client, collection: str) -> None:
    # Four shoots of 50 similar photos each, at increasing distances from the embedding of the query.
    query, direction = np.eye(2, DIMENSION)
    titles = ["Cyclist at dawn", "Red bicycle by a canal", "Bicycles on a street in a café district", "Red car"]
    keys = [f"shoot-{shoot}-{frame}" for shoot in range(len(titles)) for frame in range(50)]
    details = [
        {
            "shoot": index // 50,
            "title": titles[index // 50],
            "keywords": ["outdoor", "city" if index >= 50 else "sport"],
            "licence": "commercial" if index % 5 == 0 else "editorial",
            "contributor": "c-cycling",
            "sales": 900 if index == 120 else index % 7,
            "created": datetime(2026, 1, 1, tzinfo=UTC) + timedelta(hours=index),
        }
        for index in range(len(keys))
    ]
    client.insert(collection, keys, query + np.outer(np.arange(len(keys)) / 200, direction), details)

    first = load_search_page(client, collection, "red bicycle", embedding=query)
    print(f"{first.sidebar.row_count} photos match. Page 1, with one photo of each shoot:", first.hits.keys)
    for name, values in first.sidebar.facets.items():
        print(f"  {name}:", ", ".join(f"{value} ({row_count})" for value, row_count in values))
    print("  Related photos for each hit:", first.related_keys)
    token = first.hits.next_page_token
    second = load_search_page(client, collection, "red bicycle", embedding=query, page_index=1, page_token=token)
    print("Page 2:", second.hits.keys)
    popular = load_search_page(client, collection, "bicycle", selections={"licence": "commercial"}, sort="popular")
    print("Popular bicycles with a commercial licence:", popular.hits.keys)

    by_contributor = 'attributes.contributor == "c-cycling"'
    newest = client.scan(collection, filter=by_contributor, order_by="created", descending=True, limit=PAGE_SIZE)
    print("The contributor's newest photos:", newest.keys)

    try:
        client.search(collection, query, filter='attributes.license == "editorial"')
    except veclog.InvalidArgumentError as error:
        print("A typo:", error)


def switch_model(client: veclog.Client, alias: str, successor: str) -> None:
    """Copy an idle collection with new embeddings. reembed.py also handles concurrent writes."""
    photos = client.scan(alias, include_vector=True)
    assert photos.vectors is not None
    # Truncated vectors stand in for the output of a smaller model.
    client.insert(
        successor, photos.keys, photos.vectors[:, : DIMENSION // 2], photos.attributes, versions=photos.versions
    )
    client.set_alias(alias, successor)
    dimension, row_count = client.describe_collection(alias).dimension, client.count(alias).row_count
    print(f"After the switch, the alias has {row_count} photos of {dimension} dimensions.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--address", default="127.0.0.1:7401", help="gRPC address of a gateway")
    with veclog.Client(parser.parse_args().address) as client:
        alias = f"example-{uuid.uuid4().hex}"
        dimensions = {f"{alias}-v1": DIMENSION, f"{alias}-v2": DIMENSION // 2}
        for name, dimension in dimensions.items():
            client.create_collection(
                name,
                dimension=dimension,
                metric="cosine",
                shard_count=8,
                attribute_types=ATTRIBUTE_TYPES,
                tombstone_retention_seconds=7 * 86400,
            )
            client.create_text_index(name, ["title", "keywords"])
            while client.describe_text_index(name).state != "ready":
                time.sleep(0.1)
        try:
            # The application uses only the alias.
            client.set_alias(alias, f"{alias}-v1")
            run_example(client, alias)
            show_search_page(client, alias)
            switch_model(client, alias, f"{alias}-v2")
        finally:
            client.delete_alias(alias)
            for name in dimensions:
                client.drop_collection(name)


if __name__ == "__main__":
    main()
