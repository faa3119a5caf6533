"""Compares the BM25 top 10 of a query node with tantivy's, on real sentences. README.md has the commands."""

import argparse
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

import tantivy

sys.path.insert(0, str(Path(__file__).parent.parent / "embeddings"))
from debian_inputs import load_keyword_queries, load_sentences

TOP_K = 10
QUERY_COUNT = 2_000


class QueryNode:
    """A query node in a test binary, which answers one line of JSON with another."""

    def __init__(self, command: list[str]) -> None:
        arguments = [*command, "-test.run=^TestServeTextPeer$", "-test.timeout=0", "-text-peer"]
        self._process = subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def send_request(self, **request: object) -> Any:
        assert self._process.stdin is not None
        assert self._process.stdout is not None
        print(json.dumps(request), file=self._process.stdin, flush=True)
        line = self._process.stdout.readline()
        if not line.startswith("{"):
            raise RuntimeError(f"the query node failed: {line}{self._process.communicate()[0]}")
        return json.loads(line)

    def close(self) -> None:
        self._process.communicate()


class Tantivy:
    """One segment of words that veclog has analyzed. Its ties are in the order of the rows, as are veclog's keys."""

    def __init__(self, rows: list[str], directory: str) -> None:
        builder = tantivy.SchemaBuilder()
        builder.add_text_field("words", tokenizer_name="whitespace", index_option="freq")
        self._schema = builder.build()
        index = tantivy.Index(self._schema, directory)
        writer = index.writer(heap_size=2 << 30, num_threads=1)
        for words in rows:
            writer.add_document(tantivy.Document(words=words))
        writer.commit()
        writer.wait_merging_threads()
        index.reload()
        self._searcher = index.searcher()
        assert self._searcher.num_segments == 1

    def time_searches(self, queries: list[str], requires_all_words: bool) -> tuple[list[set[int]], float]:
        """Returns the rows of each query's hits, and the CPU seconds of all searches."""
        occurrence = tantivy.Occur.Must if requires_all_words else tantivy.Occur.Should
        compiled = []
        for words in queries:
            terms = [tantivy.Query.term_query(self._schema, "words", word, "freq") for word in words.split()]
            clauses = [(occurrence, term) for term in terms]
            compiled.append(terms[0] if len(terms) == 1 else tantivy.Query.boolean_query(clauses))
        start_time = time.process_time()
        results = [self._searcher.search(query, TOP_K, count=False) for query in compiled]
        cpu_seconds = time.process_time() - start_time
        return [{address.doc for _, address in result.hits} for result in results], cpu_seconds


def compare_searches(
    node: QueryNode, peer: Tantivy, queries: list[str], requires_all_words: bool, pass_count: int
) -> dict[str, object]:
    """Alternates passes over queries, and returns the searches of each pass for each second of CPU time."""
    node_rates, peer_rates = [], []
    for _ in range(pass_count):
        response = node.send_request(queries=queries, requires_all_words=requires_all_words)
        peer_hits, peer_seconds = peer.time_searches(response["words"], requires_all_words)
        node_rates.append(round(len(queries) / response["cpu_seconds"]))
        peer_rates.append(round(len(queries) / peer_seconds))
    common_count = sum(len(hits & set(map(int, keys))) for hits, keys in zip(peer_hits, response["keys"], strict=True))
    return {
        "overlap": round(common_count / sum(map(len, peer_hits)), 4),
        "veclog": node_rates,
        "tantivy": peer_rates,
        "ratio": round(statistics.median(node_rates) / statistics.median(peer_rates), 2),
        "decoded_postings": response["posting_count"] // len(queries),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--packages-directory", type=Path, default=Path(".cache/embeddings/packages"))
    parser.add_argument("--sentences-per-row", type=int, default=1)
    parser.add_argument("--passes", type=int, default=3)
    parser.add_argument("--queries", default="", help="run only the sets whose names contain this")
    parser.add_argument("command", nargs="+", help="the test binary of internal/querynode, and its flags")
    arguments = parser.parse_args()

    sentences, generator = load_sentences(arguments.packages_directory), random.Random(1)
    held_out = generator.sample(sentences, QUERY_COUNT)
    held_out_set = set(held_out)
    sentences = [sentence for sentence in sentences if sentence not in held_out_set]
    step = arguments.sentences_per_row
    rows = [" ".join(sentences[start : start + step]) for start in range(0, len(sentences), step)]
    generator.shuffle(rows)
    keywords = generator.sample(load_keyword_queries(arguments.packages_directory), QUERY_COUNT)
    word_counts = Counter(word for sentence in sentences for word in sentence.lower().split() if word.isalpha())
    frequent_words = [word for word, _ in word_counts.most_common(200)]
    query_sets = {
        "1 to 3 keywords": (keywords, False),
        "1 to 3 keywords, all required": (keywords, True),
        "one of the 200 most frequent words": (frequent_words, False),
        "the first 4 words of a sentence": ([" ".join(sentence.split()[:4]) for sentence in held_out], False),
        "a whole sentence": (held_out, False),
    }
    node = QueryNode(arguments.command)
    try:
        with tempfile.TemporaryDirectory() as directory:
            peer = Tantivy(node.send_request(rows=rows)["words"], directory)
            for name, (queries, requires_all_words) in query_sets.items():
                if arguments.queries in name:
                    result = compare_searches(node, peer, queries, requires_all_words, arguments.passes)
                    print(json.dumps({"rows": len(rows), "queries": name, **result}), flush=True)
    finally:
        node.close()


if __name__ == "__main__":
    main()
