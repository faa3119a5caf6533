# The production load: tail latency, CPU and memory

## Problem

`veclog bench production` should be findable in 50 ms and answer searches in 25 ms, at the 99th percentile. With a quiet host it now takes **55-60 ms and 35-40 ms**: both are missed.
[production-disk.md](production-disk.md) covers the disk.

## Attempts

Every VM was a fresh one with 32 vCPUs; each whose model we printed was Zen 3, without AVX-512. The hosts differed more than the builds, so only the last three rows compare with each other.
The runs of 40 and 45 s and the first with short codes had timestamps on slow operations.

| Build | Host took, cores | Disk, MB/s at ms | Searches/s | Findable p99 | Refused rows |
|---|---|---|---|---|---|
| 9b35493 | 1.0 | 527 at 0.9 | 2,458 | 2.2 s | 125,000 |
| efee9c2: staggered merges, the first short codes | 0.3 | 560 at 1.5 | 1,369 | 3.3 s | 25,000 |
| ab31a42 with the corrected AVX2 scan, 45 s | 2.5 | 495 at 4.9 | 2,723 | 7.3 s | 72,000 |
| 4c1d66c, 40 s | 1.1 | 505 at 8.4 | 2,794 | 2.8 s | 72,000 |
| 9a5f25e, only the logs on the disk | 4.0 | 343 at 0.6 | 2,508 | 2.2 s | 16,000 |
| The same VM in a 7 s trial at a lower rate | 0 | | 2,734 | 30 ms | 0 |
| 4e9745c, first run | 3.4 | 573 at 0.6 | 2,992 | 829 ms | 0 |
| Second run | 0 | 601 at 0.2 | 3,000 | 55 ms | 0 |
| Third run | 0 | 596 at 0.3 | 2,999 | 60 ms | 0 |

## Roofline

The last two runs use 23.5-23.9 of 32 vCPUs: query nodes 11.8-12.1, logs 3.6, the generator 3.2, the gateway 2.9, flush nodes 1.7 and meta nodes 0.4. No run kept more than about 28 busy for long, so
the slack is about four. A host that takes three removes it, and the queues then drain slowly. The loads of list entries are 23% of a query node's time; nothing else exceeds 6%.
The gateway's profile is flat too. It spends 0.4-0.5 ms on a search.

## What the slowest requests wait for

| Cause | Evidence | Change |
|---|---|---|
| Discards | A WAL write waited as long as the removal of a file | [Staggered and in steps](production-disk.md) |
| Garbage collection on query nodes | 2.5 cycles a second, with pauses of up to 10-34 ms beside searches | Subscription responses are received into reused buffers; they were a third of the allocation. Not measured alone |
| An SSE instruction in the loop that unpacks vectors | 7% of a query node's CPU | `ShiftAllRight` caused it. With `ShiftRight` the function left the profile's top 20, where the last has 0.8% |
| Sweeps | Both mirrors sweep at once, for 6-11 s in every 45-55 s, with two workers each. In the last two runs, a typical second had a search p99 of 13-25 ms until second 40, and several had 29-62 ms after it; we did not record their sweeps | **None.** Mirrors that sweep in turn, or one worker that sweeps continuously, are the next things to try |
| Calibration | 12% of the first query node's CPU while it runs | None |
| Redirects between mirrors | 4-19% of the searches below saturation, and 30-50% above it. They follow the apply lag and cost one short call | None |

These switches changed within one run at 3 million rows, for 12 s each. A cell has two such periods. Events like those above decide each p99, so only the medians and the overload say anything.

| Search threads | Search p99, ms | Under overload: searches/s; acknowledgement and apply p50, ms |
|---|---|---|
| Niceness 5, 30 at once: kept | 91, 34 | 6,195; 39 and 13 |
| `SCHED_IDLE` | 49, 109 | 4,005; 11 and 4 |
| A scheduler slice of 30 ms | 43, 103 | 5,845; 32 and 15 |
| 10 at once | 29, 98 | 5,218; 19 and 5 |
| Normal priority, without locked threads, 12 at once | 27, 42 | |

`GOGC=600` in all processes first stalled acknowledgements for 4 s, while the heaps grew into memory that the VM had never used. Its second period was the best of the series (findable p99 46 ms, search p99 22 ms), at a price of gigabytes.

## Memory of a query node

| At 10 million rows, bytes per row | Idle | Under overwrites |
|---|---|---|
| Lists | 110-113 | 127 |
| Key indexes | 17 | 17 |
| One summary column | 8 | 13 |
| Growing rows | 0 | 60-66 |
| The rest: the collector's headroom, buffers, the runtime | 41 | about 50 |
| **Total** (before: 228-232 and 261-294) | **179** | **269-275** |

The collector's headroom now shrinks from 50% to 10% as the key indexes grow, and the searchers of a burst are freed; thirty of them had held 20 bytes a row. Both targets, 145 and 190, are **missed**.
The second cannot be met at this size while ten seconds of growing rows stay in anonymous memory: they, the lists and the keys alone take over 200. Spilling them sooner would only move the bytes to the page cache.

## 100 million rows of 64 dimensions

The preload took about 330 s. The 3,000 searches/s then overloaded the machine, with about 20 cores on query nodes and fewer than 2,000 searches/s at the end, although the host took nothing. Acknowledgement p99 stayed at 27-92 ms. We did not profile it,
and a time limit ended the run before its recall was computed.
