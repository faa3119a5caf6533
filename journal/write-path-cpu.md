# The write path's CPU time with an index and keywords

## Problem

The target was 0.7 times the CPU time per row of 362a797c. **It is missed:** rows with 40 keywords take 0.87 times as much, and plain rows 0.98 times.
The new term index and the groups of near-duplicates added work on the query nodes in the same period. [A second pass](#a-second-pass-on-four-cores) also missed it.

All figures are µs of CPU time per row, summed over the nodes of a role, at 40,000 rows/s on fresh 32-vCPU VMs (Zen 3). The runs alternated.

```sh
flags="--searches-per-s 0 --probes-per-s 0 --filtered-search-fraction 0 --preload-rows 500000 --duration 15s --server-binary SERVER"
veclog bench production $flags
veclog bench marketplace $flags --drift-fraction 0 --new-keys=false
```

| | `production`, 362a797c | `production`, 96b9f276 | `marketplace`, 362a797c | `marketplace`, 96b9f276 |
|---|---|---|---|---|
| Gateway | 29, 27, 28 | 24, 25, 25 | 50, 48, 53 | 35, 26, 36 |
| Three log nodes | 73, 68, 67 | 58, 60, 60 | 64, 62, 67 | 61, 52, 64 |
| Two query nodes | 92, 85, 87 | 93, 96, 96 | 109, 125, 140 | 101, 85, 102 |
| Flush nodes | 31, 29, 31 | 28, 28, 29 | 29, 29, 33 | 29, 24, 29 |
| **All, with meta nodes** | **236, 219, 223** | **214, 219, 220** | **262, 275, 305** | **238, 197, 242** |

The runs begin just after the index is built, so the query nodes' figures include some of its calibration.

**Roofline.** We estimate 19 µs for moving the bytes, 16 for one index entry and two insertions, and 27 for the 24 messages and three syncs of every 3 ms: 62 in all.
The profile is flat. Without an index, switches and wake-ups in the kernel are 18% of the machine's samples, copies 10%, and no other function exceeds 2%.

## Kept

| Change | Gain by itself |
|---|---|
| The gateway **transcodes attributes** from the wire format, without building a `Struct` | For a row with 40 keywords, 2 allocations instead of 106. `BenchmarkDecodeInsert` on a busy machine: 8.0, 5.1 and 6.4 µs for 17, 30 and 41. It is most of the gateway's gain in `marketplace` |
| **Side sockets** for appends, replication and subscriptions (252dcd97) | `peak-768` without searches: 158, 146 and 142 for 201, 165 and 164, where the 201 was the VM's first run. Log nodes: 65, 61 and 56 for 76, 67 and 69 |

The transcoder accepts only the form that protobuf libraries write. Anything else, including every invalid value, still takes the general decoder, so the errors have one source. A fuzz test compares the two.

[Framed TCP](log-message-costs.md) had been rejected, because it needed a second port outside the identity checks and the fault rules. A side socket uses the same port, dialer and TLS, and belongs to
an ordinary gRPC call, which checks the identity and ends it. It saves two goroutine switches and three copies for each message. The costs:

- Each stream has a second connection, and takes one more round trip to open.
- The kernel's buffers replace gRPC's window. A receiver that reads nothing for 2 s while they are full loses its stream, as a paused node always did.
- A link through a [relay](broken-links.md), and one to an older node, keeps plain gRPC.

On four shared and saturated cores the same change showed no gain (176 for 175), because slower rounds make larger batches.

## Measured and not kept

`peak-768` without searches, before the side sockets. Each figure is one run of 30 s on one VM. The frame interval was a one-line change, and the group count is `--log-group-count`.

| Frames | Log groups | All nodes | Log nodes | Acknowledgement p50 / p99 without a slow disk, ms |
|---|---|---|---|---|
| **3 ms** | **12** | 165, 157 | 72, 69 | 7.1 / 13, 6.7 / 12 |
| 6 ms | 12 | 143 | 56 | 9.7 / 16 |
| 3 ms | 3 | 148, 154 | 60, 63 | 6.6 / 12 |
| 6 ms | 3 | 132 | 49 | 9.6 / about 16 |
| 3 ms | 1 | 124 | 42 | 8.0 / 15 |

Longer frames save 11% for 40% more latency, and cost callers that wait for each write as much throughput. One leader saves 23%, but one link would then send five copies of every row.
Three groups save 6%, but a collection could never spread over more than three leaders. Moving all leaders to one node while its link has room would get most of the 23%, and is the best next step.

## Not built: one index entry for each row

Both query replicas and the flush node encode each row, for 8-13 µs each. These are estimates from that profile.

| Design | Why not |
|---|---|
| The gateway sends the entry with the row, and names its codebook | It saves at most two encodings, or 10%. It adds about 100 bytes to each of three WALs, whose disk [sets the p99](fresh-machine-tail.md), and 1 ms to a request of 100 rows. Query nodes would still transform the rows that an extension may take, and gateways would need every codebook |
| The gateway sends only the list | The transformation is half of an encoding, and would run four times instead of three |
| Batches across records | A response's 40 records are already encoded in a row, with the projection in the cache. With AVX2, its product needs as many cycles for multiplications as for loads |

## The generator

The generator takes 70-87 µs a row in these `marketplace` runs. Half of that is the Go client, and a third is the rows' vectors and attributes.
An AVX2 dot product, unrolled Hadamard passes and integer comparisons in the rounding keep every bit, and take `BenchmarkMarketplaceRow` from 22.9, 22.9 and 20.9 µs to 20.0, 18.6 and 17.4 on a busy machine.
In the client, allocating a list of strings in one piece did not show in the generator's total, and was replaced. The client now writes flat attributes straight to the wire format:
`BenchmarkEncodeAttributes` takes 2.6, 3.0 and 3.2 µs a row for 9.2, 8.7 and 8.7, and no allocation for 95. These changes followed the runs above, and were not measured on a whole machine.

## A second pass, on four cores

No large machine was free, so these runs had 8,000 rows/s on four cores of a heavily loaded Zen 5 VM. They alternated, and each figure covers 20 s after 10 s of load. None had a refusal or a violation.

```sh
flags="--rows-per-s 8000 --shard-count 48 --meta-nodes 1 --searches-per-s 0 --probes-per-s 0 --filtered-search-fraction 0 --preload-rows 102000 --duration 31s
  --node-flag query=--index-training-rows=100000 --node-flag flush=--gc-grace-period=10s --node-flag log=--retention-time=1s --server-binary SERVER"
taskset -c 0-3 veclog bench production $flags
taskset -c 0-3 veclog bench marketplace $flags --drift-fraction 0
```

| µs per row | `production`, 362a797c | `production`, 435be442 | `marketplace`, 362a797c | `marketplace`, 435be442 |
|---|---|---|---|---|
| Gateway | 41, 40, 42 | 36, 34, 36 | 57, 60, 63 | 36, 38, 47 |
| Three log nodes | 120, 109, 125 | 109, 103, 114 | 106, 108, 111 | 107, 113, 143 |
| Two query nodes | 87, 82, 93 | 90, 86, 93 | 96, 77, 114 | 83, 85, 84 |
| Flush nodes | 65, 56, 68 | 60, 55, 58 | 45, 48, 48 | 47, 50, 43 |
| All, with the meta node | 329, 301, 346 | 311, 295, 319 | 316, 307, 347 | 286, 298, 327 |
| **Ratio** | | **0.94, 0.98, 0.92** | | **0.91, 0.97, 0.94** |

These ratios are not comparable with those at 40,000 rows/s. The costs of frames weigh more at a fifth of the rate. The cores were also saturated, with a median acknowledgement of 16-131 ms, so a cheaper row makes
smaller batches, which [hides part of its gain](log-message-costs.md#measuring-on-a-loaded-machine-misleads). The run with 143 on the log nodes is the one with 16 ms. Without a filter, no term index is built.

| Change | Gain by itself, on the same busy machine |
|---|---|
| A vector whose largest magnitude is ordinary is valid without rounding or a norm | `BenchmarkValidate`, float16: 0.06, 0.10 and 0.08 µs for 3.3, 12 and 3.7. Float32: 0.10, 0.13 and 0.07 for 0.43, 0.47 and 0.51 |
| One UTF-8 check for all short strings of a list | `BenchmarkDecodeInsert`: 6.1, 7.1 and 9.1 µs for 11.6, 9.5 and 10.6 |
| A directory store writes 512 KiB at a time instead of 64 | CPU time for an object of 4 MiB: 5.4, 5.6 and 5.9 ms for 8.0, 4.0 and 5.9, which is within the noise |
| In addition, three system calls read the scheduler's statistics for a writeback step | 4.2, 4.4 and 4.2 ms |
| Pooled buffers for a request's 16-bit row, and for an index file's pending rows | Not measured alone. The first was 0.5 µs a row in the profile, and was removed again: the race detector drops pooled values, which failed the test of an insert's allocations |
| [Index files of seals wait for no download](index-files.md#write-buffers-that-overflowed) | None at this rate |

**Unused features.** In the profiles of both workloads, the functions of row versions, write fences, the change feed and the text index take under 0.5 µs a row together. The largest is the linearizable read of the tombstone retention
by compaction, with 0.2 µs. Checks that were inlined into other functions are not counted.

**Disk bytes** did not change. A `marketplace` row has 2,100 bytes in the log, and writes 7,500-8,000 to three WALs, which includes the zeroing of new files, 2,200 to the object store, and 360 on the query nodes. These runs are too short for most of its compaction.

**What remains** is mostly per message. The largest items of the log nodes in `production` are socket writes (13 µs), WAL writes and syncs (14), the scheduler (10) and the runtime's monitor (11, which larger machines reduce).
No function of their own exceeds 3 µs. Reaching 0.7 needs fewer messages, as one leader gives, together with one encoding for each row. Neither is a small change.

## A third pass, on five cores

**The target is still missed, and no item above 2% was found that is safe to remove.** A profile of the whole `marketplace` load at 7df2122e, on a fresh 32-vCPU VM, guided this pass.
The gains below were measured alone, alternately, on five cores of a loaded Zen 5 VM. Their sum was not measured.

| Kept | Before | After |
|---|---|---|
| [Fewer instructions for an index entry](encoding-kernels.md), µs with AVX2 on a busy machine | 9.9, 9.6, 9.9 | 8.6, 7.6, 8.2 |
| The gateway validates a 16-bit vector by its largest magnitude, without a buffer of 3 KB; µs for a request of one row | 1.22, 1.26, 1.37 | 0.08, 0.10, 0.11 |
| A compaction's key table uses open addressing and one hash. A space estimate reads five keys for each written row; ns a key in `BenchmarkEstimateSpace` | 157, 222, 225 | 113, 166, 135 |
| The encoder of a group's codes loads 32 vectors together, and maps only their mean; its time as a multiple of that of `EncodeMember`, in profiles of a cluster | 1.8, 2.3 | 1.9, 2.1 |

The last change shows **no gain on this machine**, whose vectors were nearly as quick to read without it. It stays because that multiple was 2.7 on the fresh VM, where the encoder took a whole core.
Most of that core was the backlog of the preload, since it encoded several times the rows that arrived.

### Rejected

The first two rows ran both builds at the same time on the same cores. Figures are µs a row.

| Idea | Result |
|---|---|
| Profile-guided optimization, from profiles of all roles | Servers: 344 for 335, in one run. The code waits for memory and the kernel, not for calls. A build took 94 s instead of 19 |
| Huge pages for the heap of every role | Servers: 496 and 470 for 459 and 447, although the log nodes' page faults fell from 1.4 a row to 0.04 |
| The client sends 256 single rows in turn to each of its connections, so that frames are fuller | Gateway: 31.6, 31.1 and 31.3 for 34.4, 33.5 and 32.9. The acknowledgement's p50 was 13.3, 8.5 and 8.6 ms for 8.6, 7.1 and 6.5 |
| [Frames of 6 ms](marketplace-tail.md#cpu-time) from half of the cores and 96 calls, instead of two thirds and 128 | With the mode forced, at 20,000 rows/s, servers took 105-117 for 120-138 in six pairs. The p99 was higher in five of them: 31-108 ms for 28-53. It would lower the count of busy cores, but add no capacity, because a saturated machine already has such frames |
| A float16 decoder with 30% fewer AVX2 instructions | 162, 159 and 163 ns for 165, 192 and 162. Its share of a profile is cache misses |
| A cache of shoots that the generator's threads share, and SIMD for its noise | No gain |

| Not built | Why |
|---|---|
| All log leaders on one node | A slow leader [resigns](slow-log-node.md) by comparing itself with the other leaders, so a lone one never would, and its failure would stop every group. With frames of 6 ms it would save about 0.8 of 24 cores (estimated) |
| The gateway computes each entry | About 0.75 cores (estimated), because the rows of a new topic must still be encoded on the query nodes. A gateway has no access to the object store's codebooks, and the WALs would grow by 5% |
| One product of the projection for several rows | The products take 0.6 cores, and would perhaps halve. A record has about one row, so the batch would have to span the shards of a delivery |
| Pacing merges on a busy machine | Bursts of 800-900 MB/s saturated the cores of one run for 2 to 7 s. They are probably merges, of which four run at once on each flush node. It could not be tested at that size, and must not let the segment count pass its bound |
