# Python client

40,000 rows/s at 768 dimensions leaves 25 us per row, or 33 ns per float, so Python must never touch a single float.

- Inserts send the matrix's bytes as `packed_vectors`. Python work remains only per key and per attribute.
- `get` has no packed form. The client clears a row's other fields, serializes it in C and takes the tail of the
  result, which is the raw components. A second, packed response field would have widened the API for one client.
- A call of more than about 4 MiB becomes several requests, four in flight. If a key repeats they run one at a time.
  Removing the earlier occurrences instead would keep the concurrency, but would silently skip their validation.
- Failover needs no monitor thread: a caller that has waited 100 ms sends the probe itself.
- A forked child would share the producer ID and repeat its sequence numbers, so use after a fork raises an error.

## Fork

A forked child that created its own `Client` blocked past its timeout. Each count below is children that returned / raised / hung or
crashed, on a shared, loaded machine.

The first guess was a grpcio version. It is the build: ten PyPI releases from 1.66 to 1.86 worked with an idle client in the parent,
and conda-forge's 1.71 never did, because it does not restart its threads. With calls in progress, 4 of 24 children failed on
PyPI's 1.73 to 1.78. Closing the client first was not enough either: gRPC shuts down in the background, and a fork at that moment
inherits its lock.

| Option | Result |
|---|---|
| `GRPC_ENABLE_FORK_SUPPORT=1` | On conda-forge's build, no child succeeded |
| Always raise in a child | Not built: it breaks worker pools that work today |
| Test gRPC in the child with a 10 ms call | It can block in channel creation |
| The same in a thread, for 1 s | Open parent: 3 clean errors and 37 crashes at exit. Just closed: 21 / 0 / 19; the thread seems to block with the GIL |
| Never touch gRPC unless the child has more than one thread and no call was in progress; delay a fork until 0.5 s after the last close | Chosen. Open parent: 0 / 40 / 0 on conda-forge, 40 / 0 / 0 on PyPI. Just closed or collected: 80 / 0 / 0 on each |

That delay was a guess, and is now [a wait for gRPC's threads](bugs/fork-after-close.md). Separately, every wait now ends 0.5 s after its deadline even if
gRPC never completes the call.

## Rows that were never sent

The first version reported the rows of every transport failure as unknown, even with no gateway running. grpcio does not
say whether a call got a connection.

| Option | Assessment |
|---|---|
| `Channel.subscribe` | Needs a polling thread per gateway |
| A probe before every write | Adds a round trip to each |
| The text of gRPC's error | Covers a refused connection, but not a timeout during the handshake |
| That text, and a probe before the first call and after a failure | Chosen. A changed text falls back to unknown |

## Insert rate

`clients/python/examples/insert_rate.py`: one thread, 768 dimensions, 256 shards, the default local cluster. Three
alternating runs of 1 to 4 s each, on a shared, loaded machine with 32 cores. The server was rebuilt between the two
sets; the client's code is the same.

| Call | Rows/s at load average 25 | At load average 120 | Client CPU per row |
|---|---|---|---|
| 20,000 rows | 52,000 to 98,000 | 34,000 to 44,000 | 10 to 12 us |
| 20,000 rows with three attributes each | 47,000 to 54,000 | 26,000 to 34,000 | 20 to 23 us |
| 1,000 rows | 27,000 to 34,000 | 16,000 to 21,000 | 16 to 18 us |

With attributes the client uses a whole core, so it is the limit.

## The latency of one request

A 1,000-row call is a single 3 MB request, so the target allows it 25 ms. Timers in the client and the gateway's duration
metric split it as follows, on the same shared, loaded machine (load average 30 to 50). The first two columns cover three
alternating runs; the last covers two later ones.

| Milliseconds per call | At first | Vectors appended to the encoded request | And raised malloc thresholds |
|---|---|---|---|
| Build the message | 5.6 to 5.8 | 0.6 | 0.5 to 0.6 |
| Encode it | 5.4 to 5.6 | 4.6 to 5.0 | 0.7 |
| Start the gRPC call | 3.0 to 3.1 | 4.4 to 4.7 | 2.3 |
| Transfer and decoding | 4.5 to 6.6 | 4.5 to 5.3 | 4.2 to 4.4 |
| Gateway: validate, replicate, fsync | 15.5 to 16.9 | 15.2 to 18.2 | 14.7 to 15.5 |
| Rest of the client | 4.6 to 4.8 | 1.0 to 1.1 | 0.9 to 1.0 |
| Total | 40 to 42 | 30 to 35 | 24 |

The client took almost half. Removing two of four copies was not enough: one 3 MB copy still took 4.6 ms, which is the cost
of page faults, not of copying. glibc returned the buffers to the kernel after each call. It keeps them once the process has
freed one larger block, so the client allocates and frees 16 MiB when it is created. Calling `mallopt` would also override an
application's own settings.

`insert_rate.py --rows-per-call 1000 --call-count 30`, three alternating runs: 33,000 to 34,000 rows/s before and 44,000 to
63,000 after, with 18 to 19 and 6 to 7 us of client CPU per row. The server is unchanged and now takes most of the time.
Splitting a call would overlap its hops, but an invalid row would then no longer leave a small call entirely unwritten.

## Rare cases

An `insert`, `delete` or `get` without keys sends nothing, and its empty position token is valid in `positions`.

With a `request_id`, the first request goes alone. If the ID is already in use, up to 10,000 rows are resent as one request, as another client would have sent them.
Only this client can resend a call that it has split, such as one of over 1,000 rows with attributes: for any other, the ID is in use for other rows.

Each process needs its own `Client`; one that a child inherits through `fork` raises `RuntimeError`. A child can create one if
its parent had closed all of its own; the next fork waits for gRPC's threads to end, or without `/proc` until 0.5 s after the close. With a `Client` open in the parent,
this works only with PyPI's build of `grpcio`, on Linux, while no call is in progress; a fork waits up to 0.3 s for the probe of a failed gateway. Otherwise `Client()` raises
`RuntimeError` at once. The `spawn` and `forkserver` start methods always work.
