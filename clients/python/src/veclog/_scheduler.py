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


class Scheduler(Protocol):
    async def sleep(self, seconds: float) -> None: ...

    async def wait_for_future(self, future: Future[Any], timeout: float) -> bool:
        """Return whether a future of grpc or concurrent.futures completes within timeout seconds."""

    async def run_concurrently(self, function: ItemFunction[Item], items: Sequence[Item], worker_count: int) -> None:
        """Call function for the items in order, worker_count at a time. Raise an exception only after all ended."""

    async def run_conversion(self, function: Callable[[], Result], *, is_large: bool) -> Result:
        """Call a function that only computes. If is_large, other tasks run meanwhile."""


class BlockingScheduler:
    """Blocks the calling thread, so that its coroutines never suspend and need no event loop."""

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    async def wait_for_future(self, future: Future[Any], timeout: float) -> bool:
        # A TimeoutError must pass, because a signal handler can raise one.
        if isinstance(future, grpc.Future):
            with contextlib.suppress(grpc.FutureTimeoutError):
                future.exception(timeout)
        else:
            wait([future], timeout)
        return future.done()

    async def run_concurrently(self, function: ItemFunction[Item], items: Sequence[Item], worker_count: int) -> None:
        # A ThreadPoolExecutor refuses work once the main thread has ended.
        remaining_items, lock = iter(items), threading.Lock()
        errors: list[BaseException] = []

        def take_items() -> list[Item]:
            with lock:
                return [] if errors else list(itertools.islice(remaining_items, 1))

        def run_worker() -> None:
            try:
                while taken := take_items():
                    run_coroutine(function(taken[0]))
            except BaseException as error:
                errors.append(error)

        threads = []
        # From Python 3.12, no thread starts during the interpreter's shutdown. The calling thread is a worker too.
        with contextlib.suppress(RuntimeError):
            for _ in range(min(worker_count, len(items)) - 1):
                thread = threading.Thread(target=run_worker)
                thread.start()
                threads.append(thread)
        run_worker()
        for thread in threads:
            thread.join()
        if errors:
            raise errors[0]

    async def run_conversion(self, function: Callable[[], Result], *, is_large: bool) -> Result:
        return function()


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

    async def run_conversion(self, function: Callable[[], Result], *, is_large: bool) -> Result:
        conversion = None
        if is_large:
            # The executor refuses work once the main thread has ended.
            with contextlib.suppress(RuntimeError):
                conversion = asyncio.get_running_loop().run_in_executor(None, function)
        return function() if conversion is None else await conversion
