"""Keeps a forked child out of a gRPC runtime without threads, in which any call can block forever or crash.

The PyPI builds of grpcio restart their threads in the child, which is safe unless a call was in progress. Other builds
never do, and work only if gRPC had shut down. No API reports either (journal/python-client.md).
"""

import contextlib
import math
import os
import time
import weakref
from collections.abc import Callable, Iterator

import grpc

# gRPC shuts down in the background after its last channel has closed, holding a lock that a child would inherit.
# Its threads end with that. Without /proc they are not visible, and this is the assumed duration.
_SHUTDOWN_SECONDS = 0.5
_MAX_SHUTDOWN_SECONDS = 60
# Linux truncates a thread's name to 15 bytes.
_THREAD_NAME_PREFIXES = ("event_engine", "lifeguard", "grpc_", "default-executo", "resolver-execut", "timer_manager")
# Threads that sleep at this many polls serve the application's own channels, and will not end.
_POLL_SECONDS, _MAX_IDLE_POLL_COUNT = 0.005, 100
# A probe ends at its own, much shorter timeout, unless the threads of gRPC have stopped.
_PROBE_WAIT_SECONDS = 5.0


class _GrpcRuntime:
    def __init__(self) -> None:
        self._user_ids: set[int] = set()
        self._active_calls: set[object] = set()
        self._probes: set[grpc.Future[bytes]] = set()
        self._shutdown_start_time = -math.inf
        self._is_usable = True

    def add_user(self, user: object) -> Callable[[], object]:
        """Record that user has open channels until it is collected or the result is called."""
        if not self._is_usable:
            raise RuntimeError(
                "gRPC does not run in this process, which was forked while its parent had an open Client; "
                'close that Client before the fork, or use the "spawn" or "forkserver" start method'
            )
        self._user_ids.add(id(user))
        return weakref.finalize(user, self._remove_user, id(user))

    def _remove_user(self, user_id: int) -> None:
        self._shutdown_start_time = time.monotonic()
        self._user_ids.discard(user_id)

    @contextlib.contextmanager
    def track_call(self) -> Iterator[None]:
        """Record that a call is in progress."""
        self._active_calls.add(call := object())
        try:
            yield
        finally:
            self._active_calls.discard(call)

    def track_probe(self, probe: "grpc.Future[bytes]") -> None:
        """Record that a probe, which can outlive the call that started it, is in progress until it completes."""
        self._probes.add(probe)
        probe.add_done_callback(self._probes.discard)

    def wait_for_shutdown(self) -> None:
        """Run in the parent before a fork. During a probe, even a child that never uses gRPC can crash."""
        for probe in list(self._probes):
            with contextlib.suppress(grpc.FutureTimeoutError, grpc.FutureCancelledError):
                probe.exception(_PROBE_WAIT_SECONDS)
        if self._user_ids:
            return
        start_time, idle_poll_count = self._shutdown_start_time, 0
        try:
            while idle_poll_count < _MAX_IDLE_POLL_COUNT and time.monotonic() < start_time + _MAX_SHUTDOWN_SECONDS:
                if not (states := _list_grpc_thread_states()):
                    break
                idle_poll_count += set(states) == {"S"}
                time.sleep(_POLL_SECONDS)
        except OSError:
            time.sleep(max(0, start_time + _SHUTDOWN_SECONDS - time.monotonic()))
        if self._shutdown_start_time == start_time:
            self._shutdown_start_time = -math.inf

    def detect_threads(self) -> None:
        """Run in the child after a fork, when any second thread was started by a library's fork handler."""
        self._probes.clear()
        if self._user_ids and self._is_usable:
            self._is_usable = False
            with contextlib.suppress(OSError):
                self._is_usable = not self._active_calls and len(os.listdir("/proc/self/task")) > 1


def _list_grpc_thread_states() -> list[str]:
    """Return the state of each thread of gRPC, as in proc_pid_stat(5). Raise OSError without /proc."""
    states = []
    for thread_id in os.listdir("/proc/self/task"):
        try:
            with open(f"/proc/self/task/{thread_id}/stat", errors="replace") as stat_file:
                name, _, fields = stat_file.read().partition("(")[2].rpartition(") ")
        except (FileNotFoundError, ProcessLookupError):
            # The thread has ended since the listing, and may have started one that is not listed.
            states.append("X")
        else:
            if name.startswith(_THREAD_NAME_PREFIXES):
                states.append(fields[0])
    return states


grpc_runtime = _GrpcRuntime()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=grpc_runtime.wait_for_shutdown, after_in_child=grpc_runtime.detect_threads)
