"""Runs the load generator against a Cluster, and reads its results."""

import itertools
import json
import os
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cluster import GATEWAY_PORT, Cluster

SAMPLE_INTERVAL_S = 2
IDLE_COLUMN = 4


@dataclass(frozen=True)
class Result:
    report: dict[str, Any]
    # One element per second, from second 1. Counts are cumulative, and latencies cover that second.
    series: list[dict[str, Any]]

    def list_latencies_ms(self, kind: str, start_s: float, end_s: float) -> list[float]:
        """Returns the p99 of each second between start_s and end_s."""
        return [point[kind]["p99_ms"] for point in self.series if start_s + 0.5 < point["elapsed_s"] < end_s + 0.5]


class Generator:
    def __init__(self, cluster: Cluster, name: str, start_time: int, duration_s: int, flags: str) -> None:
        self.report_path, self.series_path, self.log_path = (
            cluster.output_directory / f"{name}{suffix}" for suffix in (".json", "-series.jsonl", ".log")
        )
        gateways = ",".join(f"{node.address}:{GATEWAY_PORT}" for node in cluster.list_nodes("gateway"))
        arguments = (
            f"bench peak-768 --json --address {gateways} --start-at {start_time} --duration {duration_s}s "
            f"--shard-count 24 --exact-check-interval 10s --seal-interval 3s --single-row-fraction 0.004 {flags}"
        )
        with self.report_path.open("w") as report, self.log_path.open("w") as log:
            command = [str(cluster.binary), *arguments.split(), "--time-series", str(self.series_path)]
            self.process = subprocess.Popen(command, stdout=report, stderr=log)

    def wait_for_result(self) -> Result:
        # The generator also exits with an error after a failed request, which the targets cover.
        self.process.wait()
        if self.report_path.stat().st_size == 0:
            raise RuntimeError(f"the generator wrote no report: {self.log_path.read_text()}")
        series = [json.loads(line) for line in self.series_path.read_text().splitlines()]
        return Result(json.loads(self.report_path.read_text()), series)


@dataclass(frozen=True)
class Sample:
    time_s: float
    sent_bytes: dict[str, int]
    idle_cpu_s: float
    metrics: dict[str, dict[str, float]]

    def sum_metric(self, name: str) -> float:
        return sum(metrics.get(f"veclog_{name}", 0) for metrics in self.metrics.values())


def read_idle_cpu_seconds() -> float:
    """Covers the CPUs on which this process may run."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    return sum(int(row[IDLE_COLUMN]) for row in rows if row[0] in names) / os.sysconf("SC_CLK_TCK")


def collect_samples(cluster: Cluster, start_time: int, duration_s: int) -> list[Sample]:
    """A node that does not answer keeps its previous metrics."""
    samples: list[Sample] = []
    metrics: dict[str, dict[str, float]] = {}
    for second in range(0, duration_s + 1, SAMPLE_INTERVAL_S):
        time.sleep(max(start_time + second - time.time(), 0))
        sample = Sample(time.time() - start_time, cluster.read_sent_bytes(), read_idle_cpu_seconds(), dict(metrics))
        for node in cluster.list_nodes("log") + cluster.list_nodes("query"):
            sample.metrics[node.name] = metrics[node.name] = node.read_metrics() or metrics.get(node.name, {})
        samples.append(sample)
    return samples


def print_timeline(result: Result, samples: list[Sample]) -> None:
    print(" s  acked/s refused  ack p99 findable p99 idle cores  lagging cross-zone replay MB/s  led groups: sent MB/s")
    series = {round(point["elapsed_s"]): point for point in result.series}
    for index, (before, after) in enumerate(itertools.pairwise(samples)):
        start_s, end_s = index * SAMPLE_INTERVAL_S, (index + 1) * SAMPLE_INTERVAL_S
        elapsed_s = after.time_s - before.time_s
        if end_s not in series:
            continue
        acknowledged, refused = (
            series[end_s][name] - series.get(start_s, {}).get(name, 0)
            for name in ("acknowledged_row_count", "refused_row_count")
        )
        ack_ms, findable_ms = (max(result.list_latencies_ms(kind, start_s, end_s)) for kind in ("ack", "findable"))
        replayed_bytes = after.sum_metric("log_replayed_bytes_total") - before.sum_metric("log_replayed_bytes_total")
        print(
            f"{end_s:3} {acknowledged / SAMPLE_INTERVAL_S:7.0f} {refused:7} {ack_ms:8.0f} {findable_ms:12.0f}",
            f"{(after.idle_cpu_s - before.idle_cpu_s) / elapsed_s:10.1f}",
            f"{after.sum_metric('log_lagging_followers'):8.0f}",
            f"{after.sum_metric('cross_zone_subscriptions'):10.0f} {replayed_bytes / elapsed_s / 1e6:11.1f}",
            *(
                f"{metrics.get('veclog_log_led_groups', 0):2.0f}:"
                f"{(after.sent_bytes[name] - before.sent_bytes[name]) / elapsed_s / 1e6:4.1f}"
                for name, metrics in after.metrics.items()
                if name.startswith("log")
            ),
        )
    print(*(f"{name}={samples[-1].sum_metric(f'log_{name}_total'):.0f}" for name in ("elections", "released_groups")))
