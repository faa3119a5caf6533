"""Upload, search, updates and takedowns in an image marketplace. Start a cluster first with `make run`."""

import argparse
import uuid

import numpy as np

import veclog

PHOTO_COUNT = 5000
DIMENSION = 768
NEAR_DUPLICATE_DISTANCE = 0.05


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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--address", default="127.0.0.1:7401", help="gRPC address of a gateway")
    with veclog.Client(parser.parse_args().address) as client:
        collection = f"example-{uuid.uuid4().hex}"
        client.create_collection(collection, dimension=DIMENSION, metric="cosine", shard_count=8)
        try:
            run_example(client, collection)
        finally:
            client.drop_collection(collection)


if __name__ == "__main__":
    main()
