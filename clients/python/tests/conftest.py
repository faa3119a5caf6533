"""Fixtures that run real clusters. The binary comes from VECLOG_TEST_BINARY, or else from `make build`."""

import contextlib
import json
import os
import shutil
import subprocess
import time
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

import veclog

REPOSITORY = Path(__file__).parents[3]
BINARY = Path(os.environ.get("VECLOG_TEST_BINARY", REPOSITORY / "bin" / "veclog"))
TIMEOUT_SECONDS = 120


@dataclass
class Cluster:
    addresses: list[str]
    gateway_process_ids: list[int]
    directory: Path

    def run_command(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        command: list[str | Path] = [BINARY, *arguments, "--address", ",".join(self.addresses)]
        environment = {**os.environ, "XDG_CACHE_HOME": str(self.directory / "command-cache")}
        return subprocess.run(command, capture_output=True, env=environment, text=True, timeout=TIMEOUT_SECONDS)


@contextlib.contextmanager
def run_cluster(directory: Path, *flags: str | Path) -> Iterator[Cluster]:
    port_flags = ["--http-address", "127.0.0.1:0", "--grpc-address", "127.0.0.1:0"]
    with subprocess.Popen([BINARY, "dev", "--data-dir", directory, *port_flags, *flags]) as process:
        try:
            cluster_file, deadline = directory / "cluster.json", time.monotonic() + TIMEOUT_SECONDS
            while not cluster_file.exists():
                assert process.poll() is None and time.monotonic() < deadline, "veclog dev did not start"
                time.sleep(0.05)
            gateways = [node for node in json.loads(cluster_file.read_text())["nodes"] if node["role"] == "gateway"]
            yield Cluster([node["grpc_address"] for node in gateways], [node["pid"] for node in gateways], directory)
        finally:
            process.terminate()
    shutil.rmtree(directory)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--gateways", "2") as running:
        yield running


@pytest.fixture
def client(cluster: Cluster) -> Iterator[veclog.Client]:
    with veclog.Client(cluster.addresses, timeout=TIMEOUT_SECONDS) as connected:
        yield connected


@pytest.fixture
def collection(client: veclog.Client) -> Iterator[str]:
    """The name of an empty collection with 2 dimensions."""
    name = f"test-{uuid.uuid4()}"
    client.create_collection(name, dimension=2, metric="l2", shard_count=4)
    yield name
    client.drop_collection(name)
