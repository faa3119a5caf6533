"""Prints a few lines for each `veclog bench --json` report, and for the CPU profiles in the directory of its name."""

import argparse
import collections
import json
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Report = dict[str, Any]

ROLES = ("gateway", "log", "query", "flush", "meta")
# A stack belongs to the first activity whose pattern it has. The samples include the kernel's time in a system call.
ACTIVITY_PATTERNS = {
    "gc": r"runtime\.(gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge)",
    "network": r"^net\.|internal/transport\.|runtime\.netpoll$|cluster/tcp",
    "disk": r"^os\.|^(syscall|golang.org/x/sys/unix)\.(Pwrite|Pread|Fdatasync|Fsync|Fallocate|Madvise|Mmap|Munmap)",
    "scheduler": r"^runtime\.(schedule|sysmon|futex)",
    "filter": r"search/(filter|attributeindex|termquery)|termindex|termfile|format/attributes",
    "other": "",
}


def format_number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def format_numbers(*values: float) -> str:
    return "/".join(format_number(value) for value in values)


def format_recall(kind: Report) -> str:
    neighbors = kind["neighbors"]
    return f"{neighbors['returned'] / neighbors['expected']:.3f}" if neighbors["expected"] else "-"


def summarize_load(report: Report) -> Iterator[str]:
    seconds, machine = report["duration_s"], report["machine"]
    yield (
        f"{seconds:.0f} s, {report['row_count']} rows; rows/s {report['acknowledged_rows_per_s']:.0f},"
        f" refused {report['refused_row_count']}; searches/s {report['searches_per_s']:.0f},"
        f" failed {report['failed_search_count']}; probes missed {report['findable_miss_count']};"
        f" recall {report['recall'] or 0:.3f}"
    )
    yield "p50/p90/p99/max ms: " + ", ".join(
        f"{name} {format_numbers(*(report[f'{name}_{rank}_ms'] for rank in ('p50', 'p90', 'p99', 'max')))}"
        for name in ("ack", "apply", "findable", "search")
    )
    cpu_seconds = {role: report["roles"][role]["cpu_seconds"] for role in ROLES}
    cpu_seconds["generator"] = report["generator_cpu_seconds"]
    cpu_seconds |= {name: machine[f"{name}_cpu_seconds"] for name in ("busy", "kernel", "io_wait", "stolen")}
    yield "cores: " + ", ".join(f"{name} {value / seconds:.2f}" for name, value in cpu_seconds.items())
    if report["workload"] != "marketplace":
        return
    yield (
        f"preload {report['preload_s']:.0f} s, index {report.get('index_wait_s', 0):.0f} s;"
        f" disk MB/s written/read {machine['disk_written_bytes'] / seconds / 1e6:.0f}"
        f"/{machine['disk_read_bytes'] / seconds / 1e6:.0f}, peak {report['peak_disk_bytes'] / 1e9:.0f} GB;"
        f" query node {report['roles']['query']['peak_anonymous_bytes'] / 1e9:.1f} GB"
    )
    yield "kind: completed/failed p50/p90/p99 recall poor/samples"
    for label, kind in report.get("search_kinds", {}).items():
        latency = kind["completed"]
        yield (
            f"{label} {latency['count']}/{kind['failed_count']}"
            f" {format_numbers(latency['p50_ms'], latency['p90_ms'], latency['p99_ms'])}"
            f" {format_recall(kind)} {kind['poor_count']}/{kind['sample_count']}"
        )


def summarize_filter_costs(report: Report) -> Iterator[str]:
    idle_cores = format_numbers(report.get("idle_query_cores", 0), report.get("idle_server_cores", 0))
    yield f"CPU ms of query nodes by falling selectivity, or of all nodes; idle cores {idle_cores}"
    texts = collections.defaultdict(list)
    for cost in report["filter_costs"]:
        operation, kind = cost["name"].split("/")[:2]
        failures = f"({cost['failed_count']} failed)" if cost["failed_count"] else ""
        if operation == "search":
            texts[kind].append(format_number(cost["query_cpu_ms"]) + failures)
        else:
            texts[operation].append(f"{kind} {format_number(cost['server_cpu_ms'])}{failures}")
    yield from (f"{name} {' '.join(values)}" for name, values in texts.items())
    lowest = min((cost for cost in report["filter_costs"] if cost["sample_count"]), key=format_recall, default=None)
    if lowest:
        yield f"lowest recall {format_recall(lowest)} in {lowest['name']}"


def summarize_recall_cells(report: Report) -> Iterator[str]:
    yield "cell: recall poor entries/vectors/CPU us"
    for cell in report["recall_cells"]:
        costs = format_numbers(cell["scanned_entries"], cell["rescored_rows"], cell["cpu_us"])
        yield f"{cell['name'].split('/', 1)[1]} {cell['recall']:.3f} {cell['poor_share']:.1%} {costs}"


def summarize_profiles(directory: Path) -> Iterator[str]:
    yield "% of CPU in " + "/".join(ACTIVITY_PATTERNS) + ":"
    for role in (*ROLES[:-1], "generator"):
        paths = sorted(directory.glob(f"{role}*.pprof"))
        command = ["go", "tool", "pprof", "-traces", "-sample_index=samples", *map(str, paths)]
        counts: collections.Counter[str] = collections.Counter()
        for trace in subprocess.run(command, capture_output=True, text=True, check=True).stdout.split("-----------+")[
            1:
        ]:
            if match := re.search(r"^ +(\d+) +(\S.*)", trace, re.MULTILINE | re.DOTALL):
                stack = re.sub(r"\n +", "\n", match[2])
                activity = next(
                    name for name, text in ACTIVITY_PATTERNS.items() if re.search(text, stack, re.MULTILINE)
                )
                counts[activity] += int(match[1])
        yield f"{role} " + "/".join(f"{100 * counts[name] / max(1, counts.total()):.0f}" for name in ACTIVITY_PATTERNS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", nargs="+", type=Path)
    for path in parser.parse_args().reports:
        for report in map(json.loads, path.read_text().splitlines()):
            print(f"== {path.stem} {report.get('phase', '')}: {report['violation_count']} violations")
            if "filter_costs" in report:
                print(*summarize_filter_costs(report), sep="\n")
            elif "recall_cells" in report:
                print(*summarize_recall_cells(report), sep="\n")
            elif "machine" in report:
                print(*summarize_load(report), sep="\n")
        if any(path.with_suffix("").glob("*.pprof")):
            print(*summarize_profiles(path.with_suffix("")))


if __name__ == "__main__":
    main()
