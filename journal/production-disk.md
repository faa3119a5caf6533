# The production load on one disk

## Problem

With everything on one disk, `veclog bench production` accepted 30,000 of 40,000 rows/s. That the disk was the cause had been [inferred](index-production.md), never recorded.
The report now has the bytes of each role and the device's counters. The first run with them (9b35493, a fresh Zen 3 VM) showed two separate limits.

| Seconds after the preload | Disk writes, MB/s | Mean write latency, ms | Compaction, MB/s | Effect |
|---|---|---|---|---|
| 0-50 | 390-670 | 0.3-1.5 | 0-150 | Rows keep up. The **CPU** does not: 2,460 of 3,000 searches/s |
| 50-54 | 490-560 | 4.9 | 0 | All shards collect garbage together: 9 GB of discards in 4 s |
| 65-95 | 470-790 | 0.3-4.2 | 40-350 | Most shards merge all of their seals |
| 100-112 | 250-520 | 5-13 | 0-170 | The device slows down; acknowledgements take up to 13 s |

| Copies of a row byte (123 MB/s) | MB/s |
|---|---|
| Three WALs, overwriting recycled files | 373, and 320-330 since records are packed |
| Seals, index files and key files | 122 |
| Compaction | 27 in the first minute, 163 in the second, bursts of 410 |
| Query nodes: checksums of objects that they map in place, and spills | 0-4 |

**Roofline.** During preloads the device took 550-1,080 MB/s, at mean latencies of 0.5-6 ms that show it saturated. Its slow periods, with 250-500 MB/s, come from the host and at times that
we could not predict. Logs and seals alone need 450 MB/s, so no policy survives one of those periods. What we can remove is compaction's bursts and the discards.

## Merges

`go test ./internal/flushnode/shardowner -run 'Spread|FullShards' -v` drives the real state machines with segments that have only sizes. Each cell is write amplification, seals included,
and the highest merge rate over 10 s as a multiple of the ingest rate. The first three columns follow the benchmark: a load of 24 seals, then overwrites in key order.

| Policy | Load | First minute | Next 30 minutes | Growth to 24 GB a shard |
|---|---|---|---|---|
| Before: the window of highest entropy, thresholds 20-26 | 1.49, 3.6 | 3.23, 4.3 | 2.37, 5.7 | 3.69 |
| First merges spread over thresholds 4-26 | 1.51, 1.0 | 2.15, 1.7 | 2.39, 4.4 | 3.70 |
| At most a third of the shard in one merge | 1.16, 1.2 | 2.45, 2.9 | 1.85, 2.8 | 4.01 |
| That, and runs of garbage are rewritten at any space ratio | 1.16, 1.2 | 2.33, 2.9 | 1.73, 2.2 | 4.01 |
| That, and ties go to the newest window | 1.16, 1.2 | 2.31, 2.6 | 1.63, 2.5 | 4.01 |
| A quarter of the shard, with all of the above | 1.16, 0.8 | 2.23, 1.9 | 1.55, 1.5 | 4.34 |
| **Kept: 9/26 of the shard, garbage runs, first thresholds 10-26** | 1.20, 0.9 | 2.30, 2.1 | 1.75, 2.3 | 3.97 |

Merging 26 equal seals is the cheapest way to grow. But it rewrites the whole shard at once, and overwrites can free that segment only by rewriting it again. The limit costs a shard that only grows
8% more writes, and uniform overwrites of a small one 5% (2.49 against 2.38). A fixed limit of 8 inputs gave 1.44-1.66 over 30 minutes, but 4.8-5.0 for growth.

We did not build a rate limiter. The segment bound would have to override it, and then the debt returns as a burst.

## Discards

The file system is mounted with `discard`. With timestamps on every slow operation, the removal of one 64 MiB WAL file took 56-179 ms, and WAL writes waited as long.

| Change | Evidence |
|---|---|
| A collection's garbage collection cycles are spread over the grace period | Discards of 80-400 MB/s in every 2 s, instead of 0 and 2,900 |
| A file that nothing else refers to is truncated 2 MiB at a time, with a sync after each step | Beside a loop of direct writes and syncs on a shared VM, the slowest sync took 11, 16 and 17 ms with whole files, and 3, 40 and 6 ms with steps; 4, 18 and 4 ms without any removal |

The steps first shared the two writeback slots of uploads, where a slow disk would make them delay seals. They now have their own mutex. Neither change was measured alone on the whole cluster.
In the [final runs](production-latency.md) the disk took 573-601 MB/s at 0.2-0.6 ms, of which compaction wrote 102-127.

Truncation would break a query node that still maps the object. A write lease (`F_SETLEASE`) succeeds only if no process has the file open or mapped, so the kernel decides.
Reusing deleted objects as new ones would avoid discards altogether. It is not built: an object's size is unknown when it is created, and a mismatch needs a discard or new blocks again.
