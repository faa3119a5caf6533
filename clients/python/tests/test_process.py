"""Forked children, proxy variables and deadlines."""

import contextlib
import os
import select
import socket
import subprocess
import sys
import time
from concurrent.futures import Future

import grpc
import pytest
from conftest import TIMEOUT_SECONDS, Cluster

import veclog
from veclog._transport import _Gateway

# A separate interpreter keeps the fork away from the threads of pytest. The child runs its exit handlers.
FORK_SCRIPT = """
import os, signal, socket, sys, threading, veclog
parent_client = veclog.Client(sys.argv[1])
parent_client.list_collections()
if sys.argv[2] == "closed":
    parent_client.close()
if sys.argv[2] == "calling":
    listener = socket.create_server(("127.0.0.1", 0))
    waiting_client = veclog.Client(f"127.0.0.1:{listener.getsockname()[1]}", timeout=100)
    threading.Thread(target=waiting_client.list_collections, daemon=True).start()
    connection = listener.accept()
if os.fork() == 0:
    signal.alarm(60)
    try:
        with parent_client if sys.argv[2] == "inherited" else veclog.Client(sys.argv[1], timeout=100) as client:
            client.list_collections()
        print("returned")
    except RuntimeError as error:
        print(error)
    sys.exit()
assert os.wait()[1] == 0
if sys.argv[2] != "closed":
    parent_client.list_collections()
"""


@pytest.mark.parametrize(
    ("client_state", "expected_prefixes"),
    [
        ("open", ("returned", "gRPC does not run")),
        ("closed", ("returned",)),
        ("calling", ("gRPC does not run",)),
        ("inherited", ("a Client cannot be used after fork",)),
    ],
)
def test_forked_child_returns_or_raises(
    cluster: Cluster, client_state: str, expected_prefixes: tuple[str, ...]
) -> None:
    command = [sys.executable, "-c", FORK_SCRIPT, cluster.addresses[0], client_state]
    assert subprocess.check_output(command, text=True, timeout=TIMEOUT_SECONDS).startswith(expected_prefixes)


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_loopback_traffic_bypasses_proxy(cluster: Cluster, host: str) -> None:
    address = f"{host}:{cluster.addresses[0].rpartition(':')[2]}"
    script = f"import veclog; veclog.Client({address!r}, api_key='key').list_collections()"
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        variables = dict.fromkeys(
            ["grpc_proxy", "https_proxy", "http_proxy"], f"http://127.0.0.1:{proxy.getsockname()[1]}"
        )
        environment = {**os.environ, **variables, "no_proxy": "", "no_grpc_proxy": ""}
        subprocess.run([sys.executable, "-c", script], env=environment, check=True, timeout=TIMEOUT_SECONDS)
        assert select.select([proxy], [], [], 0)[0] == []


class StalledCall(Future[bytes]):
    """A call that never ends, as when the threads of gRPC have stopped."""

    def exception(self, timeout: float | None = None) -> BaseException | None:
        assert timeout is not None and timeout <= 1
        time.sleep(max(0, timeout))
        raise grpc.FutureTimeoutError


@pytest.mark.parametrize("gateway_count", [1, 3])
def test_deadline_does_not_depend_on_grpc(monkeypatch: pytest.MonkeyPatch, gateway_count: int) -> None:
    monkeypatch.setattr(_Gateway, "start_call", lambda *_: StalledCall())
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}"] * gateway_count
        client = stack.enter_context(veclog.Client(addresses, timeout=0.3))
        with pytest.raises(veclog.UnavailableError) as raised:
            client.delete("photos", ["a"])
    assert raised.value.refused_rows == [0]


# Without the delay, each fork is like one after a shutdown that takes longer than the delay.
SLOW_SHUTDOWN_SCRIPT = """
import os, signal, sys, veclog
veclog._fork._SHUTDOWN_SECONDS = 0
for _ in range(300):
    with veclog.Client(sys.argv[1]) as client:
        client.list_collections()
    if os.fork() == 0:
        signal.alarm(5)
        veclog.Client(sys.argv[1]).list_collections()
        os._exit(0)
    if os.wait()[1] != 0:
        sys.exit(3)
"""


def test_child_works_however_long_the_shutdown_of_grpc_takes(cluster: Cluster) -> None:
    result = subprocess.run([sys.executable, "-c", SLOW_SHUTDOWN_SCRIPT, cluster.addresses[0]], timeout=TIMEOUT_SECONDS)
    assert result.returncode != 3
    result.check_returncode()


OWN_CHANNEL_SCRIPT = """
import grpc, os, sys, time, veclog
channel = grpc.insecure_channel(sys.argv[1])
veclog.Client(sys.argv[1]).close()
start_time = time.monotonic()
veclog._fork.grpc_runtime.wait_for_shutdown()
assert time.monotonic() - start_time < veclog._fork._MAX_SHUTDOWN_SECONDS / 2
"""


def test_fork_does_not_wait_for_the_channels_of_the_application(cluster: Cluster) -> None:
    command = [sys.executable, "-c", OWN_CHANNEL_SCRIPT, cluster.addresses[0]]
    subprocess.run(command, check=True, timeout=TIMEOUT_SECONDS)


PROBE_SCRIPT = """
import os, socket, veclog
listener = socket.create_server(("127.0.0.1", 0))
gateway = veclog._transport._Gateway(f"127.0.0.1:{listener.getsockname()[1]}", None)
gateway.mark_failed()
if os.fork() == 0:
    os._exit(0 if gateway._recovery_probe._state.code is not None else 1)
assert os.wait()[1] == 0
"""


def test_no_probe_is_in_progress_during_a_fork() -> None:
    subprocess.run([sys.executable, "-c", PROBE_SCRIPT], check=True, timeout=TIMEOUT_SECONDS)
