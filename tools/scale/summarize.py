#!/usr/bin/env python3
"""Usage: summarize START END FILE...

Prints what the machines of each role did between two Unix times, from the samples-ROLE.log files of `sample`.
"""

import csv
import statistics
import sys
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

Sample = dict[str, float]
TICKS_PER_SECOND = 100
SECTOR_SIZE = 512


def read_samples(path: Path) -> list[Sample]:
    with path.open() as file:
        return [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file, delimiter="\t")]


def compute_usage(samples: list[Sample]) -> dict[str, float]:
    """Returns one machine's shares of its CPU time in percent, and its rates."""
    # The counters of processes fall when one exits.
    sums = {
        name: sum(max(later[name] - earlier[name], 0) for earlier, later in pairwise(samples)) for name in samples[0]
    }
    seconds = sums["time"]
    total_ticks = sum(sums[name] for name in ("busy", "softirq", "idle", "iowait", "steal"))
    ticks = {
        "node": sums["node"],
        "generator": max(sums["veclog"] - sums["node"], 0),
        "store": sums["weed"],
        "network and other": max(sums["busy"] + sums["softirq"] - sums["veclog"] - sums["weed"], 0),
        "stolen": sums["steal"],
        "disk wait": sums["iowait"],
        "idle": sums["idle"],
    }
    return {f"{name}, %": 100 * count / total_ticks for name, count in ticks.items()} | {
        "node, cores": sums["node"] / TICKS_PER_SECOND / seconds,
        "disk busy, %": sums["disk_busy_ms"] / 10 / seconds,
        "written, MB/s": sums["written_sectors"] * SECTOR_SIZE / 1e6 / seconds,
        "received, MB/s": sums["received_bytes"] / 1e6 / seconds,
        "sent, MB/s": sums["sent_bytes"] / 1e6 / seconds,
        "anonymous, MB": max(sample["node_anonymous_mb"] for sample in samples),
    }


def main() -> None:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    start_time, end_time = float(sys.argv[1]), float(sys.argv[2])
    usages_by_role: dict[str, list[dict[str, float]]] = defaultdict(list)
    for path in map(Path, sys.argv[3:]):
        samples = [sample for sample in read_samples(path) if start_time <= sample["time"] <= end_time]
        if len(samples) > 1:
            usages_by_role[path.stem.removeprefix("samples-")].append(compute_usage(samples))
    if not usages_by_role:
        sys.exit(f"no file has two samples between {start_time} and {end_time}")
    print("| Mean (maximum) | " + " | ".join(f"{len(usages)} {role}" for role, usages in usages_by_role.items()) + " |")
    print("|---" * (len(usages_by_role) + 1) + "|")
    for name in next(iter(usages_by_role.values()))[0]:
        precision = 1 if name.endswith("cores") else 0
        columns = ([usage[name] for usage in usages] for usages in usages_by_role.values())
        print(
            f"| {name} | "
            + " | ".join(f"{statistics.mean(values):.{precision}f} ({max(values):.{precision}f})" for values in columns)
            + " |"
        )


if __name__ == "__main__":
    main()
