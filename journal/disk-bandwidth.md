# One disk for a whole cluster at 768 dimensions

Runs are on an otherwise idle 32-vCPU VM, and are single unless stated.

## Problem

`peak-768` ran for 45 s and then collapsed: acknowledgement p99 over 10 s, 1.1 million refusals and 376
leader changes (commit 7aa5c4e). We suspected compaction, spilling and discards. Sampling the device and
`/proc/meminfo` showed something else:

| Second | Written MB/s | Write latency, ms | Dirty page cache, GB |
|---|---|---|---|
| 15 | 513 | 0.4 | 3.4 |
| 42 | 508 | 0.3 | 11.4 |
| 51 | 1,649 | 13 | 9.1 |
| 57 | 410 | 113 | 7.6 |

The query nodes' unsynced cache copies, 310 MB/s together, accumulated until the kernel's background
threshold of 12 GB, and were then written at once. `dd` showed that the disk takes 1.1-1.6 GB/s of new data for
10 s and 400-480 MB/s afterwards, but overwrites a 1.5 GB file at 1.5-2.0 GB/s, presumably in a host cache. Our
first roofline, 1.4 GB/s, had measured only the burst.

## Options

| Option | Result |
|---|---|
| Map a same-disk object in place, with codes in a side file | **Chosen.** Dirty pages reach 4 GB in 60 s instead of 12 GB in 45 s. The first run, with up to 8 cores stolen by the host, still had a p99 of 2.3 s and refusals; the five later 60 s runs had none. |
| Hard-link the object into the cache | Not built: damage to a disposable cache directory would reach the only durable copy. |
| Hold young segments in memory | Not built: it only moves the collapse past the end of the benchmark. |
| A successor must be healthy for 1 s before it takes over from a slow disk | Kept. Later runs with a saturated disk had 4 and 8 leader changes. The workload differed, so this is not an isolated gain. |
| Start writeback of each cache file at once, beyond a budget (d5af833) | Removed in b27089b. `stall` degraded from about second 25 instead of 42, with as many refusals, although it had fewer searches. Pacing spends the burst capacity sooner, and the bytes do not fit either way. |
| Query nodes at `nice 10` (40 s) | No gain: acknowledgement p99 28 against 23 ms, findable p99 99 against 53 ms, on a busier host. |
| 12 scan workers per query node instead of 30 | Not adopted: similar for 45 s. The p99 was 33 against 144 ms, but the disk slowed down in only the latter run. |

Mapping in place has a price: the two replicas and the object share one file. The scrub covers it.

## Targets still missed

- **`peak-768` latency** (three runs: acknowledgement p99 34-99 ms, findable p99 93-196 ms). Without searches, a 30 s run has an
  acknowledgement p99 of 11.6 ms. With them, it climbs from 13 to over 30 ms as the collection grows, and the machine from 9 to 23
  busy cores. By the end, 30 scans a second over 2.1 million rows read about 50 GB/s of codes (calculated).
- **`stall` at full rate** needs 680 MB/s of new data. Both runs refused 1.1 million rows. At half the rate none was refused.
  Flush nodes then peak at 1.2 GiB while catching up, twice their level during the stall; we did not profile that.
- **`overload` refusal latency**: see [admission-control.md](admission-control.md).
- **Twice NATS's rate.** With 100-row requests, trials at 910k rows/s ended in refusals, and sustained ones used 9 to 10 server cores.
  The disk is then written at about 1 GB/s, so we suspect it, but did not isolate the cause. Single-row requests stop at 115k rows/s
  with 2.3 gateway cores; not profiled. NATS first measured 7,000 single rows/s, because our 1,024 messages in flight starved
  its 256 streams. With 65,536 it reached 108-137k, which is the figure that we compare with.
- **4 cores at `peak`**: see [log-message-costs.md](log-message-costs.md).

These figures are from b27089b (`peak-768`, `failover`), d404667 (`peak`, `ceiling`, scaled `stall`),
773f52a (full `stall`, 768-dimension ceiling) and d5af833 (`overload` with 4 connections). The full `stall` and those `overload` runs
were stopped before their final read-back of every key.

## `peak-768` measured again

Three 60 s runs at a79891b meet the targets: acknowledgement p99 16.3, 17.6 and 15.1 ms, and findable p99 33, 40 and 30 ms. Query nodes took 3.5 to 4.0 cores and the
other nodes 4.8 to 5.1. Besides the code, which now has [sketches](search-sketches.md), the method changed: the VM (Zen 3) first wrote and freed 80 GB of memory. We did not measure
that step's effect by itself. The third run had an acknowledgement maximum of 134 ms and a flush call of 966 ms, against 33-42 and 388-449 ms in the others.
