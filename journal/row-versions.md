# Row versions

## Problem

A delete forgot its row's revision. With an out-of-order stream that delivers at least once, 197 of 304 deleted photos came back. The manual's remedy was
a marker row, a condition on every upload, a filter in every search and a cleanup job.

A key now has a version that outlives its row for `tombstone_retention`. A write with a version applies only if that is higher, and one without keeps the key's.

## Who compares versions

| Option | For | Against |
|---|---|---|
| Every consumer: log each row, and let the highest version win | A write needs no read | `skipped_keys` needs the read anyway. The highest position would no longer win, which the key index, compaction, the term index and the feed all rely on |
| The write path, as a [conditional write](conditional-writes.md) (chosen) | Consumers only copy a number | A write needs a query node, and hot keys conflict |

## How a write without a version keeps the key's

A collection may set the retention only for its feed or its mirror. Its plain inserts must stay as fast as before, and must need no query node.
Only the last option was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Read before every write of a collection with a retention | It breaks that requirement |
| Store "inherited", and resolve it on query nodes and in compaction | Plain writes would never read, which is the best behavior. But a seal would lack the version, so each view would need a side table. A merge that drops a row for a later segment would have to leave a false tombstone, which the feed must then hide. Two replicas could also disagree when a tombstone expires between their loads |
| A flag in the catalog, set before the first version | A gateway with an older catalog, or a delayed request, still erases a version. The first versioned write would also need the meta nodes |
| One replicated bit for each shard, set by its first row with a version (chosen) | From then on, plain inserts and deletes need a query node too |

The leader refuses a plain write once the bit is set. The gateway repeats the refused shards with a read, under the same identity and payload hash, and reads first from then on.
A restored or recovered log has no history, so its schema says whether its segments have a version column.

## Storage

A record stores 8 bytes only for a row that has a version. An Arrow file has one schema, so a segment has the column for all rows or none, and the manifest says which.
A collection without versions writes the same bytes as before.

The key index confirms each hash against the stored key, but a growing chunk has no slot for a tombstone. Tombstones with a version therefore have their own map, from a
128-bit hash to the position and the version, at an estimated 50 bytes each. An entry is valid only while its position is stored, so a replica needs no clock.
This memory counts as key index memory. At first, deletes were still admitted at that limit, as they had always freed memory; a test that only deletes then ran until its timeout. Deletes with versions are now refused like inserts.

## Speed

All runs are `veclog bench peak` for 8 s with 64 dimensions, no searches and one node of each role. The servers and the generator shared 3 cores of a busy machine, so the latencies
are mostly waits for a core. Times are CPU time for each row, over three alternating runs. "Hot" means that 90% of the rows overwrite a Zipf-distributed key, and that half are sent alone.

The first version sent every conflict back to the gateway, except that a later write with a lower version was no conflict. It had no lock or reservation for such conflicts.

| Change | Load | Before | After |
|---|---|---|---|
| The leader removes a row that a higher version has overtaken | Hot, 20,000 rows/s, 256 shards | Gateway 51-55 µs, p99 91-569 ms | 41-44 µs, p99 36-54 ms |
| Blocking streamed writes reuse goroutines | Single rows, 20,000/s, 256 shards | Gateway 49-54 µs; stack growth was 9% of its profile | 47-51 µs, which is within the noise. Kept for updates and writes with a request ID |
| Shared reads start at most once a millisecond | Single rows, 12,000/s, 256 shards | All servers 166-172 µs | 159-168 µs. **Rejected**: too little for a delay |
| A streamed write runs in the callbacks of its read and its append | Single rows, 40,000/s, 16 shards | Gateway 39-45 µs, and only 29,800-33,700 rows/s | 21 µs, and 39,900 rows/s |

The profile before the last change had no hot spot, and suggested that little was left. The cost was spread over a goroutine, a timer, two waits and their scheduling, and grew with the backlog:
at 12,000 rows/s the change saved only a fifth.

The leader's conflict table holds 64-bit hashes that a writer can make collide. Keeping the highest version of a hash makes a collision cost only a retry. To remove a row, the leader also
requires a second hash with a secret seed to match.

| At 40,000 rows/s, 16 shards | All servers, plain | With versions | p50, plain | With versions | p99, plain | With versions |
|---|---|---|---|---|---|---|
| 100-row requests | 26-28 µs | 35-39 µs | 2.8-3.2 ms | 3.9-6.2 ms | 8-19 ms | 11-30 ms |
| Hot | 33-35 µs | 44-45 µs | 6.2-7.2 ms | 10-13 ms | 20-52 ms | 51-64 ms |
| Single rows | 33-34 µs | 38-40 µs | 10-14 ms | 44-561 ms | 72-170 ms | 292-1,574 ms |

With single rows the 3 cores are saturated. One of those three runs, during which compilers used the same cores, reached only 34,800 rows/s. At 12,000 single rows a second the p50 is 8-10 ms, against 5-6 ms.
One run at 768 dimensions with 100-row requests sustained 40,000 rows/s at 52 µs, against 40 µs.

The roofline is the plain write plus a lookup in the key index, which is a few cache misses, or below 1 µs. The remaining 5 to 11 µs are split about evenly between the gateway and the query node.
A request of over 32 rows makes its own calls to query nodes, and could share them too.

## Checks

`TestVersionedStreamUnderFaults` failed when the leader ignored conflicts, both for versioned writes and for those that keep a version. Other tests failed without the leader's refusal of plain writes,
without the bit in log snapshots, and without it in restored and recovered schemas. A 50 s run of `veclog bench chaos --versions` had 33 faults and no violation.
