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
lets other searches run during a slow read. A search requests 64 vectors at a time, and the scheduler's limit on threads bounds the waiting searches. It needs a comparison on a quiet machine with a real memory limit.

Keys, attributes and checksums are still read in page faults.
