# The WAL's write path: recycling, direct I/O, pacing and backlog reads

## Problem

Every acknowledgement waits for two WAL syncs, and a 100-row request waits for the slowest of many.
The first version wrote through the page cache into files reserved with `fallocate`, and removed
released files. Its sync p99 was 3 to 6 ms at a median of 0.5 to 0.9 ms.

## Method

`BenchmarkAppendLatency` in `internal/lognode/wal` runs three logs on one disk, open-loop, with 3,100-byte
entries. Commit `d647c7f` has a switch for every variant. Unless stated, figures are the range of three
alternating runs on an otherwise idle 32-core AMD EPYC VM. CPU is for all three logs and the load generator.

## Files and write mode

| Variant | 12 MB/s: p50 ms | p99 ms | 123 MB/s: p50 ms | p99 ms | cores |
|---|---|---|---|---|---|
| Buffered, new files | 0.48-0.58 | 3.1-5.2 | 0.72-0.87 | 4.7-5.9 | 1.16-1.32 |
| Direct, new files | 0.46-0.50 | 3.2-3.9 | 0.59-0.76 | 4.2-4.9 | 1.11-1.16 |
| Direct, new files filled with zeros first | 0.28-0.31 | 1.1-1.5 | 0.44-0.55 | 3.7-6.2 | 1.10-1.19 |
| Buffered, recycled files | 0.32-0.46 | 0.83-1.0 | 0.38-0.48 | 0.89-1.2 | 1.32-1.41 |
| Direct, recycled files | 0.29-0.31 | 0.75-0.98 | 0.33-0.44 | 0.77-1.0 | 1.16-1.24 |

We expected direct I/O to be the gain. By itself it gives 10 to 15%. **Recycling by itself cuts the p99
to a fifth.** The likely reason is that the first write to a reserved extent changes file metadata, so each sync
also commits that. Zeroing buys most of the same at 12 MB/s and no better p99 at 123 MB/s, where it
doubles the bytes written.

Chosen: recycle always; zero a new file only if the previous one took a second to fill; write recycled
and zeroed files directly. Two spare files are prepared in the background, so a roll is an index increment.

On a whole cluster (8 s runs, 256 Raft groups, 17 to 20 cores of server CPU) none of this was
distinguishable from noise, because the WAL was not the bottleneck. The `peak` runs were too short to recycle a file.

| Acknowledgement p99, ms | Run 1 (busy host) | Run 2 | Run 3 | Server CPU, s |
|---|---|---|---|---|
| `peak`, buffered | 71 | 17 | 19 | 130, 139, 142 |
| `peak`, direct | 18 | 27 | 22 | 139, 139, 139 |
| `peak`, direct and zeroed | 21 | 14 | 16 | 132, 147, 144 |
| `peak`, direct and paced at 2 ms | 46 | 16 | 15 | 122, 133, 135 |
| `peak-768`, 2 s seals, buffered | 2,552, with refusals | 30 | 34 | 161, 162, 159 |
| `peak-768`, 2 s seals, direct | 122 | 34 | 46 | 137, 161, 159 |

## Immediate against paced group commit

| Direct, recycled | Syncs/s | p50 ms | p99 ms | cores |
|---|---|---|---|---|
| 12 MB/s, immediate | 3,170-3,490 | 0.29-0.31 | 0.75-0.98 | 1.03-1.08 |
| 12 MB/s, every 2 ms | 413-419 | 1.7 | 3.0-3.1 | 0.27-0.29 |
| 123 MB/s, immediate | 2,890-3,640 | 0.33-0.44 | 0.77-1.0 | 1.16-1.24 |
| 123 MB/s, every 2 ms | 420-437 | 1.9-2.0 | 3.6-3.7 | 0.60-0.79 |

Pacing trades 1.4 ms of median latency for about 0.25 core per log node. In the cluster above it saved
3 to 12% of the CPU at no visible latency cost. Immediate commit stays the default, because latency is
the first goal and it batches by itself as the disk gets slower. `--wal-commit-interval` turns pacing on.

## Reading a backlog beside appends

`BenchmarkBacklogRead` reads 512 MiB of 256 interleaved groups from a cold disk, one group after
another, while appending 123 MB/s.

| Reads | Read MB/s | Append p99 ms |
|---|---|---|
| One `pread` per entry, with the kernel's read-ahead | 461-483 | 12-13 |
| The same, plus `FADV_WILLNEED` for each busy 1 MiB region | 436-450 | 31-84 |
| *On a shared, loaded machine:* kernel read-ahead (8 MiB there) | 427-469 | 7-65 |
| No read-ahead (one run) | 34 | 8 |
| No read-ahead; a synchronous 256 KiB read at a region's second access | 237-284 | 1.4-4.6 |

Asynchronous prefetch was our first design and was strictly worse: it filled the device queue ahead of
the syncs. The synchronous read paces itself, and was chosen although one reader gets 40% less.

Direct writes also mean that a backlog is never in the page cache. After a 60 s stall, three log nodes
on one disk would read 22 GB while the flush writes as much. So once a log has grown quickly for 20 s, its new
files are written through the page cache. By the first table that costs 0.1 ms; its gain was not measured by itself.

## Both backlog decisions were reversed

**Buffered writes of a growing log** turned out to be the first limit of `bench stall`, before the disk was busy. Acknowledgements slowed
as soon as the switch took effect, while the device's write latency stayed at 0.5 ms. One run each, on a new VM:

| Seconds 24 to 36 of `bench stall` | Worst second's acknowledgement p50 | Its p99 |
|---|---|---|
| Buffered after 20 s of growth | 214 ms | 653 ms |
| Always direct | 11 ms | 130 ms |

We suspect the VM's first touch of each page-cache page, on the WAL's only writer: `clear_page_erms` took 3.4 cores early in such a run. We did
not isolate it, and on a VM that has used its memory before, one thread fills the page cache at 3 to 4 GB/s.

**Region reads** were designed for 256 groups of 3 KB entries. With 12 groups an entry is about 20 KB (calculated), and a node serves only the third of them that it
leads, so loading whole regions read bytes that nobody needed. Each 1 MiB read now announces its exact spans with `FADV_WILLNEED` and then
reads them, which keeps at most 1 MiB per stream in the device's queue.

| Reads | Disk bytes per replayed byte, in `bench stall` | `BenchmarkBacklogRead`: MB/s | Its append p99, ms |
|---|---|---|---|
| 256 KiB regions | 1.6-1.9 | 237-284 | 1.4-4.6 |
| Exact spans | 0.9-1.1 | 249, 272 | 5.9, 16 |

The cost is the last column: with 256 groups, a read becomes several hundred small requests. The [pacer](replay-pacing.md), which that benchmark omits, limits their rate.
