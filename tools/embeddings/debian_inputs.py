"""Distinct images, sentences and short text queries from Debian packages. README.md credits the packages."""

import gzip
import hashlib
import itertools
import random
import re
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from PIL import Image

Pixels = NDArray[np.uint8]

IMAGE_SIZE = 224
MAX_PIXEL_COUNT = 20_000_000
MIN_WORD_COUNT, MAX_WORD_COUNT = 4, 24

PICTURE_PACKAGES = ("openclipart-png", "tuxpaint-stamps-default")
ICON_AND_GAME_PACKAGES = (
    "faenza-icon-theme",
    "moka-icon-theme",
    "obsidian-icon-theme",
    "oxygen-icon-theme",
    "wesnoth-1.16-data",
)
TEXT_FILE_PATTERNS = {
    "dict-foldoc": "*.dict.dz",
    "dict-gcide": "*.dict.dz",
    "dict-jargon": "*.dict.dz",
    "dict-wn": "*.dict.dz",
    "linux-doc-6.1": "*.rst.txt",
    "perl-doc": "*.pod",
    "python3.11-doc": "*.rst.txt",
}
# The classes of Fashion-MNIST, and words that a buyer adds to them.
GARMENTS = ("t-shirt", "trousers", "pullover", "dress", "coat", "sandals", "shirt", "sneakers", "bag", "ankle boots")
GARMENT_STYLES = ("black", "white", "gray", "striped", "patterned", "plain", "casual", "elegant", "sporty", "vintage")
GARMENT_TEMPLATES = ("{} {}", "{} {} for women", "{} {} product photo")

_SENTENCE_BOUNDARY = re.compile(r'\n\s*\n|(?<=[.?!;])\s+|\d+: |["\[\]]')
_PROSE = re.compile(r"[A-Za-z][A-Za-z0-9 ,'()-]*[.?!]?")


def list_package_files(packages_directory: Path, package: str, pattern: str) -> list[Path]:
    """Returns the regular files of package that match pattern. The first call downloads and unpacks the package."""
    root = packages_directory / package
    if not root.exists():
        packages_directory.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=packages_directory) as download_directory:
            subprocess.run(["apt-get", "download", "-qq", package], cwd=download_directory, check=True)
            (archive,) = Path(download_directory).glob("*.deb")
            subprocess.run(["dpkg", "--extract", archive.name, "root"], cwd=download_directory, check=True)
            Path(download_directory, "root").rename(root)
    return sorted(path for path in root.rglob(pattern) if path.is_file() and not path.is_symlink())


def split_sentences(text: str) -> Iterator[str]:
    """Yields the sentences and clauses of text that have no markup and MIN_WORD_COUNT to MAX_WORD_COUNT words."""
    for fragment in _SENTENCE_BOUNDARY.split(text):
        words = fragment.translate({ord("{"): None, ord("}"): None, ord(";"): None}).split()
        sentence = " ".join(words)
        if MIN_WORD_COUNT <= len(words) <= MAX_WORD_COUNT and _PROSE.fullmatch(sentence):
            yield sentence


def load_sentences(packages_directory: Path) -> list[str]:
    """Returns sentences that differ in more than case and punctuation."""
    sentences: dict[str, str] = {}
    for package, pattern in TEXT_FILE_PATTERNS.items():
        for path in list_package_files(packages_directory, package, pattern):
            content = gzip.decompress(path.read_bytes()) if path.suffix == ".dz" else path.read_bytes()
            for sentence in split_sentences(content.decode(errors="replace")):
                sentences.setdefault(re.sub(r"\W", "", sentence.lower()), sentence)
    return list(sentences.values())


def load_images(packages_directory: Path, png_packages: Sequence[str] = PICTURE_PACKAGES) -> list[Path | Pixels]:
    """Returns distinct images, each as the path of a PNG file or as grayscale pixels."""
    header_size, side_length = 16, 28
    images: dict[bytes, Path | Pixels] = {}
    for path in list_package_files(packages_directory, "dataset-fashion-mnist", "*-images-idx3-ubyte.gz"):
        pixels = np.frombuffer(gzip.decompress(path.read_bytes()), np.uint8, offset=header_size)
        images.update((image.tobytes(), image) for image in pixels.reshape(-1, side_length, side_length))
    Image.MAX_IMAGE_PIXELS = None  # Opening reads only the header, and larger images are skipped below.
    for package in png_packages:
        for path in list_package_files(packages_directory, package, "*.png"):
            with Image.open(path) as image:
                if image.width * image.height <= MAX_PIXEL_COUNT:
                    images.setdefault(hashlib.sha256(path.read_bytes()).digest(), path)
    return list(images.values())


def load_keyword_queries(packages_directory: Path) -> list[str]:
    """Returns distinct queries, each of one to three long words of a random sentence."""
    generator = random.Random(1)
    queries = set()
    for sentence in generator.sample(load_sentences(packages_directory), 10_000):
        if words := re.findall(r"[a-z]{5,}", sentence.lower()):
            queries.add(" ".join(generator.sample(words, min(len(words), generator.randint(1, 3)))))
    return sorted(queries)


def load_image_queries(packages_directory: Path) -> list[str]:
    """Returns distinct queries for garments, and for the subjects that the pictures' file names give."""
    queries = {
        template.format(style, garment)
        for template, style, garment in itertools.product(GARMENT_TEMPLATES, GARMENT_STYLES, GARMENTS)
    }
    # The file names of the Open Clip Art Library often end in an author's name, which is not a lowercase headword.
    (dictionary_path,) = list_package_files(packages_directory, "dict-wn", "*.dict.dz")
    headwords = set(re.findall(r"^[a-z]{3,}$", gzip.decompress(dictionary_path.read_bytes()).decode(), re.MULTILINE))
    for package in PICTURE_PACKAGES:
        for path in list_package_files(packages_directory, package, "*.png"):
            if words := list(itertools.takewhile(headwords.__contains__, re.findall(r"[a-z]+", path.stem.lower()))):
                queries.add(" ".join(words[:3]))
    return sorted(queries)


def decode_image(source: Path | Pixels) -> Pixels:
    """Returns IMAGE_SIZE x IMAGE_SIZE RGB pixels, with transparent areas in white."""
    image = Image.open(source) if isinstance(source, Path) else Image.fromarray(source)
    image = image.convert("RGBA").resize((IMAGE_SIZE, IMAGE_SIZE), Image.Resampling.BILINEAR)
    return np.asarray(Image.alpha_composite(Image.new("RGBA", image.size, "white"), image).convert("RGB"))
