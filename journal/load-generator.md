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
