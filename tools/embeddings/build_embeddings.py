"""Builds a set of real embeddings and its queries for `veclog bench --vectors`."""

import argparse
import functools
import multiprocessing
import os
import random
from collections.abc import Callable, Iterator, Sequence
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
CLIP_MODEL = "laion/CLIP-ViT-B-32-laion2B-s34B-b79K"
TEXT_QUERY_COUNT = 2000
# Without native instructions, bfloat16 is several times slower than float32.
COMPUTE_TYPE = torch.bfloat16 if torch.cpu._is_avx512_bf16_supported() else torch.float32


@functools.cache
def load_model(name: str) -> Any:
    torch.set_num_threads(1)
    transformers.logging.set_verbosity_error()
    transformers.logging.disable_progress_bar()
    options = {} if name == CLIP_MODEL else {"add_pooling_layer": False}
    return transformers.AutoModel.from_pretrained(name, **options).to(COMPUTE_TYPE).eval()


def iterate_pixel_batches(images: Sequence[Path | debian_inputs.Pixels], batch_size: int) -> Iterator[Any]:
    """Yields tensors of batch_size images, with values from 0 to 1 and the channel as the last axis."""
    for start in range(0, len(images), batch_size):
        pixels = np.stack([debian_inputs.decode_image(image) for image in images[start : start + batch_size]])
        yield torch.from_numpy(pixels) / 255


def embed_images(images: Sequence[Path | debian_inputs.Pixels]) -> Vectors:
    """Returns the last hidden state of each image's class token."""
    batches = []
    for pixels in iterate_pixel_batches(images, batch_size=5):
        pixel_values = (2 * pixels - 1).permute(0, 3, 1, 2).to(COMPUTE_TYPE)
        batches.append(load_model(IMAGE_MODEL)(pixel_values=pixel_values).last_hidden_state[:, 0].float().numpy())
    return np.concatenate(batches)


def embed_clip_images(images: Sequence[Path | debian_inputs.Pixels]) -> Vectors:
    mean = torch.tensor(transformers.image_utils.OPENAI_CLIP_MEAN)
    deviation = torch.tensor(transformers.image_utils.OPENAI_CLIP_STD)
    batches = []
    for pixels in iterate_pixel_batches(images, batch_size=25):
        pixel_values = ((pixels - mean) / deviation).permute(0, 3, 1, 2).to(COMPUTE_TYPE)
        batches.append(load_model(CLIP_MODEL).get_image_features(pixel_values).pooler_output.float().numpy())
    return np.concatenate(batches)


def embed_clip_texts(texts: Sequence[str]) -> Vectors:
    tokens = transformers.AutoTokenizer.from_pretrained(CLIP_MODEL)(list(texts), padding=True, return_tensors="pt")
    return np.asarray(load_model(CLIP_MODEL).get_text_features(**tokens).pooler_output.float(), np.float32)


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
    # These give the short text queries, whose distribution differs from that of the rows.
    load_text_queries: Callable[[Path], list[str]] | None = None
    embed_text_queries: Callable[[Sequence[str]], Vectors] = embed_sentences


EMBEDDING_SETS = {
    "images": EmbeddingSet(debian_inputs.load_images, embed_images, 51_000, query_count=2000, chunk_size=250),
    "text": EmbeddingSet(
        debian_inputs.load_sentences,
        embed_sentences,
        505_000,
        query_count=10_000,
        chunk_size=2500,
        load_text_queries=debian_inputs.load_keyword_queries,
    ),
    "clip": EmbeddingSet(
        functools.partial(
            debian_inputs.load_images,
            png_packages=debian_inputs.PICTURE_PACKAGES + debian_inputs.ICON_AND_GAME_PACKAGES,
        ),
        embed_clip_images,
        120_000,
        query_count=2000,
        chunk_size=250,
        load_text_queries=debian_inputs.load_image_queries,
        embed_text_queries=embed_clip_texts,
    ),
}


def save_atomically(path: Path, vectors: Vectors) -> None:
    temporary_path = path.with_suffix(".tmp.npy")
    np.save(temporary_path, vectors)
    temporary_path.replace(path)


def build_chunk(embed_inputs: Callable[[Sequence[Any]], Vectors], inputs: Sequence[Any], path: Path) -> Path:
    """Saves the unit-length embeddings of inputs at path, unless an earlier run did."""
    if not path.exists():
        with torch.inference_mode():
            vectors = embed_inputs(inputs)
        save_atomically(path, vectors / np.linalg.norm(vectors, axis=1, keepdims=True))
    return path


def build_set(name: str, row_count: int, output_directory: Path, process_count: int) -> None:
    embedding_set = EMBEDDING_SETS[name]
    query_count, chunk_size = embedding_set.query_count, embedding_set.chunk_size
    inputs = embedding_set.load_inputs(output_directory / "packages")
    if not 0 < row_count <= len(inputs) - query_count:
        raise SystemExit(f"--rows is {row_count}, expected 1 to {len(inputs) - query_count}")
    random.Random(1).shuffle(inputs)

    if embedding_set.load_text_queries:
        texts = embedding_set.load_text_queries(output_directory / "packages")
        texts = random.Random(1).sample(texts, min(len(texts), TEXT_QUERY_COUNT))
        (output_directory / f"{name}-text-queries.txt").write_text("".join(f"{text}\n" for text in texts))
        build_chunk(embedding_set.embed_text_queries, texts, output_directory / f"{name}-text-queries.npy")

    chunks_directory = output_directory / f"{name}-chunks"
    chunks_directory.mkdir(exist_ok=True)
    starts = range(0, query_count + row_count, chunk_size)
    chunks = []
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        for path in executor.map(
            functools.partial(build_chunk, embedding_set.embed_inputs),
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
    parser.add_argument("--rows", type=int, help="inputs to embed besides the queries (default: see README.md)")
    parser.add_argument("--output-directory", type=Path, default=Path(".cache/embeddings"))
    parser.add_argument("--processes", type=int, default=os.cpu_count(), help="single-threaded worker processes")
    arguments = parser.parse_args()
    row_count = EMBEDDING_SETS[arguments.name].default_row_count if arguments.rows is None else arguments.rows
    build_set(arguments.name, row_count, arguments.output_directory, arguments.processes)


if __name__ == "__main__":
    main()
