"""Measure the insert rate of one Python thread on a temporary collection with 256 shards."""

import argparse
import time
import uuid

import numpy as np

import veclog


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--address", default="127.0.0.1:7401", help="gRPC address of a gateway")
    parser.add_argument("--dimension", type=int, default=768)
    parser.add_argument("--rows-per-call", type=int, default=20_000)
    parser.add_argument("--call-count", type=int, default=10)
    parser.add_argument("--attributes", action="store_true", help="add three attributes to each row")
    options = parser.parse_args()

    shape = (options.call_count, options.rows_per_call, options.dimension)
    vectors = np.random.default_rng().standard_normal(shape, np.float32)
    attributes = [{"licence": "editorial", "width": index, "safe": True} for index in range(options.rows_per_call)]
    with veclog.Client(options.address) as client:
        collection = f"insert-rate-{uuid.uuid4().hex}"
        client.create_collection(collection, dimension=options.dimension, metric="cosine")
        try:
            start_time, start_cpu_time = time.monotonic(), time.process_time()
            for call_index, matrix in enumerate(vectors):
                keys = [f"photo-{call_index}-{index}" for index in range(len(matrix))]
                client.insert(collection, keys, matrix, attributes if options.attributes else None)
            seconds, cpu_seconds = time.monotonic() - start_time, time.process_time() - start_cpu_time
            row_count = client.count(collection).row_count
        finally:
            client.drop_collection(collection)
    print(f"{row_count} rows: {row_count / seconds:.0f} rows/s, {1e6 * cpu_seconds / row_count:.1f} us of CPU per row")


if __name__ == "__main__":
    main()
