"""Uploads, result pages, takedowns and a model switch in an image marketplace. Start a cluster with `make run`."""

import argparse
import uuid

import numpy as np

import veclog

PHOTO_COUNT = 5000
DIMENSION = 768
NEAR_DUPLICATE_DISTANCE = 0.05
ATTRIBUTE_TYPES = {"licence": "string", "contributor": "string", "revision": "integer", "shoot": "integer"}


def run_example(client: veclog.Client, collection: str) -> None:
    # Random vectors stand in for the output of an image embedding model.
    generator = np.random.default_rng(seed=1)
    embeddings = generator.standard_normal((PHOTO_COUNT, DIMENSION), np.float32)

    def find_near_duplicates(condition: str | None = None) -> list[str]:
        return client.search(collection, embeddings[42], max_distance=NEAR_DUPLICATE_DISTANCE, filter=condition).keys

    keys = [f"photo-{index}" for index in range(PHOTO_COUNT)]
    details = [
        {"licence": "editorial", "contributor": f"c-{index % 50}", "revision": 1} for index in range(PHOTO_COUNT)
    ]
    client.insert(collection, keys, embeddings, details)
    print(f"Uploaded {client.count(collection).row_count} photos.")

    # No wait is needed: every search sees the earlier writes of the same client.
    edited_copy = embeddings[42] + 0.1 * generator.standard_normal(DIMENSION)
    client.insert(collection, ["copy-of-42"], [edited_copy], [{"licence": "commercial"}])
    print("Near-duplicates of photo-42:", find_near_duplicates())
    print("The same, with a commercial licence:", find_near_duplicates('attributes.licence == "commercial"'))

    client.insert(collection, ["copy-of-42"], [generator.standard_normal(DIMENSION)], [{"licence": "commercial"}])
    print("After copy-of-42 is uploaded again as another image:", find_near_duplicates())

    client.delete(collection, ["photo-42"])
    print("After the takedown of photo-42:", find_near_duplicates())

    # An update sends no vector, and does not bring back a photo that was taken down.
    updated = client.update(collection, ["photo-7", "photo-42"], {"licence": "commercial", "revision": 2})
    print("A licence change skipped:", updated.skipped_keys)
    is_newer = "attributes.revision < new.revision"
    late = client.insert(collection, ["photo-7"], embeddings[7:8], [details[7]], condition=is_newer)
    print("A late upload of revision 1 skipped:", late.skipped_keys)

    by_contributor = 'attributes.contributor == "c-17"'
    print(f"Contributor c-17 has {client.count(collection, filter=by_contributor).row_count} photos.")
    # to_pandas() and to_arrow() turn this into a table.
    portfolio = client.scan(collection, filter=by_contributor)
    print("The first of them:", min(portfolio.keys))
    print(f"The takedown of c-17 deleted {client.delete(collection, filter=by_contributor).deleted_count} photos.")


def show_result_pages(client: veclog.Client, collection: str) -> None:
    # Four shoots of 50 similar photos each, at increasing distances from the query.
    query, direction = np.eye(2, DIMENSION)
    keys = [f"shoot-{shoot}-{frame}" for shoot in range(4) for frame in range(50)]
    embeddings = query + np.outer(np.arange(len(keys)) / 200, direction)
    client.insert(collection, keys, embeddings, [{"shoot": index // 50} for index in range(len(keys))])

    print("The nearest photos:", client.search(collection, query, top_k=3).keys)
    page_token = None
    for page_index in range(2):
        page = client.search(collection, query, top_k=2, group_by="shoot", offset=2 * page_index, page_token=page_token)
        page_token = page.next_page_token
        print(f"Page {page_index + 1}, with one photo of each shoot:", page.keys)
    related = client.batch_search(collection, [{"key": key} for key in page.keys], top_k=2, group_by="shoot")
    print("Related photos for each hit, in one call:", [result.keys[1] for result in related])

    try:
        client.search(collection, query, filter='attributes.license == "editorial"')
    except veclog.InvalidArgumentError as error:
        print("A typo:", error)


def switch_model(client: veclog.Client, alias: str, successor: str) -> None:
    """Copy an idle collection with new embeddings. reembed.py also handles concurrent writes."""
    photos = client.scan(alias, include_vector=True)
    assert photos.vectors is not None
    # Truncated vectors stand in for the output of a smaller model.
    client.insert(successor, photos.keys, photos.vectors[:, : DIMENSION // 2], photos.attributes)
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
                name, dimension=dimension, metric="cosine", shard_count=8, attribute_types=ATTRIBUTE_TYPES
            )
        try:
            # The application uses only the alias.
            client.set_alias(alias, f"{alias}-v1")
            run_example(client, alias)
            show_result_pages(client, alias)
            switch_model(client, alias, f"{alias}-v2")
        finally:
            client.delete_alias(alias)
            for name in dimensions:
                client.drop_collection(name)


if __name__ == "__main__":
    main()
