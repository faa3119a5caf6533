# How many scans and workers run at once

## Concurrent scans

A query node ran up to two scans of a collection at once. They share cores and memory bandwidth, so each takes twice as long, and their batches are smaller.
`search-only` on an AVX2 VM without sketches, one run each:

| Scans at once | Sustained searches/s | p50 / p99, ms | Query cores |
|---|---|---|---|
| 2 | 8,610 | 124 / 202 | 13.8 |
| 1 | 8,755 | 29 / 71 | 13.0 |

With only one, a scan that builds an attribute index would block every other search for 10 to 70 scan times. A batch therefore waits for the running scan,
but starts beside it after 100 ms (`dd9e915`).

## Do scans delay acknowledgements?

Two query nodes with 30 workers each share 32 vCPUs with the log. Whole runs vary too much with the disk to compare, so an uncommitted build changed
the setting every 470 ms within one run. The figures are the median of those windows' acknowledgement p99, and the search p50, in ms. Each column is one run on an AVX2 VM.

| Workers per node | `peak-768`, codes only | `peak-768`, sketches | `search`, sketches |
|---|---|---|---|
| 30 | 31, 22 | 17.0, 9.9 | 15.6, 14.5 |
| 10 or 12 | 25, 23 | 16.5, 10.1 | 14.6, 13.4 |
| 5 or 6 | 21, 31 | 16.5, 11.2 | |
| 3 | 18, 51 | | |
| 30, with `sched_yield` every 150 µs | 30, 23 | | 12.3, 13.7 |
| No searches or probes | 14.4 | 13.5 | |

[Reading fewer bytes](search-sketches.md) cut the delay from 17 ms to 3.5 ms, and fewer workers no longer matter. We kept the default, which a node
with its own machine needs. Yielding gained 3 ms in `search` only, and we did not test what it does to searches on a saturated machine, so it was not kept.

Over the whole run with sketches, acknowledgement p99 was 154 ms and findable p99 182 ms, although search p99 was 27 ms. The windows without any search had an
acknowledgement p99 of 112 ms, so that tail does not come from scans.
