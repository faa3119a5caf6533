"""Builds a set of real 768-dimensional embeddings and its held-out queries for `veclog bench --vectors`."""

import argparse
import functools
import multiprocessing
import os
import random
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import torch
import transformers
from numpy.typing import NDArray

import debian_inputs

Vectors = NDArray[np.float32]

IMAGE_MODEL = "google/vit-base-patch16-224"
TEXT_MODEL = "sentence-transformers/all-mpnet-base-v2"


@functools.cache
def load_model(name: str) -> Any:
    torch.set_num_threads(1)
    transformers.logging.set_verbosity_error()
    transformers.logging.disable_progress_bar()
    return transformers.AutoModel.from_pretrained(name, add_pooling_layer=False).to(torch.bfloat16).eval()


def embed_images(images: Sequence[Path | debian_inputs.Pixels]) -> Vectors:
    """Returns the last hidden state of each image's class token."""
    batch_size = 5
    batches = []
    for start in range(0, len(images), batch_size):
        pixels = np.stack([debian_inputs.decode_image(image) for image in images[start : start + batch_size]])
        pixel_values = torch.from_numpy(pixels).permute(0, 3, 1, 2) / 127.5 - 1
        states = load_model(IMAGE_MODEL)(pixel_values=pixel_values.bfloat16()).last_hidden_state
        batches.append(states[:, 0].float().numpy())
    return np.concatenate(batches)


def embed_sentences(sentences: Sequence[str]) -> Vectors:
    """Returns the mean token state of each sentence. A batch has one token count, so it needs no padding."""
    batch_token_count = 1024
    model = load_model(TEXT_MODEL)
    token_ids = transformers.AutoTokenizer.from_pretrained(TEXT_MODEL)(list(sentences))["input_ids"]
    lengths = np.array([len(ids) for ids in token_ids])
    vectors = np.empty((len(sentences), model.config.hidden_size), np.float32)
    for length in np.unique(lengths):
        indexes = np.flatnonzero(lengths == length)
        for batch in np.array_split(indexes, 1 + len(indexes) * length // batch_token_count):
            states = model(input_ids=torch.tensor([token_ids[index] for index in batch])).last_hidden_state
            vectors[batch] = states.float().mean(dim=1).numpy()
    return vectors


@dataclass(frozen=True)
class EmbeddingSet:
    load_inputs: Callable[[Path], list[Any]]
    embed_inputs: Callable[[Sequence[Any]], Vectors]
    default_row_count: int
    query_count: int
    chunk_size: int


EMBEDDING_SETS = {
    "images": EmbeddingSet(debian_inputs.load_images, embed_images, 51_000, query_count=2000, chunk_size=250),
    "text": EmbeddingSet(debian_inputs.load_sentences, embed_sentences, 505_000, query_count=10_000, chunk_size=2500),
}


def save_atomically(path: Path, vectors: Vectors) -> None:
    temporary_path = path.with_suffix(".tmp.npy")
    np.save(temporary_path, vectors)
    temporary_path.replace(path)


def build_chunk(embedding_set: EmbeddingSet, inputs: Sequence[Any], path: Path) -> Path:
    """Saves the unit-length embeddings of inputs at path, unless an earlier run did."""
    if not path.exists():
        with torch.inference_mode():
            vectors = embedding_set.embed_inputs(inputs)
        save_atomically(path, vectors / np.linalg.norm(vectors, axis=1, keepdims=True))
    return path


def build_set(name: str, row_count: int, output_directory: Path, process_count: int) -> None:
    embedding_set = EMBEDDING_SETS[name]
    query_count, chunk_size = embedding_set.query_count, embedding_set.chunk_size
    inputs = embedding_set.load_inputs(output_directory / "packages")
    if not 0 < row_count <= len(inputs) - query_count:
        raise SystemExit(f"--rows is {row_count}, expected 1 to {len(inputs) - query_count}")
    random.Random(1).shuffle(inputs)

    chunks_directory = output_directory / f"{name}-chunks"
    chunks_directory.mkdir(exist_ok=True)
    starts = range(0, query_count + row_count, chunk_size)
    chunks = []
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        for path in executor.map(
            functools.partial(build_chunk, embedding_set),
            [inputs[start : start + chunk_size] for start in starts],
            [chunks_directory / f"{start}.npy" for start in starts],
        ):
            chunks.append(np.load(path))
            print(f"{name}: {len(chunks)} of {len(starts)} chunks", flush=True)

    # Distinct inputs can have equal embeddings, such as two files with the same pixels.
    vectors = np.concatenate(chunks)[: query_count + row_count]
    _, first_indexes = np.unique(vectors.view(f"V{vectors[0].nbytes}"), return_index=True)
    vectors = vectors[np.sort(first_indexes)]
    save_atomically(output_directory / f"{name}-queries.npy", vectors[:query_count])
    save_atomically(output_directory / f"{name}.npy", vectors[query_count:])
    print(f"{output_directory / name}.npy: {len(vectors) - query_count} rows, and {query_count} held-out queries")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=EMBEDDING_SETS)
    parser.add_argument("--rows", type=int, help="inputs to embed besides the queries (default: 51,000 or 505,000)")
    parser.add_argument("--output-directory", type=Path, default=Path(".cache/embeddings"))
    parser.add_argument("--processes", type=int, default=os.cpu_count(), help="single-threaded worker processes")
    arguments = parser.parse_args()
    row_count = EMBEDDING_SETS[arguments.name].default_row_count if arguments.rows is None else arguments.rows
    build_set(arguments.name, row_count, arguments.output_directory, arguments.processes)


if __name__ == "__main__":
    main()
