# Abandoned calls and forgotten request IDs

## The problem

Independent model-run tests found eight ways in which a write applied after, or again over, a later one. They have two causes.

1. A client had given a call up, but its next write did not fence that call. [The earlier design](client-key-fence.md) knew only plain writes that had already returned an error.
2. The cluster forgot a request ID while its caller was still entitled to resend it.

## One rule for clients

**A write is sent only once it fences every call that its caller has given up.** Each call therefore needs a producer and a sequence, and the client must know of its end before the next write.

| Abandoned call | What the later write does |
|---|---|
| A plain write | Carries a higher lowest pending sequence, as before |
| A write with a request ID | The same, because that write now has a sequence too |
| A delete by filter | Closes the delete's producer first. A delete by key skips this, because no delete can undo it |
| A canceled call that has not returned, or a worker thread of an interrupted one | Waits until that call has recorded its outcome, and then does one of the above |

### A request ID

The earlier entry says that such a write cannot be fenced, because any process may resend it. That confused the ID with the call. Only the attempts of the abandoned call must end; a resend is a later call.
These options were compared on paper.

| Option | Assessment |
|---|---|
| Resend the abandoned write until it succeeds, before the later one | Applies a write that its caller has canceled, and keeps its rows in memory |
| Bind the ID to another payload | Ends the resends too, and does not stop an attempt that has passed its binding |
| **Send a producer beside the ID, and store it as the rows' parent** | Chosen. The record format has had parents since feature version 4, for deletes by filter |

As a later write, such a call used to send a delete with the condition `false` first. That needs a query node, so the resend of an abandoned insert would have needed one too.
The gateway now commits a sequence fence in the rows' shards instead. Gateways of 7578b9bf refuse both fields together, so a client sends them only once a ticket's response reports feature version 6.
That field was first in the JSON response too, which broke the manual's `curl` example: it copies the whole response into a write. It is now only in gRPC.

### A cancellation

Neither a Go context nor an asyncio task announces its cancellation synchronously. In asyncio the canceled task is already scheduled, so the later write yields to the event loop, four times if other writes are pending.
That covers three levels of `wait_for` or `TaskGroup`, which pass a cancellation on in one iteration each.

A Go write must look at the contexts of the running calls. Single-row calls are kept in 64 buckets by key, so that each write reads few of them. `BenchmarkRunningCallTable`, beside 1,000 running calls on a loaded machine, measured
0.4 µs for a call with one key and 10 µs for one with ten keys. Calls whose context cannot be canceled are not registered. Ordering all calls of a key was rejected on paper: it costs a map entry for each row, and serializes hot keys.

## Keeping a request ID

| Option, compared on paper | Assessment |
|---|---|
| Store the time of the first attempt in the binding, and refuse older resends | Safe, but a write that was never applied fails permanently after any outage of 4 minutes, and an applied one loses its outcome |
| Never refuse a renewal | Gateways refuse most inserts of a stalled shard without asking the log, and a full disk cannot commit one |
| Stop all expiry while the object store is stalled | The table grows while writes are still admitted, and then refuses them early |
| **Entries do not age while a shard of the collection refuses inserts or has no leader** | Chosen. A table that is half full and growing ages normally, so an overload cannot fill it |

The log cannot see an outage of the query nodes. There the gateway probes the rows' shards after a failed read, which renews their entries. [Later](bugs/log-outage-forgets-request-id.md), a failed binding and a paused replica were added.

A resend that never reaches the log still prolongs nothing: its gateway is down, is cut off, or refuses it for its own memory. Only `retry_age_ms` protects such a call.

## A long Python call

| Option, compared on paper | Assessment |
|---|---|
| Limit a call with a request ID to 4 minutes | Refuses backfills that work today, and its first request is still forgotten a minute after its end |
| Renew the ID of every request each minute | A renewal needs the payload, so the cost is quadratic |
| One marker that makes a resend fail | An interrupted call could no longer be completed |
| **Record the number of durable requests** | Chosen. It needs no change of the server; `_call_progress.py` describes it |

The first version gave a record 1 s. On a link of 8 kB/s a request takes 14 s, and a record waits as long, so its timeout now follows their duration.

## Costs

- After a failed delete by filter, the client's next insert or update needs every log group of the collection.
- A write with a request ID stores a 24-byte parent in each shard, and takes one more commit while its client has an unfenced write. It now holds back the lowest pending sequence, as in Python it always did.
- A Python call with a request ID and N requests makes up to 2 log2(N) lookups first, and up to as many small writes every 10 s and at its end.
- A request that succeeded after an earlier, failing one of the same Python call is not in the record. It can be forgotten up to one `timeout` before the 5 minutes end.

Plain writes showed no cost beyond the noise of a loaded machine. These are three alternating runs of `veclog bench peak --duration 8s --rows-per-s 8000 --single-row-fraction 1 --searches-per-s 0`:

| Build | Cores of the generator | Cores of the gateways | Median acknowledgement |
|---|---|---|---|
| 7578b9bf | 0.60, 0.69, 0.66 | 0.46, 0.53, 0.51 | 7.1, 4.7, 4.8 ms |
| With these changes | 0.62, 0.60, 0.76 | 0.46, 0.45, 0.56 | 6.3, 5.7, 4.8 ms |
