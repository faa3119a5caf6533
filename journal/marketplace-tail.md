# The slowest seconds of `marketplace`

## Problem

The whole load had a findable p99 of about 1 s, even with so few filters that the machine kept up in most seconds. All runs are on fresh 32-vCPU AMD EPYC VMs with AVX2, each on another host.
Temporary code logged slow WAL writes, applications of records, garbage collections and the phases of slow probes, for each second and process.

The machine saturates at about 27 busy vCPUs, not at 32. Probably the kernel stops looking for an idle CPU at 85%, and two vCPUs share a core: every kernel of the index takes about three times its ideal time.
With 24 vCPUs busy, any burst of more than three cores therefore delays everything.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| **The generator's garbage collections** stalled all requests for up to 1 s. These were the unexplained stalls near second 48 | Stalls at 32, 37, 41, 46, 52 and 59 s, and a live heap of 4.2 GB. Writes of 1 and of 100 rows shared a buffer pool, also in the Go client, so each pending write held 450 KB | A pool for each size. The live heap is 0.8 GB, and those stalls are gone |
| **The term index blocked the application of rows** for 80-245 ms, in a third of the seconds | A holder of a column's mutex allocates a memtable or loses its core. The deferred rows reached their limit after 35 ms | Rows never take that mutex, and the limit is up to 16 MiB. On a saturated machine, 4 of 60 seconds then had a wait above 100 ms, for 12 before on a less busy one |
| **Cheap searches were refused as costly ones** | Probes took 1.1-1.4 s, which is one retry delay. The scheduler counted the waits for a core as run time | It counts CPU time, and long searches get only as many cores as run without delay. This was not measured by itself |
| **Lists stayed unsettled for 50 s** after an extension, and filters cannot skip the entries of such lists | The work is about 3 core-seconds. It took only idle cores, and each step waited for the slowest search | One core is guaranteed, and a second's steps share one wait |
| **A new topic's searches** saturate the first 2-3 s | 900-1,300 searches/s complete | See [index-extensions](index-extensions.md) |
| **The disk's slow periods** | It takes 260-320 MB/s for seconds, of which the three WALs need 250. Single WAL writes take 50-400 ms | None. See [fresh-machine-tail](fresh-machine-tail.md) |

The first guess for the stalls was compaction, because they seemed to recur with the seals.

Together with the changes of filters and extensions of the same period, these took the findable p99 from 0.8-1.3 s to [304-384 ms](marketplace-time.md). Settling still ended 10 s after the second extension in a later run.
The limit on long searches may cost some filtered searches on a saturated machine; that was not measured.

## CPU time

Four settings were switched at random every half second of one run of 70 s, with 2,500 searches/s, a tenth filtered, and 21.8 busy cores. Cells are the coefficients of a regression, in cores.
Two further switches did nothing, and show the noise: up to 0.27 for the query nodes, and 0.03 for the gateway and the log nodes.

| Setting | Gateway | Log nodes | Query nodes | Mean findable time | Kept |
|---|---|---|---|---|---|
| Frames of 6 ms instead of 3 | -0.03 | **-0.35** | -0.13 | +0.8 ms | On a busy machine |
| Delivery slices of 2.4 ms instead of 0.6 | 0.01 | 0.01 | **-0.37** | +1.5 ms | On a busy machine |
| Every search on its own goroutine, without a low-priority thread | -0.01 | 0.03 | 0.15 | -0.3 ms | No |
| The client sends every 2 ms instead of 1 | -0.08 | -0.01 | -0.12 | +2.7 ms | No |

The latencies are within their noise of 2.4 ms. A machine is busy while under a third of it is idle, so a machine with spare cores keeps its latency.

| Change | Result |
|---|---|
| The generator caches the rows of shoots, rounds and classifies with AVX2, and formats keywords without a table | `BenchmarkMarketplaceRow`: 6.7, 7.4 and 6.0 µs for 17.1, 12.7 and 13.3. With the pools, 3.35 cores for 4.55. Every row keeps its bits |
| Searchers above 6 MiB are reused | In a `sync.Pool`, both query nodes still allocated 520-560 MB/s, for 820. A stack now keeps each until it has been unused for 2 s |
| Row lookups follow one pointer of 32 rows at a time | No gain that the profiles of different hosts resolve |
| A large node keeps up to 128 MiB of freed chunks | Copies into new chunks took 0.1-0.25 cores, probably for page faults. Applying rows to the replicas then took 0.30 cores, for 0.39-0.47 on other hosts |

## Not kept

| Idea | Result |
|---|---|
| `sumDifferences` with AVX2 | 15.5 and 17.6 ns for 21.1 and 15.4 with `POPCNT`. A sketch has only 56 bytes |
| Huge pages for the heap of one of the two query nodes | It applied rows in 1.79 cores, and its mirror in 1.80 |
| Memtables of 65,536 rows for keywords, on one node | Its term files took 0.39 cores, and its mirror's 0.52. But filters were 65% of its searches' time, and 59% of its mirror's |
| The gateway computes each entry once | Not built. The query nodes' encodings take 2.1-2.4 cores, or 1.8 with the larger batches, so it would save about 1 of 27, and add 5% to the bytes of the WALs, which set the p99 |
| Fewer multiplications in the projection, by 16-bit sums | Not built. With AVX2 the loads of the matrix take as many cycles as the multiplications |
| A public stream for searches | Not built. gRPC's work for each call is about 0.35 cores of the gateway, and as much of the generator |
