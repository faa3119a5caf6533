# One implementation for the synchronous and the asyncio client

## Problem

An asyncio client must keep the retry, failover and deduplication rules of the synchronous one. A second copy of those 800 lines would diverge.

## Options

| Option | Why not |
|---|---|
| Run the synchronous client in a thread pool | A thread for each call in flight, and a canceled task leaves its call running |
| `grpc.aio`, with the synchronous client on a background event loop | Two thread switches a call; a channel belongs to one loop; the fork rules of [python-client.md](python-client.md) would need measuring again |
| Generate the synchronous source from the asynchronous one | A build step, and generated code to review |
| **Coroutines that wait only through a scheduler** | Chosen |

Only the last was built, so there are no comparative timings.

## Decision

The logic waits in three ways: it sleeps, waits for a future, or runs four requests at once. `BlockingScheduler` does them by blocking, so its coroutines
never suspend, and `Client` runs one with a single `send`. It needs no event loop, and so also works inside one, as in a notebook. `AsyncioScheduler` waits for the
same gRPC futures through a callback. The existing tests passed unchanged, but for one private attribute path.

The fork guard recorded calls by thread, which is wrong once a thread has several. It now records each call.
