"""Plots recall against searches/s from the output of compare_peers.py, with one panel for each file."""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from statistics import median

from matplotlib import pyplot


def read_curves(path: Path) -> dict[str, dict[float, float]]:
    """Returns the searches/s of each library by recall.

    A peer's rate is veclog's median over all passes times the median ratio of their paired passes, which removes the
    changes of the machine's speed between peers.
    """
    results = [json.loads(line) for line in path.read_text().splitlines()]
    veclog_rates: dict[float, list[float]] = defaultdict(list)
    for result in results:
        veclog_rates[result["recall"]] += result["veclog_searches_per_s"]
    curves = {"veclog": {recall: median(rates) for recall, rates in veclog_rates.items()}}
    for result in results:
        pairs = zip(result["peer_searches_per_s"], result["veclog_searches_per_s"], strict=True)
        ratio = median(peer_rate / veclog_rate for peer_rate, veclog_rate in pairs)
        curves.setdefault(result["peer"], {})[result["recall"]] = ratio * curves["veclog"][result["recall"]]
    return curves


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="SVG file")
    parser.add_argument("results", type=Path, nargs="+", help="JSON lines; the file's name is the panel's title")
    arguments = parser.parse_args()
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "veclog"})
    panel_count = len(arguments.results)
    figure, panels = pyplot.subplots(1, panel_count, figsize=(4.6 * panel_count, 3.6), squeeze=False, layout="tight")
    for panel, path in zip(panels[0], arguments.results, strict=True):
        for name, curve in read_curves(path).items():
            panel.plot(*zip(*sorted(curve.items()), strict=True), "o-", label=name, lw=3 if name == "veclog" else 1)
        panel.set(title=path.stem, xlabel="recall@10", ylabel="searches/s on one core", ylim=0)
        panel.grid(alpha=0.3)
        panel.legend()
    figure.savefig(arguments.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
