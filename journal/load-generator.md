# The load generator

All timings here are single runs on a shared, loaded machine, and are only diagnostics.

## An open loop that ends

An open loop against a cluster that cannot keep up has an unbounded queue.

| Option | Problem |
|---|---|
| One goroutine per due request, without limit | Memory grows by the deficit, and the generator starves the servers |
| Drop requests past a limit | A 1 s failover would drop requests that a real client would have queued |
| Limit the requests in flight, and let the schedule fall behind (chosen) | None found. The queue is only an index into the schedule, so it takes no memory, and latency still starts at the scheduled time |

What is still queued 2 s after the end counts as failed. With the first scan kernel, `search` completed 116 of 3,000
searches a second, ended 8 s late and reported 13,463 failures.

At `peak` the generator used 2.0 cores. Vector generation was 2.5% of its profile and ending writes in the checker 3.9%;
the largest entries were system calls and scheduling for 20,000 unary calls a second.

## Finding the ceiling in a minute

- A ramp within one run was rejected: a backlog from one step spoils the next, and the scan grows with the rows, so later
  steps do more work per row. It would also need an estimated 50 GB at a million rows a second. Each trial gets a new cluster.
- The closed-loop estimate is a poor predictor when search competes for CPU. It gave 701,000 rows/s without searches,
  and the open-loop trials then failed at 596,000, 459,000 and 287,000 and passed at 151,000. Four fixed trials left a
  gap of 1.9x, so trials are now added until the bounds are within 25%.
- "Flat lag" is the Theil-Sen slope of the per-second median latency. A least-squares slope over 12 points would fail a
  trial for one late spike. Search latency is subtracted from findable latency, because it rises with the row count.

## Fault workloads

- Survivable means one faulty node per role, so `chaos` runs one sequence per role. That gave 55 faults in 50 s.
- Rules must reach nodes that another fault has paused or killed. A reconciler per node resends the union of the active
  rules. Its requests have no timeout: a timed-out request to a paused node could be applied after a newer one.
- The first `failover` run (12 shards, 1,000 rows/s) delayed searches by 3.1 s for a 3 s pause of a query node; hedging
  did not exist yet. The first `chaos` run found no wrong answer, but showed that a gateway cut off from the cluster still
  answered the client's health probe, so writes waited out the whole partition (2.4 s).
- With hedging, the same pause delayed searches by 143 ms (12 shards, 500 rows/s). The longest delays of that run were
  592 ms for a paused log node and 331 ms for a paused gateway; no kill cost more than 90 ms.
- `chaos --shard-count 12 --rows-per-s 500 --duration 140s --fault-duration 2s` with seeds 11 to 14, confined to four
  cores, injected 1,212 faults drawn from all 16 kinds. There was no violation, and no write or search of the open-loop
  load failed. The longest fault, recovery included, was an old disk on a log node (6.9 s).
- Seeds 31 to 34, with 24 shards and 1,000 rows/s for 170 s, injected 1,354 faults. Two runs were clean and two were aborted by
  the injector, before their final check: a log node exited on an injected disk error, as it must, at the instant at which it
  was killed, and the kill reported that exit status. The injector now accepts status 1 there, and nothing else.
- Seeds 51 to 54 with those flags, at d19461b and beside the race tests, injected 1,410 faults. All four runs finished without a violation.

## Billions of rows

The checker's 24 bytes a key would be 48 GB at 2 billion rows. Preloaded rows are instead a pure function of the key.
Exactness is checked with planted rows at squared distances of 0.0001 to 0.01 from a query that belongs to no cluster,
so the true top 10 is known without a scan.

## Details of the method

These complete [the manual's summary](../docs/benchmarks.md#method).

- **Apply latency** runs from a record's commit to a query replica's confirmation that it has applied the record. The log leader reads
  both times, so the figure includes one network trip more than the replica's delay. A subscription that is catching up is not sampled.
- **The generator** makes its heap resident before a trial, which takes up to 1/16 of the memory. While it writes to a temporary
  cluster it uses half of the cores, and at least 16, unless `GOMAXPROCS` is set. Its own pauses count as latency.
- **Rates** divide by the time to the last response, or by `--duration` if that is longer.

A short closed-loop run gives a first estimate. Then `--trials` open-loop trials share `--duration` (four of 12 s), stepping
until the limit is bracketed and then bisecting; up to four more follow while the bounds are over 25% apart. Each `ceiling` trial has a new cluster. The report is that of the fastest
sustained trial; `trials` lists all of them, so it shows the resolution. A trial is sustained if:

- nothing is refused, fails or stays unsent;
- findable p99 and search p99 are within `--latency-limit` (1 s);
- the median latency grows by at most 20 ms per second, not counting the longer scan of a collection that grows;
- a flush at the end takes at most half a seal interval.

`preload` needs no memory per key. It plants 10 known nearest neighbors for each of 100 queries, spread over the key
range. `verify` checks the count, 100,000 random keys and 20 of those queries (`--planted-searches`), and reports the latency of a lone search.
All parts and `verify` need the same `--rows`, `--seed` and collection flags. A part can be repeated safely.

| Field | Meaning |
|---|---|
| `acknowledged_rows_per_s`, `searches_per_s` | Achieved rates, without the probes; `offered_*` are the scheduled ones |
| `ack_*`, `findable_*`, `search_*`, `apply_*` | `p50_ms`, `p90_ms`, `p99_ms`, `p999_ms`, `max_ms` and `count` |
| `recall`, `recent_recall`, `min_window_recall` | Recall of all sampled searches; of neighbors under 10 s old; in the worst 10 s |
| `search_kinds` | For each kind of search: the latency of the completed ones, the failures, and the recall |
| `refused_row_count`, `unknown_row_count`, `unsent_row_count` | Rows refused, in every attempt; with an unknown outcome; never sent |
| `failed_write_count`, `failed_search_count`, `findable_miss_count` | Requests and probes that failed after their retries |
| `query_bytes_per_row` | The query nodes' anonymous memory per row and replica |
| `server_cpu_seconds`, `handoff_count`, `roles` | Sums over the nodes. With `--address` they need `--admin-address`, like `apply_*` |
| `machine` | The whole machine's CPU and disk use, including stolen CPU time |
