"""Times veclog's index and other libraries in alternating passes at equal recall, and prints one JSON line for each."""

import argparse
import bisect
import functools
import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import numpy as np

from peers import PEERS, TOP_K, Peer, RowIndexes, Vectors

QUERY_COUNT = 2000
PASS_COUNT = 5
TARGET_RECALLS = (0.85, 0.9, 0.95, 0.98, 0.99)
EFFORTS = sorted({round(1.04**step) for step in range(153)})
REQUESTED_RECALLS = [1 - 0.95 * 0.97**step for step in range(220)]


class VeclogProcess:
    """Runs TestServePasses, which also provides the vectors."""

    def __init__(self, test_binary: str, vectors_path: str) -> None:
        command = [test_binary, "-test.run=TestServePasses", f"-pass-queries={QUERY_COUNT}", f"-vectors={vectors_path}"]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._process.stdin is not None
        assert self._process.stdout is not None
        self._input, self._output = self._process.stdin, self._process.stdout
        row_count, dimension = map(int, self._output.readline().split())
        values = np.frombuffer(self._output.read(4 * dimension * (row_count + QUERY_COUNT)), np.float32)
        self.rows, self.queries = np.split(values.reshape(-1, dimension), [row_count])

    def run_pass(self, requested_recall: float) -> tuple[float, float]:
        """Returns the seconds and the recall."""
        self._input.write(f"{requested_recall}\n".encode())
        self._input.flush()
        seconds, recall = map(float, self._output.readline().split())
        return seconds, recall

    def find_requested_recall(self, recall: float) -> float:
        return REQUESTED_RECALLS[
            bisect.bisect_left(REQUESTED_RECALLS, recall, key=lambda target: self.run_pass(target)[1])
        ]

    @contextmanager
    def share_one_cpu(self) -> Iterator[None]:
        """Confines this thread and all of veclog's to one CPU."""
        cpus = os.sched_getaffinity(0)
        for thread_id in [0, *map(int, os.listdir(f"/proc/{self._process.pid}/task"))]:
            os.sched_setaffinity(thread_id, {max(cpus)})
        try:
            yield
        finally:
            os.sched_setaffinity(0, cpus)


class ExactAnswers:
    """The similarity of each query's last hit. The vectors have unit length."""

    def __init__(self, rows: Vectors, queries: Vectors) -> None:
        self._rows, self._queries = rows, queries
        similarities = (chunk @ rows.T for chunk in np.array_split(queries, 20))
        self._bounds = np.concatenate([np.partition(chunk, -TOP_K)[:, [-TOP_K]] for chunk in similarities])

    def compute_recall(self, indexes: RowIndexes) -> float:
        is_valid = (indexes >= 0) & (indexes < len(self._rows))
        similarities = np.einsum("qkd,qd->qk", self._rows[np.where(is_valid, indexes, 0)], self._queries)
        return float(np.mean(is_valid & (similarities >= self._bounds - 1e-6)))


def measure_seconds(run: Callable[[], object]) -> float:
    start = time.perf_counter()
    run()
    return time.perf_counter() - start


def tune_peer(peer: Peer, queries: Vectors, answers: ExactAnswers) -> Iterator[tuple[float, int, int]]:
    """Yields each recall that the peer reaches, with the fastest effort and depth that do."""

    @functools.cache
    def measure_recall(depth: int, effort: int) -> float:
        return answers.compute_recall(peer.search_batch(queries, effort, depth))

    for recall in TARGET_RECALLS:
        timings = []
        for depth in peer.depths:
            index = bisect.bisect_left(EFFORTS, recall, key=functools.partial(measure_recall, depth))
            if index < len(EFFORTS):
                effort = EFFORTS[index]
                run_pass = peer.prepare_pass(queries[:500], effort, depth)
                timings.append((min(measure_seconds(run_pass) for _ in range(3)), effort, depth))
        if timings:
            yield recall, *min(timings)[1:]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("test_binary", help="compiled tests of internal/querynode/postings")
    parser.add_argument("peers", nargs="+", choices=PEERS)
    parser.add_argument("--vectors", default="", help="NAME.npy, beside NAME-queries.npy (default: generated rows)")
    arguments = parser.parse_args()
    veclog = VeclogProcess(arguments.test_binary, arguments.vectors)
    answers = ExactAnswers(veclog.rows, veclog.queries)
    requested_recalls = {recall: veclog.find_requested_recall(recall) for recall in TARGET_RECALLS}
    for name in arguments.peers:
        peer = PEERS[name](veclog.rows, len(os.sched_getaffinity(0)))
        for recall, effort, depth in tune_peer(peer, veclog.queries, answers):
            run_pass, requested_recall = peer.prepare_pass(veclog.queries, effort, depth), requested_recalls[recall]
            with veclog.share_one_cpu():
                passes = [(measure_seconds(run_pass), veclog.run_pass(requested_recall)[0]) for _ in range(PASS_COUNT)]
            peer_rates, veclog_rates = (QUERY_COUNT / np.array(passes)).round().T.tolist()
            settings = {"effort": effort, "depth": depth, "requested_recall": round(requested_recall, 4)}
            rates = {"peer_searches_per_s": peer_rates, "veclog_searches_per_s": veclog_rates}
            print(json.dumps({"peer": name, "recall": recall} | settings | rates), flush=True)
        del peer


if __name__ == "__main__":
    main()
