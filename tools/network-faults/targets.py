"""The conditions that a run must meet."""

import statistics
from dataclasses import dataclass

from load import Result, Sample

MAX_LATENCY_MS = 1000
# Twice a normal latency below this is within the scheduling noise of nodes that share cores.
MIN_NORMAL_LATENCY_MS = 25


@dataclass(frozen=True)
class Target:
    name: str
    value: float
    limit: float
    is_minimum: bool = False

    def is_met(self) -> bool:
        return self.value >= self.limit if self.is_minimum else self.value <= self.limit

    def __str__(self) -> str:
        bound = "at least" if self.is_minimum else "at most"
        return (
            f"{'PASS' if self.is_met() else 'FAIL'} {self.name} is {self.value:.0f}, expected {bound} {self.limit:.0f}"
        )


def list_correctness_targets(result: Result) -> list[Target]:
    return [
        Target(name, result.report[name], 0) for name in ("violation_count", "failed_write_count", "unsent_row_count")
    ]


def list_availability_targets(result: Result) -> list[Target]:
    """Nothing is refused, fails or takes over MAX_LATENCY_MS."""
    return [
        *list_correctness_targets(result),
        *(Target(name, result.report[name], 0) for name in ("refused_row_count", "failed_search_count")),
        *(
            Target(f"{kind}_max_ms", result.report[f"{kind}_max_ms"], MAX_LATENCY_MS)
            for kind in ("ack", "search", "findable")
        ),
    ]


def build_redundancy_target(sample: Sample) -> Target:
    return Target("the final count of lagging followers", sample.sum_metric("log_lagging_followers"), 0)


def get_latency_limit_ms(result: Result, kind: str, fault_start_s: float) -> float:
    """Returns twice the median of the seconds' p99 before the fault."""
    return 2 * max(statistics.median(result.list_latencies_ms(kind, 0, fault_start_s)), MIN_NORMAL_LATENCY_MS)


def build_tail_target(result: Result, kind: str, start_s: float, end_s: float, limit_ms: float) -> Target:
    """The time series has no histograms, so the 90th percentile of the seconds' p99 stands for the interval's p99."""
    tail_ms = statistics.quantiles(result.list_latencies_ms(kind, start_s, end_s), n=10, method="inclusive")[-1]
    return Target(f"{kind} p99 in ms from {start_s:.0f} to {end_s:.0f} s", tail_ms, limit_ms)
