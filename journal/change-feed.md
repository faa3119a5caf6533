# Retained tombstones and the change feed

## Problem

Nothing could follow a collection. A second region, a new shard count and a new embedding model each needed a full copy plus dual writes, and a delete
forgot its key at the next merge, so a late insert brought the row back.

## Where the feed reads

| Option | Why not |
|---|---|
| The log | A slow consumer would pin WAL files or fail at each truncation, and a first read would need a second mechanism |
| The object store | It lags by the seal interval of 10 s |
| **The query nodes' views** | Chosen. A view has every live row under its position, so the rows after a position are a compacted feed. It lacks only dropped tombstones |

## The age of a tombstone

A wrong wall clock must never shorten the retention. None of the rejected options was built.

| Option | Why not |
|---|---|
| A timestamp in each tombstone | It comes from a gateway's wall clock |
| The [erasure clock](erasure-clock.md) | It errs in the opposite direction: it may jump forward, because an early erasure is safe |
| The coordinator's expiry clock | A stale reading dates a tombstone too early, and its times mean nothing in another cluster |
| **Ages of positions in the manifest** | Chosen. The owner marks its checkpoint 8 times in each retention, ages the marks by its monotonic clock, and commits the ages. Every failure only loses age. The spacing of the marks is superseded by [tombstones-outlast-their-bound](bugs/tombstones-outlast-their-bound.md) |

A restore discards the ages, so the retention starts again. An idle shard commits its ages at least hourly until all have expired, or frequent takeovers would keep them young forever.

Expired tombstones leave with an ordinary merge, or with a purge that the expiry schedules. Starting that purge at once was rejected: under a retention of a minute, a shard with
overwrites would be rewritten every 8 s. The space estimate counts retained tombstones as live, or it would plan rewrites that free nothing.

A merge that can drop tombstones reads the retention linearizably. With the cached catalog, the simulation drops a tombstone that was written just after the retention was set (seed 4).
Query nodes that encode a merge's output themselves read its positions from the object's key columns, so they need no rule of their own.

## The cursor

The first design had two numbers for each shard: the position p, and the head H at the first page. A cursor is valid while the manifest's highest dropped tombstone is at most max(p, H).
It passed the multi-process fault test. The simulation's consumer then failed at seed 2:

1. It reads a view at position B, skips a row that a write between p and B has superseded, and stops at p.
2. Its next page comes from a replica whose position is between p and that write.
3. It reaches that replica's end, and is told that it has caught up, although it has neither write.

The cursor now also holds B, but only if the page has skipped a position. H cannot be raised instead, because that would excuse a missed tombstone.

Taking H only when a shard is first read would shrink the first cursors. It was rejected because a consumer of takedowns could then miss one that followed its first page.

| 4,096 shards of 490,000 rows | Cursor |
|---|---|
| Following | Under 11 KiB |
| First read, without and with overwrites | Under 17 and 27 KiB |

## A page

One round with the full limit for each node would read a row several times on many nodes. A page therefore first asks for the heads, and divides its limit among the shards with a backlog,
in rotation and at least 256 rows each. The unused limit goes to the nodes as a spare. Without it, the rows that arrive between the rounds would keep a busy collection from ever being caught up.

A long poll asks every replica to return at its next write, and reads the heads again every 2 s. Over 10 s, an idle follower of 256 shards added no measurable CPU time to the gateway, and 40 ms to two query nodes.

A view cannot tell whether a tombstone is superseded, so the node asks the key index and the index of deleted versions. A mirror needs that: after a restart, an old tombstone would undo a newer copy.

## Measurements

All processes shared 3 cores of a busy AMD EPYC machine. The collection had 100,000 rows of 768 float32 dimensions and 4 attributes, in 256 shards. The first three rows are `go test ./test -run '^$' -bench BenchmarkChanges`.

| First read | Rows/s | CPU µs a row: query nodes | Gateway | Client |
|---|---|---|---|---|
| Go, 1 part | 58,000 | 8.3 | 10.7 | 13.4 |
| Go, 8 parts | 124,000 | 5.9 | 7.7 | 8.6 |
| HTTP, 1 part, response not parsed | 14,600 | 8.7 | 67 | |
| Python, 1 part | 57,000 to 59,000 | | | 11 |
| Python, without vectors | 121,000 to 130,000 | | | 5.5 |
| `veclog changes --json`, with and without vectors | 11,000 to 12,000, and 85,000 to 91,000 | | | |

With 8 parts, 40,000 rows/s thus take 0.9 cores in all. The floor is the two loopback hops: system calls are 24% of the query node's time and 31% of the gateway's, and copies are 28% and 18%.
Encoding directly from the view would save the query node one copy, which is 14% of its time. That was not built.

| Following, from the start of the insert to the page | p50 | p99 |
|---|---|---|
| 2,000 rows/s, 1 or 8 parts | 10 to 11 ms | 22 to 34 ms |
| About 19,000 rows/s, 1 part | 42 to 71 ms | 179 to 189 ms |
| About 19,000 rows/s, 8 parts | 32 to 34 ms | 108 to 119 ms |

The 3 cores could not write 40,000 rows/s even without a consumer, so the lag at that rate was not measured here.

A first read runs in the scheduler's background class, and evicts the vectors that it has brought into the page cache. A follower does not, because saturating searches would leave it under 1% of the cores.
Three alternating runs of 50 indexed searches a second on 160,000 rows, beside an unthrottled first read of about 50,000 rows/s:

| Searches | p50 | p99 |
|---|---|---|
| Alone | 9.0, 9.3, 9.3 ms | 16, 17, 14 ms |
| Beside the read | 10.4, 11.3, 11.8 ms | 20, 21, 24 ms |

So the read does delay searches in this setting. Its gateway, its client and the sending of its responses used the same 3 cores, outside the scheduler. The query node's own share was not separated.
