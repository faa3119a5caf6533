"""The faults and their targets. Rates are those of the production load, which Cluster.scale reduces."""

import itertools
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from cluster import Cluster, pause_nodes, run_command
from load import Generator, Result, Sample, collect_samples, print_timeline
from targets import (
    Target,
    build_redundancy_target,
    build_tail_target,
    get_latency_limit_ms,
    list_availability_targets,
    list_correctness_targets,
)

ROWS_PER_S = 40_000
# The load starts this long after its generator, which first creates the collection.
START_DELAY_S = 3
FAULT_START_S = 6
# Latency must be normal again this long after the onset of a slow machine, or the end of an overload.
SETTLING_TIME_S = 5
SLOW_DURATION_S = 18
RETURN_DURATION_S = 12
LASTING_FAULT_DURATION_S = 200
# Each of three log nodes sends about 1,540 Mbit/s. Six send half of that.
TIGHT_LINK_MBIT_PER_S = 1920
WIDE_LINK_MBIT_PER_S = 4000
# A client's choice of a gateway depends on the number of calls in progress.
PRODUCTION_WRITE_MIX = "--single-row-fraction 0.5"

PAUSE_COUNT, PAUSE_DURATION_S, PAUSE_PERIOD_S = 3, 3, 28
# At 90% of the links' capacity, the backlog of a pause would last 24 s; at full capacity, 12 s.
PAUSE_RECOVERY_S = 22
ZONE_CUT_DURATION_S, ZONE_RECOVERY_S = 7, 60
STORAGE_STALL_DURATION_S = 60
SEARCH_OVERLOAD_DURATION_S = 15


@dataclass(frozen=True)
class Scenario:
    run: Callable[[Cluster], list[Target]]
    link_mbit_per_s: float = WIDE_LINK_MBIT_PER_S
    log_node_count: int = 3


def run_load(
    cluster: Cluster, duration_s: int, inject_fault: Callable[[], None], flags: str = ""
) -> tuple[Result, list[Sample]]:
    """Calls inject_fault FAULT_START_S into the write load."""
    start_time = int(time.time()) + START_DELAY_S
    # Few keys keep the exact scans cheap.
    load = f"--rows-per-s {ROWS_PER_S * cluster.scale} --key-count 2000 --searches-per-s 2 --probes-per-s 10 {flags}"
    generator = Generator(cluster, "load", start_time, duration_s, load)
    with ThreadPoolExecutor() as executor:
        pending_samples = executor.submit(collect_samples, cluster, start_time, duration_s)
        time.sleep(start_time + FAULT_START_S - time.time())
        inject_fault()
    result, samples = generator.wait_for_result(), pending_samples.result()
    print_timeline(result, samples)
    return result, samples


def run_slow_machine(cluster: Cluster, inject_fault: Callable[[], None], flags: str = "") -> list[Target]:
    """inject_fault must repair the fault after SLOW_DURATION_S."""
    duration_s = FAULT_START_S + SLOW_DURATION_S + RETURN_DURATION_S
    result, _ = run_load(cluster, duration_s, inject_fault, f"--probes-per-s 40 {flags}")
    limit_ms = get_latency_limit_ms(result, "findable", FAULT_START_S)
    tail = build_tail_target(result, "findable", FAULT_START_S + SETTLING_TIME_S, duration_s, limit_ms)
    return [*list_availability_targets(result), tail]


def build_slow_link(name: str, mbit_per_s: float) -> Scenario:
    def run(cluster: Cluster) -> list[Target]:
        def limit_link() -> None:
            cluster.limit_link(name, mbit_per_s)
            time.sleep(SLOW_DURATION_S)
            cluster.limit_link(name, WIDE_LINK_MBIT_PER_S)

        return run_slow_machine(cluster, limit_link)

    return Scenario(run)


def run_lasting_slow_log_link(cluster: Cluster) -> list[Target]:
    """The link cannot carry the node's replicas, so only the coordinator's moves restore the redundancy."""
    result, samples = run_load(cluster, LASTING_FAULT_DURATION_S, lambda: cluster.limit_link("log-2", 300))
    return [*list_availability_targets(result), build_redundancy_target(samples[-1])]


def run_log_stall(cluster: Cluster) -> list[Target]:
    def stall_node() -> None:
        for _ in range(int(SLOW_DURATION_S / 0.4)):
            pause_nodes([cluster.nodes["log-2"]], 0.1)
            time.sleep(0.3)

    return run_slow_machine(cluster, stall_node)


def run_congested_gateway(cluster: Cluster) -> list[Target]:
    """The link has a long queue, and short stalls of the log give the other gateways a backlog."""

    def limit_link() -> None:
        cluster.limit_link("gateway-2", 200, queue_ms=400)
        for _ in range(SLOW_DURATION_S // 3):
            time.sleep(2.7)
            pause_nodes(cluster.list_nodes("log"), 0.3)
        cluster.limit_link("gateway-2", WIDE_LINK_MBIT_PER_S)

    duration_s = FAULT_START_S + SLOW_DURATION_S + SETTLING_TIME_S
    return list_availability_targets(run_load(cluster, duration_s, limit_link, PRODUCTION_WRITE_MIX)[0])


def run_paused_gateway(cluster: Cluster) -> list[Target]:
    nodes = [cluster.nodes["gateway-2"], cluster.nodes["flush-2"]]
    return run_slow_machine(cluster, lambda: pause_nodes(nodes, SLOW_DURATION_S), PRODUCTION_WRITE_MIX)


def run_slow_log_disk(cluster: Cluster) -> list[Target]:
    def delay_syncs() -> None:
        cluster.nodes["log-2"].set_fault_rules({"point": "wal.sync", "action": "delay", "delay_ns": 30_000_000})
        time.sleep(SLOW_DURATION_S)
        cluster.nodes["log-2"].set_fault_rules()

    return run_slow_machine(cluster, delay_syncs)


def run_follower_stall(cluster: Cluster) -> list[Target]:
    """Only the packets from log-0 to log-2 stall, so every group keeps a fast quorum."""
    rate = cluster.format_rate(WIDE_LINK_MBIT_PER_S)
    run_command("tc qdisc replace dev log-2 root handle 1: htb default 1")
    for class_id in ("1:1", "1:2"):
        run_command(
            f"tc class add dev log-2 parent 1: classid {class_id} htb {rate} burst 128kb cburst 128kb quantum 60000"
        )
    source = cluster.nodes["log-0"].address
    run_command(f"tc filter add dev log-2 parent 1: protocol ip u32 match ip src {source}/32 flowid 1:2")

    def stall_link() -> None:
        for _ in range(int(SLOW_DURATION_S / 0.6)):
            for limit, duration_s in (("rate 100kbit", 0.25), (rate, 0.35)):
                run_command(f"tc qdisc replace dev log-2 parent 1:2 handle 2: tbf {limit} burst 128kb limit 8mb")
                time.sleep(duration_s)

    return run_slow_machine(cluster, stall_link)


def run_pauses(cluster: Cluster) -> list[Target]:
    def pause_repeatedly() -> None:
        for _ in range(PAUSE_COUNT):
            pause_nodes(cluster.nodes.values(), PAUSE_DURATION_S)
            time.sleep(PAUSE_PERIOD_S - PAUSE_DURATION_S)

    result, _ = run_load(cluster, FAULT_START_S + PAUSE_COUNT * PAUSE_PERIOD_S, pause_repeatedly)
    limit_ms = get_latency_limit_ms(result, "ack", FAULT_START_S)
    targets = list_correctness_targets(result)
    for index in range(PAUSE_COUNT):
        start_s = FAULT_START_S + index * PAUSE_PERIOD_S
        recovery_s = start_s + PAUSE_DURATION_S + PAUSE_RECOVERY_S
        targets.append(build_tail_target(result, "ack", recovery_s, start_s + PAUSE_PERIOD_S, limit_ms))
    return targets


def run_storage_stall(cluster: Cluster) -> list[Target]:
    def hang_uploads() -> None:
        for node in cluster.list_nodes("flush"):
            node.set_fault_rules({"point": "objectstore.put", "action": "hang"})
        time.sleep(STORAGE_STALL_DURATION_S)
        for node in cluster.list_nodes("flush"):
            node.set_fault_rules()

    # Each search scans all unsealed rows, so more of them would saturate the cores.
    flags = "--probes-per-s 2 --searches-per-s 0.2"
    result, _ = run_load(cluster, FAULT_START_S + STORAGE_STALL_DURATION_S + 40, hang_uploads, flags)
    return list_availability_targets(result)


def run_zone_cut(cluster: Cluster) -> list[Target]:
    def cut_zone() -> None:
        run_command("ip link set uplink-c nomaster")
        time.sleep(ZONE_CUT_DURATION_S)
        run_command("ip link set uplink-c master core")

    # The production seal interval decides when the returning query nodes skip ahead and load the links again.
    flags = "--seal-interval 10s --probes-per-s 5 --searches-per-s 1"
    result, samples = run_load(cluster, FAULT_START_S + ZONE_CUT_DURATION_S + ZONE_RECOVERY_S, cut_zone, flags)
    return [*list_availability_targets(result), build_redundancy_target(samples[-1])]


def run_searches(cluster: Cluster, name: str, searches_per_s: float, duration_s: int) -> Result:
    flags = (
        f"--collection shared --seed 2 --rows-per-s 0 --probes-per-s 0 --searches-per-s {searches_per_s} "
        "--targeted-search-fraction 0 --request-timeout 1s"
    )
    return Generator(cluster, name, int(time.time()) + 2, duration_s, flags).wait_for_result()


def run_search_overload(cluster: Cluster) -> list[Target]:
    """Finds the capacity for exact searches beside a quarter of the write load, and offers 2 and 10 times that."""
    targets: list[Target] = []
    cluster.reserve_cores("query", 2)

    def overload_searches() -> None:
        capacity = 0.0
        for step in itertools.count():
            offered = 50 * 2**step
            completed = run_searches(cluster, f"capacity-{offered}", offered, 3).report["searches_per_s"]
            capacity = max(capacity, completed)
            if completed < 0.9 * offered:
                break
        for multiple, share in ((2, 0.9), (10, 0.7)):
            result = run_searches(cluster, f"overload-{multiple}", multiple * capacity, SEARCH_OVERLOAD_DURATION_S)
            name = f"searches_per_s at {multiple} times the capacity of {capacity:.0f}"
            targets.append(Target(name, result.report["searches_per_s"], share * capacity, is_minimum=True))

    duration_s = 100
    flags = f"--collection shared --rows-per-s {ROWS_PER_S * cluster.scale / 4} --preload-rows 50000 --key-count 50000"
    result, _ = run_load(cluster, duration_s, overload_searches, f"{flags} --probes-per-s 5 --searches-per-s 0")
    ack_limit_ms, findable_limit_ms = (
        get_latency_limit_ms(result, kind, FAULT_START_S) for kind in ("ack", "findable")
    )
    return [
        *targets,
        *list_correctness_targets(result),
        Target("refused_row_count", result.report["refused_row_count"], 0),
        build_tail_target(result, "ack", FAULT_START_S, duration_s, ack_limit_ms),
        build_tail_target(result, "findable", duration_s - SETTLING_TIME_S, duration_s, findable_limit_ms),
    ]


SCENARIOS = {
    "pauses": Scenario(run_pauses, TIGHT_LINK_MBIT_PER_S),
    "follower-stall": Scenario(run_follower_stall),
    "log-stall": Scenario(run_log_stall),
    "slow-log-disk": Scenario(run_slow_log_disk),
    "slow-log-link": build_slow_link("log-2", 400),
    "lasting-slow-log-link": Scenario(run_lasting_slow_log_link, log_node_count=6),
    "slow-gateway": build_slow_link("gateway-2", 200),
    "congested-gateway": Scenario(run_congested_gateway),
    "paused-gateway": Scenario(run_paused_gateway),
    "slow-query": build_slow_link("query-2", 200),
    "storage-stall": Scenario(run_storage_stall, TIGHT_LINK_MBIT_PER_S),
    "zone-cut": Scenario(run_zone_cut, 1000, log_node_count=6),
    "search-overload": Scenario(run_search_overload),
}
