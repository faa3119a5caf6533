# The fixed cost of an index search

## Problem

A search of the lists takes about a millisecond, so the work for 256 shards and for each call matters. Figures are CPU time for each search, from profiles of
`bench production --preload-rows 200000 --rows-per-s 0` at 1,000 or 2,000 searches/s. The machine was shared, and totals varied twofold between runs, so each gain is read from
the functions that the change touches. Ranges cover two to seven runs on two query nodes.

## Changes

| Change | Functions | Before, µs | After, µs |
|---|---|---|---|
| Shards publish their views, and one epoch replaces 256 mutexes and reference counts | Acquiring and releasing views | 118-146 | 44-72 |
| The member of a shard is two loads nearer | The same | 44-72 | 15-38 |
| Goroutines are reused | Stack growth on query nodes | 10-21 | 0-8 |
| | Stack growth on the gateway | 11-20 | 4-6 |
| Coverage is checked in order, not by binary search | `acceptCoverage` | 7-14 | 1-2 |
| No timer unless a shard must be awaited | `selectShards` | 16-22 | 6-21 |

The views cost cache misses, not instructions, and each atomic write kept the next shard's misses from overlapping. A search also no longer waits for an applier that
holds a shard's mutex. Publishing takes 1.5% of a query node's CPU at 40,000 rows/s and 64 dimensions. While a search of the lists runs, it delays the release of every
view that its collection replaces, so exact scans, which can take seconds, still take references.

| Whole process, two runs at 1,000 searches/s, with idle work | Before, µs | After, µs |
|---|---|---|
| 2 query nodes, outside the search of the lists | 434, 442 | 298, 394 |
| 8 query nodes, the same, for each of the 4 calls | 354, 371 | 296, 332 |
| Gateway, 2 query nodes | 450, 454 | 376, 452 |
| Gateway, 8 query nodes | 750, 820 | 768, 830 |

**A further call has hardly become cheaper.** At these rates each message wakes a sleeping process. On a query node, wake-ups and the scheduler take 120-140 µs a call
and the write 27 µs; on the gateway a further call takes about 0.13 ms, of which a fifth is its write.

## Tried or measured, and dropped

| Idea | Result |
|---|---|
| No `runtime.Gosched` before a stream sends a batch | Within the noise, and exact searches need its batches |
| Planning calls with a map, preallocated shard lists and shared replica orders | `BenchmarkIndexSearchFanOut`: 31-45 µs before, 36-42 µs after |
| Decoding and encoding tokens without their entry slices | Not built: the gateway spends 11 µs on its token, and the Go client 13 µs on merging it |
| One damage counter for a collection instead of a check of each view | Not built: 4-17 µs, for a subtler proof that no damaged row is served |
| Sending from the search's own goroutine | Not tried. It would remove one of a query node's four handoffs for each call |

## Sharing the choice of lists

Every called node repeats `GetProbes`: 83-111 µs a call with 2,681 lists, which is 15% of the query nodes' CPU at 4 pairs and 200,000 rows. It is not worth sharing.
The share falls as nodes fill: with the estimated 3.4 ms a node and 0.4 ms for the choice at 2 billion rows, it is about a tenth, and with one pair there is nothing to share.
Each node also widens its search by its own candidates, so the gateway would have to choose far more lists than are used. It would need every codebook in memory, and a protocol for their switches.

## Handoffs between threads

Profiles of two pairs of query nodes at 2,000 searches/s over 400,000 rows and 256 shards; CPU time for each call, in µs, in two alternating runs on a loaded machine. The search of the lists took 156-189.

| Version | Outside the search | Of that, in the Go scheduler |
|---|---|---|
| Every search on a low-priority thread | 330, 298 | 93, 79 |
| On its own goroutine while under a third of the cores run such searches; kept | 285, 271 | 48, 45 |
| Also without `runtime.Gosched` in both directions of the stream; dropped again | 312, 303 | 55, 49 |

Under a higher load, a thread now takes the next search without sleeping. Of the rest, 128 views take 23 µs, the response 20, reading and decoding the request about 45, and the write 28. The gateway takes
600 to 700 µs for a search with two calls, a sixth of it in system calls; no function of its own takes over 3%.

## Removing the search stream

Three query nodes over 200,000 text embeddings, with 64 callers on five shared cores and no recall meter; three alternating runs. The stream stays.

| Calls to query nodes | Searches/s | Gateway, µs a search | Query nodes, µs |
|---|---|---|---|
| Batched by `searchstream` | 3,226, 3,313, 2,697 | 278, 285, 370 | 1,091, 1,058, 1,288 |
| Unary | 2,827, 2,303, 2,414 | 399, 502, 466 | 1,197, 1,441, 1,388 |

## Larger batches

On nine machines with 360 million rows at saturation, the Go scheduler took 3.3% of a query node's time, socket writes 1.7%, and reading and dispatching calls about 3%. That bounds what batching can gain there.
A stream sends what has queued and never waits. Three ways of waiting were built, and removed in 96fa238. The machine was shared, and each row has three alternating runs.

| Delay after a message, in both directions | Load | Without | With |
|---|---|---|---|
| The longest queue wait of the latest results, up to 3 ms (ce4bd84) | One node on three cores, 24 callers; searches/s | 2,047, 2,085, 2,391 | 2,009, 1,914, 1,993 |
| | Its share of CPU time outside the search | 18, 17, 20% | 15, 15, 14% |
| A third of the shortest queue wait (c238418) | The same; searches/s | 1,989, 2,990, 2,999 | 1,526, 2,833, 2,802 |
| Always 2 ms | Five nodes, 1,700 searches/s; gateway cores | 0.95, 1.12, 1.15 | 1.11, 1.02, 1.03 |
| | Query cores | 2.34, 2.34, 2.36 | 2.37, 2.25, 2.24 |

Messages already grow by themselves when CPU time is short, and a delay left the node's cores idle. The first runs of the last row had too few rows for an index, and were discarded.
Separate machines, whose packets cost more, were not measured with a delay.

## The gateway with many sets

The gateway examined all 256 shards again after each response, and sought each shard's call by node name. It now skips the former while every shard is awaited, and remembers the call of each set.
`BenchmarkIndexSearchFanOut` with 16 pairs went from 274, 235 and 222 µs to 179, 181 and 184 on one core. The gateway's profile on machines is otherwise flat: `planCalls` had 3%, allocation 13%, system calls 15% and the scheduler 10%.
