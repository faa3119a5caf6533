"""Injects one fault into a cluster under load, and exits with status 1 if a target is missed."""

import argparse
import os
import sys
from pathlib import Path

from cluster import Cluster
from scenarios import SCENARIOS


def main() -> int:
    parser = argparse.ArgumentParser(prog="tools/network-faults/run", description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("binary", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scale", type=float, default=0.25, help="fraction of the production load and link rates")
    arguments = parser.parse_args()
    if os.getpid() != 1:
        parser.error("start this program through tools/network-faults/run, which creates its namespaces")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    scenario = SCENARIOS[arguments.scenario]
    cluster = Cluster(arguments.binary.resolve(), arguments.output_directory.resolve(), arguments.scale)
    cluster.start(scenario.log_node_count, scenario.link_mbit_per_s)
    targets = scenario.run(cluster)
    print(*targets, sep="\n")
    return 0 if all(target.is_met() for target in targets) else 1


if __name__ == "__main__":
    sys.exit(main())
