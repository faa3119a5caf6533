# Python client

40,000 rows/s at 768 dimensions leaves 25 us per row, or 33 ns per float, so Python must never touch a single float.

- Inserts send the matrix's bytes as `packed_vectors`. Python work remains only per key and per attribute.
- `get` has no packed form. The client clears a row's other fields, serializes it in C and takes the tail of the
  result, which is the raw components. A second, packed response field would have widened the API for one client.
- A call of more than about 4 MiB becomes several requests, four in flight. If a key repeats they run one at a time.
  Removing the earlier occurrences instead would keep the concurrency, but would silently skip their validation.
- Failover needs no monitor thread: a caller that has waited 100 ms sends the probe itself.
- A forked child would share the producer ID and repeat its sequence numbers, so use after a fork raises an error.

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

With attributes the client uses a whole core, so it is the limit. A 1,000-row call is a single request, and its thread
is idle during the commit; it misses the target. Splitting such calls would probably reach it, but an invalid row
would then no longer leave a small call entirely unwritten. That was not built.
