# Why `marketplace` still saturated with the term index and groups

The changes of the engine were tuned on at most 5 million rows, at low rates. These are single runs of the whole load on a fresh 32-vCPU AMD EPYC VM with AVX2, each on another host.
A search takes about twice the CPU time there when all vCPUs are busy, probably because pairs of them share a core. No answer was wrong.

| Build | Searches/s of 3,000 | Rows/s of 40,000 | Findable p99 | What the profile showed |
|---|---|---|---|---|
| 5d7d64a0 | 1,043 | 23,132 | 5.7 s | Filtered searches lost their selections while an extension settled, and refined hundreds of thousands of rows |
| 40ec18d4, without a new topic, 16 s | 1,308 | 26,601 | 3.0 s | The cached terms' catch-up took 26% of the searches. Second entries doubled the lists for no gain |
| 87a49446 | 1,724 | 36,495 | 4.6 s | About 2,100 searches/s and all rows for 46 s. Then both rates fell by half and the machine was 40% idle; the cause was not found. The host took 2 cores |

## Writes waited although cores were idle

The first guess was that searches at a low priority delay garbage collections, and so the whole node. Three runs at 2 million rows and 6,000 searches/s tested it, with samples of the goroutines that apply records:

| abe22632, one run each | Searches/s | Rows/s | Apply p50, ms | Collections a second |
|---|---|---|---|---|
| As built, with a mutex profile | 2,198 | 31,147 | 288 | 5 |
| 11 search cores for each of the two query nodes, instead of 30 | 3,258 | 39,089 | 429 | About 1 |
| A GC percent of 200, instead of 50 or less | 2,863 | 35,193 | 602 | 0.4 |

The guess did not explain the writes. In all three, **over half of the samples waited for the mutex of a term column**, which every shard takes for every record.
Each handoff between waiters costs a scheduling delay, so the rate followed the machine's load and not the work. A row that finds the mutex held is now copied to a list that the next holder adds.
With that and the engine's changes, the median apply latency in `marketplace` fell from 260 to 69 ms. It was not measured alone.

The guess did explain part of the searches. A collection stopped a node for 5 to 30 ms, and deep searches allocate about 750 MB/s on each node, because their buffers outlive few collections.
A large node now lets its heap grow by up to four times as much between collections, within the memory that its budget already reserved for garbage. The price is that memory: the heap's peak rose from 0.55 to 1.3 GB in the third run.

Fewer search cores gained most, but two query nodes share a machine only in `veclog dev` and the benchmarks, and one of them needs all cores when its mirror fails. It was not adopted.
A limit that follows the delay of runnable threads might serve both cases, and [was built later](marketplace-tail.md) for long searches.
