"""A three-zone cluster with one network namespace per machine, limited links, and its data in memory."""

import json
import os
import signal
import subprocess
import time
import urllib.request
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

ZONES = "abc"
GATEWAY_PORT, NODE_PORT, ADMIN_PORT, META_PORT = 7401, 7402, 7403, 7410
# A flush node shares the network namespace of a gateway.
FLUSH_PORT_OFFSET = 100
LINK_QUEUE_MS = 100
READY_TIMEOUT_S = 60
# At the production rate. They shrink with the load, so that they fill in the same time.
SEND_BUFFER_BYTES = 4 << 20
MAX_QUEUED_BYTES = 128 << 20
WAL_CACHE_BYTES = 192 << 20
FLUSH_BUFFER_BYTES = 512 << 20

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True)


@dataclass(frozen=True)
class Node:
    name: str
    address: str
    admin_port: int
    process_id: int

    def build_admin_url(self, path: str) -> str:
        return f"http://{self.address}:{self.admin_port}{path}"

    def read_metrics(self) -> dict[str, float]:
        """Returns the sum over each metric's labels, or nothing if the node does not answer."""
        try:
            text = HTTP.open(self.build_admin_url("/metrics"), timeout=0.3).read().decode()
        except OSError:
            return {}
        metrics: dict[str, float] = {}
        for line in text.splitlines():
            if line.startswith("veclog_") and "_bucket{" not in line:
                series, value = line.rsplit(" ", 1)
                name = series.partition("{")[0]
                metrics[name] = metrics.get(name, 0) + float(value)
        return metrics

    def set_fault_rules(self, *rules: dict[str, object]) -> None:
        HTTP.open(
            urllib.request.Request(self.build_admin_url("/debug/faults"), json.dumps(rules).encode(), method="PUT")
        )

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + READY_TIMEOUT_S
        while True:
            try:
                HTTP.open(self.build_admin_url("/readyz"), timeout=1)
                return
            except OSError as error:
                if time.monotonic() > deadline:
                    raise TimeoutError(f"{self.name} is not ready after {READY_TIMEOUT_S} s") from error
                time.sleep(0.1)


def pause_nodes(nodes: Iterable[Node], duration_s: float) -> None:
    process_ids = [node.process_id for node in nodes]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    # Each node is a child. Its other threads run until the one that receives the signal is scheduled.
    for process_id in process_ids:
        os.waitid(os.P_PID, process_id, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    time.sleep(duration_s)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)


class Cluster:
    """Must be created in new user, network, mount and PID namespaces. Link rates are those of the production load."""

    def __init__(self, binary: Path, output_directory: Path, scale: float) -> None:
        self.binary, self.output_directory, self.scale = binary, output_directory, scale
        self.nodes: dict[str, Node] = {}

    def start(self, log_node_count: int, link_mbit_per_s: float) -> None:
        run_command("mount -t tmpfs tmpfs /run")
        Path("/run/objects").mkdir()
        run_command("ip link set lo up")
        run_command("ip link add name core up type bridge")
        run_command("ip address add 10.0.0.254/24 dev core")
        for zone in ZONES:
            run_command(f"ip link add name zone-{zone} up type bridge")
            run_command(f"ip link add name uplink-{zone} master core up type veth peer name downlink-{zone}")
            run_command(f"ip link set downlink-{zone} master zone-{zone} up")
        os.environ["VECLOG_META_ENDPOINTS"] = f"10.0.0.1:{META_PORT}"
        store = "--object-store file:///run/objects"
        log_limits = (
            f"--max-queued {self.scale_bytes(MAX_QUEUED_BYTES)} --wal-cache-size {self.scale_bytes(WAL_CACHE_BYTES)}"
        )
        for role, count, flags in (
            ("meta", 1, f"--etcd-client-address ADDRESS:{META_PORT} --etcd-peer-address ADDRESS:{META_PORT + 1}"),
            ("log", log_node_count, f"--wal-file-size 16MiB {log_limits}"),
            ("query", log_node_count, store),
            ("gateway", 3, f"--grpc-address ADDRESS:{GATEWAY_PORT}"),
            ("flush", 3, f"{store} --gc-grace-period 5s --buffer-limit {self.scale_bytes(FLUSH_BUFFER_BYTES)}"),
        ):
            for index in range(count):
                self.start_node(role, index, flags, link_mbit_per_s)
        subprocess.run([self.binary, "bootstrap"], check=True, stdout=subprocess.DEVNULL)
        for node in self.nodes.values():
            node.wait_until_ready()

    def scale_bytes(self, production_bytes: int) -> int:
        return int(production_bytes * self.scale)

    def create_machine(self, name: str, zone: str, link_mbit_per_s: float) -> str:
        """Returns the address of a new network namespace."""
        address = f"10.0.0.{len(self.nodes) + 1}"
        run_command(f"ip netns add {name}")
        run_command(f"ip link add name {name} master zone-{zone} up type veth peer name eth0 netns {name}")
        for command in ("link set lo up", "link set eth0 up", f"address add {address}/24 dev eth0"):
            run_command(f"ip -netns {name} {command}")
        send_buffer = f"net.ipv4.tcp_wmem=4096 16384 {self.scale_bytes(SEND_BUFFER_BYTES)}"
        subprocess.run(["ip", "netns", "exec", name, "sysctl", "--quiet", send_buffer], check=True)
        self.limit_link(name, link_mbit_per_s)
        return address

    def start_node(self, role: str, index: int, flags: str, link_mbit_per_s: float) -> None:
        name, zone = f"{role}-{index}", ZONES[index % len(ZONES)]
        if role == "flush":
            machine, port_offset = f"gateway-{index}", FLUSH_PORT_OFFSET
            address = self.nodes[machine].address
        else:
            machine, port_offset = name, 0
            address = self.create_machine(machine, zone, link_mbit_per_s)
        arguments = (
            f"node {role} --name {name} --zone {zone} --data-dir /run/{name} --memory-limit 2GiB --insecure "
            f"--fault-injection --listen-address ADDRESS:{NODE_PORT + port_offset} "
            f"--admin-address ADDRESS:{ADMIN_PORT + port_offset} {flags}"
        )
        with (self.output_directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen(
                ["ip", "netns", "exec", machine, self.binary, *arguments.replace("ADDRESS", address).split()],
                stdout=log,
                stderr=log,
                env=os.environ | {"GOMAXPROCS": "2"},
            )
        self.nodes[name] = Node(name, address, ADMIN_PORT + port_offset, process.pid)

    def list_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes.values() if node.name.startswith(role)]

    def reserve_cores(self, role: str, core_count: int) -> None:
        """Gives the nodes of role their own cores. The other nodes, and this process's later children, get the rest."""
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[core_count:])
        for node in self.nodes.values():
            node_cores = cores[:core_count] if node.name.startswith(role) else cores[core_count:]
            command = f"taskset --all-tasks --pid --cpu-list {','.join(map(str, node_cores))} {node.process_id}"
            subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)

    def format_rate(self, mbit_per_s: float) -> str:
        return f"rate {mbit_per_s * self.scale:.3f}mbit"

    def limit_link(self, name: str, mbit_per_s: float, queue_ms: int = LINK_QUEUE_MS) -> None:
        """Limits both directions."""
        limit = f"root tbf {self.format_rate(mbit_per_s)} burst 128kb latency {queue_ms}ms"
        run_command(f"tc qdisc replace dev {name} {limit}")
        run_command(f"tc -netns {name} qdisc replace dev eth0 {limit}")

    def read_sent_bytes(self) -> dict[str, int]:
        """A node's sends are the receptions of its bridge port."""
        rows = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
        return {row[0]: int(row[1]) for row in rows if row[0] in self.nodes}
