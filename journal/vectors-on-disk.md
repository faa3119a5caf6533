# Rescoring vectors on disk

## Problem

Rescoring requested a batch of vectors with `MADV_WILLNEED`, and then waited for them in page faults. A fault keeps the search's core in the scheduler and its Go processor, so a slow disk limits a node to one waiting search per core.

## Options

One query node with 200,000 rows of 768 dimensions and 600 searches/s, on four cores of a busy machine. Another process paged out about half of its segments every 0.3 s, and the node read 70 to 240 MB/s.
Search p99 in ms, of alternating runs of 10 s. Compilations shared the cores during parts of the first series.

| Wait | First series | Second series |
|---|---|---|
| In page faults | 56, 28, 30 | 58, 70, 88 |
| **In `MADV_POPULATE_READ`, without the core** | 238, over 10,000 with 787 failed searches, 194 | 72, 46, 64 |
| The same only for the rows that `mincore` reports as absent; not committed | | 206, 2,365, 13 |

**No gain is shown, and a loss on contended cores is not excluded.** The disk is fast and shared, and the runs differ more than the options. The second was kept, for about a tenth more CPU time while vectors are on disk, because only it
lets other searches run during a slow read. A search requests 64 vectors at a time, and the scheduler's limit on threads bounds the waiting searches.

Keys, attributes and checksums are still read in page faults.

## Under a real memory limit

One query node with 1.3 million rows of 768 dimensions, in 4.1 GB of segments, ran in a cgroup of 2,400 MiB, which left 2.1 GB of page cache. It got 1,000 searches/s for 15 s, a third of them filtered. The cluster had 8 vCPUs, and
shared its disk, whose readahead is 8 MiB, with other work. The runs alternated. The last row also has a later stopping rule, which scans a third less and rescores as many rows.

| Build | Completed a second | Search p99, ms | Pages read for a search | An exact search, s |
|---|---|---|---|---|
| Before, without the limit | All | 5, 13, 20 | 0 | 0.08-0.10 |
| Before | **562**, all, **547** | Refused, 1,045, refused | 558, 152, 557 | 4.8-5.5 |
| `MADV_RANDOM` on small segments too, and rescoring in page faults | All | 69, 148, 189 | 26-32 | **Over 10** |
| **The same with batched reads; scans request their vectors** | All | 8, 708, 12 | 25 | 2.2-3.7 |

Segments under 16 MiB had kept their readahead, on the assumption that they hold few of the bytes. Here they held all, and each fault on a key or attribute read and evicted a whole segment. Paging out had not shown
that, because it leaves the memory to read into. The batched reads now show their gain too. Requesting vectors costs an exact search of an indexed collection in memory about 15%: 0.09-0.12 s.

In runs of 75 s with 1.5 and 1.7 million rows, the p99 was 16 and 11 ms. **Beside 3,000 rows/s it does not hold**: it was 140 and 273 ms, and in an earlier run 9% of the searches were refused. Most seconds had under 30 ms.
Some of the slow ones coincided with bursts of writes to the shared disk; the others are unexplained. At 2,000 searches/s, 1,048 completed with 3.5 busy cores, so the disk probably limits the node to about 30,000 pages/s.
The scrub's default rate is a quarter of that.
