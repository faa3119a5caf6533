"""The two ways to wait. All client logic is written once, as coroutines that wait only through a Scheduler."""

import asyncio
import contextlib
import itertools
import threading
import time
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import Future, wait
from typing import Any, Protocol, TypeVar

import grpc

Item = TypeVar("Item")
Result = TypeVar("Result")
ItemFunction = Callable[[Item], Coroutine[Any, Any, None]]

# A thread would cost more than the conversion of this many rows.
MAX_INLINE_ROW_COUNT = 128
# The longest time for which a worker thread waits without noticing the interruption of its call.
_INTERRUPTION_POLL_SECONDS = 0.02
# A cancellation passes one level of asyncio.wait_for or asyncio.TaskGroup in each iteration of the event loop.
_MAX_TASK_DEPTH = 4


class Scheduler(Protocol):
    async def sleep(self, seconds: float) -> None: ...

    async def wait_for_future(self, future: Future[Any], timeout: float) -> bool:
        """Return whether a future of grpc or concurrent.futures completes within timeout seconds."""

    async def run_concurrently(self, function: ItemFunction[Item], items: Sequence[Item], worker_count: int) -> None:
        """Call function for the items in order, worker_count at a time. An interruption ends all of them."""

    def check_interruption(self) -> None:
        """Raise an exception if the running call has been interrupted, but has not noticed that in a wait."""

    async def wait_for_interrupted_calls(self, deadline: float) -> bool:
        """Return whether the interrupted and canceled calls record their outcomes by the monotonic deadline."""

    async def run_conversion(self, function: Callable[[], Result], *, is_large: bool) -> Result:
        """Call a function that only computes. If is_large, other tasks run meanwhile."""


class _WorkerInterrupted(BaseException):
    """Ends a worker thread whose call has raised an exception."""


class BlockingScheduler:
    """Blocks the calling thread, so that its coroutines never suspend and need no event loop."""

    def __init__(self) -> None:
        # By the ID of each worker thread, the event that is set once its call has raised an exception.
        self._interruptions: dict[int, threading.Event] = {}

    async def sleep(self, seconds: float) -> None:
        if (interruption := self._interruptions.get(threading.get_ident())) is None:
            time.sleep(seconds)
        elif interruption.wait(seconds):
            raise _WorkerInterrupted

    async def wait_for_future(self, future: Future[Any], timeout: float) -> bool:
        if (interruption := self._interruptions.get(threading.get_ident())) is None:
            return _wait_for_future(future, timeout)
        deadline = time.monotonic() + timeout
        while not interruption.is_set():
            remaining_seconds = max(deadline - time.monotonic(), 0)
            if _wait_for_future(future, min(remaining_seconds, _INTERRUPTION_POLL_SECONDS)) or not remaining_seconds:
                return future.done()
        raise _WorkerInterrupted

    async def run_concurrently(self, function: ItemFunction[Item], items: Sequence[Item], worker_count: int) -> None:
        # A ThreadPoolExecutor refuses work once the main thread has ended.
        remaining_items, lock, interruption = iter(items), threading.Lock(), threading.Event()
        errors: list[BaseException] = []

        def run_items() -> None:
            while not interruption.is_set():
                with lock:
                    taken = list(itertools.islice(remaining_items, 1))
                if not taken:
                    return
                run_coroutine(function(taken[0]))

        def run_worker() -> None:
            self._interruptions[threading.get_ident()] = interruption
            try:
                run_items()
            except BaseException as error:
                errors.append(error)
                interruption.set()
            finally:
                del self._interruptions[threading.get_ident()]

        threads = []
        try:
            # From Python 3.12, no thread starts during the interpreter's shutdown. The calling thread is a worker too.
            with contextlib.suppress(RuntimeError):
                for _ in range(min(worker_count, len(items)) - 1):
                    thread = threading.Thread(target=run_worker)
                    thread.start()
                    threads.append(thread)
            run_items()
            for thread in threads:
                thread.join()
        finally:
            # A signal handler can raise an exception anywhere above, even while this thread waits for the others.
            interruption.set()
        if errors:
            raise errors[0]

    def check_interruption(self) -> None:
        if (interruption := self._interruptions.get(threading.get_ident())) and interruption.is_set():
            raise _WorkerInterrupted

    async def wait_for_interrupted_calls(self, deadline: float) -> bool:
        while any(interruption.is_set() for interruption in self._interruptions.copy().values()):
            if time.monotonic() >= deadline:
                return False
            time.sleep(_INTERRUPTION_POLL_SECONDS / 10)
        return True

    async def run_conversion(self, function: Callable[[], Result], *, is_large: bool) -> Result:
        return function()


def _wait_for_future(future: Future[Any], timeout: float) -> bool:
    # A TimeoutError must pass, because a signal handler can raise one.
    if isinstance(future, grpc.Future):
        with contextlib.suppress(grpc.FutureTimeoutError):
            future.exception(timeout)
    else:
        wait([future], timeout)
    return future.done()


def run_coroutine(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Run a coroutine that waits only through a BlockingScheduler."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        result: Result = stop.value
        return result
    raise AssertionError(f"{coroutine} suspended, expected it to wait only through the scheduler")


class AsyncioScheduler:
    """Suspends the calling task of the running event loop."""

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def wait_for_future(self, future: Future[Any], timeout: float) -> bool:
        loop, completion = asyncio.get_running_loop(), asyncio.Event()

        def notify_loop(_: object) -> None:
            # The future can complete after the timeout, when the loop is closed.
            with contextlib.suppress(RuntimeError):
                loop.call_soon_threadsafe(completion.set)

        future.add_done_callback(notify_loop)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await completion.wait()
        return future.done()

    async def run_concurrently(self, function: ItemFunction[Item], items: Sequence[Item], worker_count: int) -> None:
        remaining_items = iter(items)

        async def run_worker() -> None:
            for item in remaining_items:
                await function(item)

        for result in await asyncio.gather(*(run_worker() for _ in range(worker_count)), return_exceptions=True):
            if result is not None:
                raise result

    def check_interruption(self) -> None:
        """Do nothing, because a task is always suspended when it is canceled."""

    async def wait_for_interrupted_calls(self, deadline: float) -> bool:
        # Task.cancel only schedules the task, which then ends its call without suspending.
        for _ in range(_MAX_TASK_DEPTH):
            await asyncio.sleep(0)
        return True

    async def run_conversion(self, function: Callable[[], Result], *, is_large: bool) -> Result:
        conversion = None
        if is_large:
            # The executor refuses work once the main thread has ended.
            with contextlib.suppress(RuntimeError):
                conversion = asyncio.get_running_loop().run_in_executor(None, function)
        return function() if conversion is None else await conversion
