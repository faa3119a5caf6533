# The production load on one machine

The target: 10 million x 768, 40,000 rows/s and 3,000 searches/s, with findable p99 of 50 ms and search p99 of 25 ms. It was **missed** by the builds below:
the load was held only if the object store was not on the logs' disk, and then with a findable p99 of 142 ms. Later work is in [production-disk.md](production-disk.md) and [production-latency.md](production-latency.md).

## Attempts

`veclog bench production` on 32 vCPUs. Ranges are three runs on a fresh VM with one disk. Several changes went into each step, and they were not measured apart at this size.

| Build | Searches/s of 3,000 | Findable p99 | Acknowledgement p50 | Searches/s without writes |
|---|---|---|---|---|
| 4578af1: the first version | 538-1,149 | 8.1-10 s | 13-17 s | |
| 6d61078: [summaries built in stored order](index-filters.md), searches on low-priority threads | 661-2,393 | 1.9-10 s | 29 ms to 7.4 s | 3,863-4,953 |
| 69f6404: the changes below | 2,642-2,999 | 6.4-10 s | 10 s | 4,813-5,419 |
| ed4ab8d on another VM, with only the logs on the disk (one run) | 2,998 | 142 ms | 13 ms | 6,493 |

| Change in 69f6404 | Evidence |
|---|---|
| A slow response's records are applied on several goroutines, with a quarter more processors than cores | Each of the three log streams was 53% busy on average, and commit to applied took 56 ms at the median while searches queued. It takes 5.5 ms in the last row |
| Retraining at twofold growth, not fourfold | A preload ended with 10,000-11,600 lists where 19,000 are best. It now ends with 13,600-18,900, and takes 220-230 s instead of 172-195 |
| 16 runs of entries are loaded together | Loads alone: 9 against 6 GB/s on one thread, 149 against 142 on 30. Whole searches: 0.91-0.99 of the time |
| The benchmark uses its filter attribute before it measures | The first use stalled filtered searches for 2-3 s, and a machine at 80% drains that backlog slowly |

## What limits it

**The disk.** In the third row searches keep up but the log accepts only 29,600-32,500 rows/s. That matches the [disk's limit](disk-bandwidth.md) of 300-480 MB/s for new data, which
seals and compaction reach after a 31 GB preload. I inferred this from the last row and did not record the disk's throughput. A later 15 s at 1,500 searches/s refused nothing,
with a search p99 of 19-85 ms but an acknowledgement p99 of 161-490 ms.

**The CPU.** In the last row the servers use 22.7 cores and the generator 3.1, so bursts queue.

| Use | Cores |
|---|---|
| Searches: 3.0 ms each when idle, 3.3 ms under load | about 10 |
| Applying on two replicas, of which assignment is three fifths | about 3 |
| Calibration while it runs, sweeps, handoffs | the rest of the query nodes' 15.7 |
| Log / gateway / flush nodes | 2.8 / 2.5 / 1.3 |

| Part of a search | Share |
|---|---|
| Loading and scanning 90,000 entries, of which the loads are two thirds | 48% |
| Liveness, filters and selection of candidates | 24% |
| Choosing and opening lists, and summaries | 20% |
| Rescoring and the response | 8% |

**Roofline.** A thread reads random 6.6 KB pages at 5-9 GB/s on this VM, and 30 threads at 142-149 GB/s. The 9.4 MB of a search therefore take
at least 1.0-1.9 ms, against 3.0 measured. Tuning this format can gain at most about half, so the way to the target is fewer bytes.
[ScaNN](index-peers.md) is 2.2 times as fast with principal components and a second list for each row.

| Tried | Result |
|---|---|
| Contiguous lists instead of 64-row pages | At most 10%, within the noise of four runs |
| Loading 16 KB, 64 KB or 256 KB ahead | Equal; no loading ahead is 15-20% slower |
| A first pass over half of each code | Calculated gain of 30% at best; not built |
| Skipping entries with a large residual in far lists | Calculated gain of 15%; not built |

**Memory.** The lists take 117-121 bytes a row after a load, and 146 after overwrites, because freed pages are kept. The whole process takes 228-232 when idle
and 261-294 under overwrites (targets 145 and 190). Growing rows, the key index, summaries and the collector's headroom make up the rest.

## Drift

At 1 million rows, 10,000 rows/s and 500 searches/s, a quarter of the rows and queries came from an unseen topic for 90 s. The index retrained unaided, query nodes went from
2.18 to 2.25 cores, and findable p99 was 33 ms. The worst 10 s had a recall of 0.904 (target 0.93: **missed**), and rows under 10 s old 0.882. Calibration runs at most every 30 s, which is probably too late.

## Not measured

100 million x 64, the 30-minute run, and the search capacity within the latency limit.

## The write path without an index

a00c133's generator drove a00c133 and 283a7ef alternately, for 12 s, three times each. The VM's host was short of CPU, so the 768-d latencies decide nothing.

| | a00c133 | 283a7ef |
|---|---|---|
| `peak`: findable p99; server cores | 74, 25, 21 ms; 5.4-5.7 | 16, 15, 18 ms; 5.4-5.7 |
| `peak-768` | 3,830, 31, 40 ms; 7.9-8.1 | 422, 31, 155 ms; 8.2-8.4 |

## Last fault check

At 974eb35, the independent audit of an indexed collection passed 181 faults and 99,807 calls, and `chaos-index` 150 faults without a violation, at a recall of 0.975.
