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

## An attempt to halve it

The target was half of 0.6 ms on the gateway, and of 0.27 ms on a query node. **Both were missed.** The gateway gained 8-30%, and the query node nothing that could be measured.

Alternating runs differed by up to 65% on this machine, whose load average was 20 to 50. Both gateways therefore ran **at the same time**, on the same query nodes and four shared cores, each with its own Go client.
Rows were those of `marketplace`, with 40 keywords, and hits had all attributes. With two query nodes, half of the searches had a distinct range filter. Cells are process CPU time in µs a search, including idle work, for three runs.

| Load | Gateway, before | After | Go client, before | After |
|---|---|---|---|---|
| 1 call, 10 hits, 600/s | 696, 515, 528 | 510, 434, 431 | 466, 408, 414 | 403, 361, 350 |
| 60 hits, 250/s | 1,417, 1,280, 1,301 | 1,034, 899, 956 | 1,234, 1,111, 1,115 | 837, 748, 796 |
| HTTP, 10 hits, 500/s | 747, 777, 862 | 669, 713, 795 | | |
| 1 call, unfiltered, 16 callers | 415, 452, 427 | 320, 352, 334 | 289, 317, 297 | 205, 218, 209 |
| 12 calls, unfiltered, 150/s | 1,955, 2,121, 2,200 | 1,478, 1,749, 1,924 | | |
| 12 calls, unfiltered, 16 callers | 899, 1,052, 1,070 | 714, 830, 923 | | |

A query node took 304, 335 and 315 µs a call outside the search of the lists, and its unchanged mirror 328, 306 and 292.

**The floor.** An empty gRPC call, the health check, takes 171-182 µs on this gateway at 600/s, and 284-309 µs in the generator. Each call to a query node adds about 100 µs at low rates, and 40-55 µs at saturation,
mostly in system calls, wake-ups and gRPC. A gateway that did nothing else would thus take about 280 µs, which is the target itself. At these rates the caches are cold: parsing a range filter takes about 50 µs, and 5 µs in a benchmark.

Each change's gain is read from the functions that it touches, in single profiles at 1,500 searches/s. The changes were not measured separately in whole processes.

| Change | µs a search |
|---|---|
| The client decodes attributes directly into maps | Decoding the response: from 74, plus the conversion to maps, to 35 |
| Lists of short strings are converted without calls | Conversion on the gateway: from 62 to 39 |
| A small gRPC response is converted once instead of twice, and with copies of a constant size | At most half of the rest. Not profiled again |
| Calls to query nodes end in a callback instead of a goroutine, and the shards of a set share one choice of replica | The fan-out and its goroutines: from 62 to 37 |
| A token's entries stay on the stack | `RouteRead`: from 23 to 17 |
| A query node sends a result from the search's goroutine, and a quiet stream does not yield before it sends | Not distinguishable from the noise |
| The query travels in the stored type | Bytes of 768 dimensions: from 3,072 to 1,536 in float16, and 772 in int8. With the 2.9 KB estimated for the plan and positions of 2 billion rows, a call has 4.4 and 3.7 KB |

| Tried or considered, and dropped | Result |
|---|---|
| A loop that prefetches the 256 views (99adde9d, removed in 3f2459aa) | 7 of 300 µs on a query node |
| 16 gRPC stream workers on the gateway | 1% more CPU time |
| `GOGC=15`, so that allocations reuse cached memory | 3-12% more |
| `GOMAXPROCS=2` instead of 4 | 1-8% less. A gateway on a larger machine already does this |
| `GOMAXPROCS=1` | 18-27% less, which is the cost of waking threads. One large insert would then delay every search |
| Compiling a filter only on query nodes | Not built. It saves 20-30 µs on average, but the gateway's compilation is what keeps an invalid or very large filter from reaching every node |

A query node's 300 µs are flat: the Go scheduler takes 56, system calls 47, the 256 views 45, allocation 39 and the verification of hits 22. Halving either process needs fewer hops or system calls, such as a public stream for searches.

**Side sockets.** The search stream then moved to the side sockets of the log, which bypass gRPC's reader and writer goroutines. This is that change alone, with 12 calls a search, at a load average near 85.
Its effect on query nodes was within the noise.

| Load | Gateway over gRPC, µs a search | Over side sockets |
|---|---|---|
| 150/s | 2,428, 2,568, 2,140 | 2,043, 2,122, 1,814 |
| 16 callers | 1,039, 1,376, 977 | 886, 1,197, 897 |

## The token's buffer, and the memory of a read

**Keeping a token's entries on the stack had been a mistake.** It saved 6 µs in `RouteRead`, but its 4 KB made the stack of every call grow once more, and the profile charged that to the runtime.
The entries, and the 7 KB with which a read tracks 256 shards, now come from pools. The vector of a search aliases its request, and so does the one for the query nodes if it is float32.

Both gateways ran at the same time on the same query nodes, with 1,000 unfiltered searches/s each over 300,000 text embeddings. The changes were not measured separately.

| µs a search | Before | After |
|---|---|---|
| Gateway | 459, 481, 398 | 439, 455, 380 |
| Go client | 392, 398, 371 | 395, 421, 370 |

**That is 5%, so the target of half is still missed.** With 64 callers on saturated cores, the earlier gateway took 186 µs: 56 in the handler, 37 in gRPC's reader and writer, 32 in the stream to the query node,
27 in the scheduler and 9 in stack growth, of which about 6 remain. The query node took 532 µs, of which about 380 were the search of the lists. A public stream for searches would remove perhaps 50 µs,
which is 7% of both, and would need its own admission, cancellation and limits on responses. It was not built.
