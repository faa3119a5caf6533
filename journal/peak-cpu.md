# The write path's CPU at peak, and the budget of a row

## Problem

At 058b20a the write path took 5.0 to 5.4 cores at `peak`, against a target of 4. The same nodes move 20 times the rows with twice the
CPU, so the cost is in wake-ups.

Runs are `veclog bench peak --duration 8s` (or 10s) on new, otherwise idle 32-vCPU VMs, unless they say "slow VM": a shared
development VM on which the same load takes about 40% more CPU. Cores are those of the gateway, log, flush and meta nodes.

## Budget of a row

64 dimensions, summed over the nodes of a role. One 10 s sample each on the slow VM, at 3c7468b, from the Go metrics, `/proc` and `ss`.
Each cell is `peak` / 500,000 rows/s in 100-row requests. Query nodes include the searches.

| | Gateway | Three log nodes | Two query nodes | Flush nodes | Meta nodes |
|---|---|---|---|---|---|
| CPU, µs | 27 / 5.6 | 91 / 8.7 | 49 / 12 | 11 / 2.4 | 14 / 1.0 |
| Allocations | 16 / 1.9 | 33 / 1.2 | 2.8 / 0.5 | 0.6 / 0.07 | 1.5 / 0.1 |
| Allocated bytes | 1,920 / 870 | 6,020 / 2,730 | 2,110 / 990 | 1,200 / 830 | 125 / 8 |
| Read and write system calls | 0.39 / 0.027 | 0.68 / 0.033 | 0.19 / 0.010 | 0.03 / 0.004 | 0.07 / 0.005 |
| Context switches | 0.11 / 0.015 | 0.60 / 0.027 | 0.23 / 0.015 | 0.06 / 0.007 | 0.11 / 0.008 |
| Bytes received | 328 / 243 | 1,030 / 833 | 663 / 553 | 329 / 276 | 1 / 0 |
| Bytes sent | 361 / 285 | 1,690 / 1,390 | 4 / 0 | 1 / 0 | 3 / 0 |
| Disk bytes written | 0 | 2,150 / 882 | 526 / 243 | 199 / 134 | 37 / 3 |
| Copies of the vector in user space, per node (read from the code, with gRPC's) | 5 | 3 on a follower; on the leader 5, and 1 for each of 5 recipients | 3 | 4 | 0 |

The second figures are too low by about a sixth: the sample began before the load did, as the gateway's 243 bytes for a 256-byte vector show.
Both samples cover the first round of seals, which are short, so the steady disk bytes of flush and query nodes are higher. At `peak` the logs'
disk bytes include the zeroing of new files and the padding of each sync to 4 KiB.

**Roofline.** At the second column's cost, corrected, 40,000 rows/s would take 0.85 core. The rest is the price of a frame every 2 ms.

## Profile

Go's profile of a log node is flat: system calls 27%, copies and their page faults 10%, allocation 11%, the scheduler 8%, Raft's `Step` 6%.
It also accounted for less CPU than the kernel did. `perf` showed the rest: the runtime's monitor thread took 16% of the samples and
63,000 of 138,000 context switches. It sleeps 20 µs at a time, and every system call after an idle period restarts that.

## Options

| Variant | Cores | Acknowledgement p99, ms |
|---|---|---|
| *First VM, alternating* | | |
| 058b20a | 5.36, 4.97, 5.18 | 11.1, 9.2, 10.2 |
| e49e952: `GOMAXPROCS` 2 on lightly loaded gateways and log nodes (d6006f9), among other commits | 4.33, 4.64, 4.63 | 8.6, 9.9, 9.8 |
| The same, and the WAL waits up to 1 ms for the other leaders' entries | 4.41, 4.48 | 9.3, 9.6 |
| The same, with the client coalescing for 2 ms instead of 1 | 4.50 | 10.4 |
| The same, with 3 ms frames | 3.81 | 9.5 |
| *Second VM; its first two rows alternated* | | |
| Two processors | 4.74, 4.75, 4.81 | 9.5, 10.6, 9.9 |
| Two processors, 1 ms of timer slack on the monitor (660443f) | 4.09, 3.64, 3.75 | 15.5, 15.9, 13.1 |
| The same, with 2.5 / 3 ms frames | 3.43 / 3.29 | 13.4 / 14.0 |
| The same, with huge pages for the heap | 3.76 | 15.8 |
| All 32 processors, timer slack | 4.56 | 8.8 |
| *Third VM* | | |
| **Timer slack, three processors on log nodes** (d19461b) | 4.63, 4.10, 3.84 | 12.4, 8.9, 8.4 |

- By itself the slack saves 0.9 core, and with it the processor limit saves 0.7.
- Together they raised p99 by half. We think that a log node's WAL writer and its file preparation each hold one of the two processors until
  the monitor takes them back; we did not trace it. Log nodes therefore keep three (373fcfa). On the slow VM, one run each, that gave 13.4 ms
  against 22.5 with two and 11.8 without the slack; two later runs there were too noisy to tell (14 and 43 against 20 and 22).
- Waiting for a burst in the WAL and longer coalescing gained nothing, and were not committed.
- Longer frames save about 0.5 core for 0.7 ms of median latency. We kept 2 ms, because latency is the first goal.
- Slack on all threads is one system call and saved about as much on the slow VM, but it also delays the frame timer and the scheduler's own short sleeps.
  Setting only the monitor's through `/proc` needs `CAP_SYS_NICE`. Our first unprivileged version missed spinning threads, and child processes
  inherited their slack; it now runs with one processor.

**A wasted series.** One round of experiments showed no effect of any switch. The file that read them was excluded from the commit under test.

## Idle cluster

| VM | Cores before | With the slack |
|---|---|---|
| New | 0.29 | 0.24 |
| Slow, beside other work | 0.37 | 0.28 |
| Slow, otherwise idle | 0.54 | 0.45 |

One sample of 4 to 6 s each. The earlier figures of 0.27 and 0.59 are thus both plausible: an idle cluster does nothing but wake up, and the cost of that depends on the VM.

## Acknowledgement p99 in long runs

It rises with the collection, because searches compete for the cores: with 3.5 million preloaded rows it was 13.7 to 17.5 ms in four runs, against 8.7 to 12.2 ms
in seven of eight runs on an empty collection. After the AVX2 sketch kernel it was 11.1 ms with 3 million. A 6 ms scheduler slice for query and flush nodes, so that others
preempt them, gave 12.2 ms.

## 10,000 connections

Each frame then holds one write, and the gateway takes 3.5 to 4.7 cores instead of 0.8: 27% of its profile is the scheduler and 18% system calls.
Sharing the streams' deadline timers gave 4.25 against 3.45 cores in one run each, and was dropped. The median stays at 5 ms. The p99 of 1.1 to 1.3 s comes from the first
two seconds, in which the generator opens all connections.

## Full-length runs beside the baseline

Three alternating 60 s runs at a79891b, on a Zen 3 VM, took 3.65, 3.74 and 3.75 cores, and the baseline 13.2 to 13.4. Query nodes took another 1.4 to 1.6, which we did not
split between applying rows and searching; with them the target of 4 is missed. The docs held 4.7-5.0 cores and an acknowledgement p99 of 8.2-9.1 ms for 30 s runs of d404667
(per row: gateway 27-30 µs, log nodes 74-78, flush nodes 6-8). Three 10 s samples of an idle cluster gave 0.23 to 0.25 core.

Three 120 s runs at 3653144 had an acknowledgement p99 of 9.3, 9.8 and 45.6 ms, and a findable p99 of 17, 17 and 73 ms; the docs held one run, with 12.4 and 23 ms. During the third and a
15 s run after it, the vCPUs waited 214 s for the host, against under 1 s in the others. Its median was unchanged, at 5.2 ms. With `--unary-writes` the gateway took 1.6 to 1.8 cores, where the docs held 2.5.

## Against a00c133, with packed records

a00c133's generator drove a00c133 and b79466b alternately for 12 s, three times each, on a 32-vCPU VM.

| | a00c133 | b79466b |
|---|---|---|
| `peak`: findable p99, ms | 17.5, 14.1, 14.5 | 13.5, 12.6, 12.6 |
| Server CPU seconds | 72, 66, 67 | 79, 75, 75 |
| `peak-768`: findable p99, ms | 56.3, 24.4, 21.6 | 20.4, 21.1, 19.7 |
| Server CPU seconds | 108, 91, 92 | 108, 103, 97 |

The median latency is 13 to 14% lower, and the median CPU 12% higher in both. Eight entries in flight and record packing are the likely causes; neither was measured alone.

## One batch for all ready workers

The target was 25% below 0daf24f. Fresh 32-vCPU VMs gave these cores for it, in one run of 20 s each; query nodes include the searches.

| | All | Log | Query | Gateway | Flush | Meta |
|---|---|---|---|---|---|---|
| `peak` | 6.30 | 3.11 | 1.72 | 0.81 | 0.32 | 0.34 |
| `peak-768` | 9.81 | 3.51 | 4.24 | 1.08 | 0.60 | 0.37 |

**Roofline.** `ceiling` moves 900,000 rows/s with 11.5 cores on gateway, log and flush nodes, so the rows of `peak` need 0.5 of the 4.2 that those use. The rest is the price of messages and wake-ups.
Each variant below is one run of `peak --duration 12s` on one VM.

| Variant | Cores | Log | Acknowledgement p50 / p99, ms |
|---|---|---|---|
| None, first and last | 5.99, 5.91 | 3.06, 3.03 | 4.8 / 8, 4.7 / 8 |
| Sockets between nodes use raw system calls, which do not wake the runtime's monitor | 6.12 | 3.11 | 4.9 / 9 |
| The same, with two processors on log nodes | 5.96 | 2.95 | 5.1 / 17 |
| `GOMAXPROCS` follows the load on flush and meta nodes too | 6.41 | 3.24 | 5.0 / 9 |
| 4 ms of timer slack | 6.07 | 3.08 | 4.9 / 9 |
| `--wal-commit-interval 1500us` | 5.58 | 2.68 | 5.6 / 9 |
| No searches (query nodes: 1.16 instead of 1.5) | 5.73 | 3.16 | 4.9 / 8 |
| **`--workers 1`** | 5.13 | 2.44 | 4.9 / 8 |
| That, raw calls, the following and the slack | 5.14 | 2.49 | 5.0 / 9 |

`GOGC=400` changed nothing either (6.29 against 6.30). Only fewer messages help: each worker flushed its own output, and every further message also woke a gateway or a query node.
One worker would cap a node at one core. The scheduler that [was deleted](runtime-tweaks.md) predicted each round's cost and gained 5%. The new one predicts nothing: one runner takes the ready workers into one
output, and another starts once a batch has taken 1 ms. Its price is that a round that blocks on the disk also holds the output of the earlier workers of its batch.

These runs alternated on a VM whose host was short of CPU at times. Parentheses have the cores that it took, if over 0.1.

| | Parent commit | Batches |
|---|---|---|
| `peak`, cores | 7.18, 6.96 (0.4) | 5.87, 5.02 |
| `peak-768`, cores | 10.46 (1.0), 9.64 (1.7) | 9.72 (5.2), 8.51 |
| 900,000 rows/s, acknowledgement p50, ms | 108 (1.7), 48 | 200 with refusals (7.1), 70 (0.2) |

Against 0daf24f, with all other commits of the day, in alternating runs of 10 s (6 s at 800,000 rows/s) on a quiet VM. The target of 25% is **missed**.

| | 0daf24f | a386a45 | Change of the median |
|---|---|---|---|
| `peak`, cores | 5.95, 6.37, 6.27 | 5.32, 5.41, 5.49 | -14% |
| Acknowledgement p50, ms | 4.8, 5.0, 5.0 | 5.0, 5.1, 5.0 | |
| `peak-768`, cores | 8.91, 8.66, 8.97 | 8.12, 8.40, 8.26 | -7% |
| Acknowledgement p50, ms | 5.9, 5.9, 6.0 | 6.3, 6.6, 6.4 | +8%; 6.3 for both builds on another VM, before the batches |
| Findable p99, ms | 24, 27, 27 | 25, 27, 21 | |
| 800,000 rows/s: acknowledgement p50 / p99, ms | 18 / 134, 14 / 180 | 19 / 104, 22 / 115 | |

## A log node under the whole load

One 10 s profile of one of six log machines, at 1.26 cores: system calls 27%, rounds 24%, gRPC's writer 15%, the WAL's writer 13%, allocation 11% and the scheduler 10%; these overlap.
Copies are 3.6% and checksums 1.4%, so the cost is still per message and not per byte. No further change was tried.

## Longer frames, fewer copies, and the lone exact search

At 97fbc21 the CPU per row was 9% below that of 0daf24f at `peak` and about 5% at `peak-768`, and the exact search p99 was 15-18% higher.

### Where the time went

`perf stat` of e48b0ab, confined to 7 cores, at 12,000 rows/s of 64 dimensions. Counts are per second, over the nodes of a role. The servers took 4.1 cores, against 4.4 at 40,000 rows/s, when those cores were short.

| | Cores | Context switches | `write` | `read` | `futex` | `fdatasync` | Page faults |
|---|---|---|---|---|---|---|---|
| Gateway | 0.50 | 5,300 | 4,800 | 9,000 | 3,900 | 0 | 100 |
| Log | 2.04 | 29,100 | 10,400 | 15,100 | 20,000 | 2,600 | 10,300 |
| Query | 0.77 | 8,900 | 700 | 6,700 | 7,300 | 0 | 3,200 |
| Flush | 0.30 | 2,600 | 300 | 900 | 1,600 | 0 | 1,700 |
| Meta | 0.35 | 4,800 | 1,100 | 1,600 | 3,200 | 150 | 1,100 |

**Roofline.** In each 2 ms a log node makes 7 writes: two appends, two responses, one acknowledgement and two deliveries. That is the protocol's minimum. It syncs 1.8 times where once would do, and
switches threads 19 times where about 7 would do (five received messages, a write and a sync); the rest are hand-offs between the goroutines of gRPC and ours. Messages can therefore only become fewer through longer frames.
By the profile at 40,000 rows/s, about 1.2 cores are per record, 2.3 per message and 0.7 per seal. Apart from the kernel's switches and wake-ups (17%), no function has over 2%.

At `peak-768`, exact searches are 43-61% of the query nodes' time. Sketches discard little of the generator's data, so each search reads all codes, 780 bytes a row.

**The search p99** rose with the verification of mapped codes. VMs without AVX-512 used CRC-32, which took 20% of a query node's profile, beside 16% for the products. The host took 13 cores away during that profile.

### Scheduling

`peak --duration 8s` on 32-vCPU VMs with AVX2, one run for each figure. A VM's speed drifted by up to 10% within a series. Some runs changed several roles at once, and then only a role's own cores are given.
Seven further runs, in which the host took 13 to 16 cores away, are omitted.

| Change alone | Cores | Findable p50 / p99, ms | Verdict |
|---|---|---|---|
| *First VM, 1ef3a7c* | 6.49, 5.95 | 10.0 / 22.3, 9.0 / 14.0 | |
| Wait for the tick also with nothing in flight | 6.00 | 9.0 / 15.6 | No gain at 2 ms |
| The same with 3 ms frames | 5.35 | 9.9 / 14.0 | |
| The WAL sleeps 250 µs before a write; one processor on gateway and meta nodes | Log 2.71 for 2.86, gateway 0.62 for 0.82, meta 0.30 for 0.37 | 9.0 / 20.0 | Not kept |
| One processor on log nodes, which the WAL releases through `entersyscallblock` | Log 2.19 | 10.1 / 17.1 | As much gain as 3 ms frames, for more latency |
| The same with two processors; the client's streams send on a common tick | Log 2.86, gateway 0.87 | 10.0 / 16.6 | No gain |
| *Second VM, 0daf24f* | 7.05, 6.33 | 8.6 / 13.6, 8.0 / 12.5 | |
| 52967eb, which has the first two kernels and the copies below | 5.59 | 8.5 / 13.1 | |
| **3 ms frames from 32 running appends** (the base of the next rows) | 4.91, 4.42 | 9.5 / 14.9, 9.0 / 13.5 | Kept: 12%; at `peak-768` 7.96 for 8.41 |
| 4 ms frames | 4.54 | 10.2 / 15.7 | 8% more for another 0.7 ms |
| 4 ms of timer slack | 4.74, 4.29 | 9.4 / 14.3, 8.9 / 13.3 | 3%. Not kept: reads of cold vectors and of backlogs need the monitor to free their processors |
| Huge pages for the heap | 4.64, 4.43 | 8.7 / 25.1, 9.0 / 13.7 | Not kept: at `peak-768` no gain, and a p99 of 52 ms for 28 |
| **Two processors on meta nodes** | Meta 0.28, 0.23 for 0.30, 0.27 | 9.4 / 13.7, 8.9 / 13.3 | Kept, following the load. Flush nodes gained 0.01 |
| **Delivery slices of 600 µs for 200, and six workers for a scan** | Query 1.29, 1.12 for 1.30, 1.17; at `peak-768` 2.83 for 3.07 | The same runs | Kept |

The limit on a scan's workers alone, in 20 s runs: query nodes took 1.30 cores for 1.57 at `peak`, and 3.50 and 3.50 for 4.17 and 3.44 at `peak-768`. Relative to the log nodes of the same run, which removes the drift, that is 3 to 8% less.
It applies only to at most four queries without a filter. Such a search of near-duplicates computes more than it reads, so the limit can lengthen it; we did not measure that.

**The price of 3 ms frames** is 0.7 to 1.0 ms at the median of the acknowledgement. Callers that each wait for their previous write lose throughput in that proportion, which is why fewer than 32 keep the earlier rule.

### The lone search

`BenchmarkVerification`, one query over Gaussian rows of 768 dimensions, with AVX-512 disabled, on a shared Zen 5 VM.

| Change alone | CPU time |
|---|---|
| A kernel for one query, instead of that for four | 11.1 and 8.4 ms for 17.8 and 11.9, without verification |
| AES rounds on 256-bit registers instead of CRC-32 | 1.17-1.34x the time without verification, for 1.37-1.70x |
| The rounds and the products in one loop | 1.06-1.11x, for 1.17-1.21x |
| Touch the four quarters of a panel together first; touch each page of the next panel | 24 to 109% and 35 to 42% slower |

The AVX-512 checksum was within 6% of the new one in batches, and was deleted.

### Copies and allocations

Each of these is below the noise of a run, so the figures are shares of profiles before the change.

| Change | Removed |
|---|---|
| The gateway aliases an insert's vectors, and reuses the buffers of stream frames | Two of three allocations of a streamed vector. Decoding was 3.6% of the gateway at 768 dimensions, and clearing memory 10% |
| A buffer pool for gRPC that does not clear | One pass over each received byte; part of that 10%, and of 5.5% on log nodes |
| `Record.Rows` is inlined | The closures that query and flush nodes allocated for each record: half of a query node's objects |
| `member.json` is exchanged with a spare file | 45 inode allocations a second: 12% of the meta nodes |

### Against 0daf24f

One generator drove both builds alternately for 20 s, after one discarded run of `peak-768`. Parentheses have the cores that the host took away, if over 0.1; that spoiled the second and third pair. No run had a violation.

| | 0daf24f | 2f32dd7 |
|---|---|---|
| `peak`: server CPU per row, µs | 172, 155, 163 (7.1) | 107, 141 (11.3), 130 (0.35) |
| Acknowledgement p99, ms | 8.9, 8.6, 331 | 9.2, 1,276, 12.0 |
| Findable p99, ms | 14.4, 13.0, 364 | 14.4, 1,266, 18.1 |
| Search p99, ms | 7.2, 6.6, 262 | 6.2, 792, 8.6 |
| `peak-768`: server CPU per row, µs | 258, 256 (0.22), 264 (9.3) | 187, 239 (11.2, with refusals), 219 (4.0) |
| Findable p99, ms | 36, 34, 674 | 33, 2,282, 121 |
| Search p99, ms | 26, 22, 282 | 21, 673, 81 |
| 64 callers that each wait for one row, rows/s | 14,500, 9,800 (2.6), 11,300 (1.2) | 12,700, 11,300, 7,500 (3.5) |
| 800,000 rows/s for 5 s: acknowledgement p50 / p99, ms | 10 / 90; refusals twice (9.8, 3.7) | 13 / 93; refusals twice (10.8, 4.7) |
| Search p50 in the first of those runs, ms | 6.7 | **11.6** |

On a quiet VM, before the checksum and the products shared a loop, `peak` took 112 µs against 151 (findable p99 15.0 against 13.2 ms, search p99 6.5 in both),
and `peak-768` took 203 and 202 against 264 and 256 (findable p99 32 and 31 against 32 and 33 ms).
The quiet pairs thus give -26% and -38% at `peak`, and -23%, -21% and then -28% at `peak-768`. Three quiet pairs of the final build are missing.

We attribute the slower search over up to 4 million rows to the limit on workers, which then grew by one for each 96 Mi components. It now grows by one for each 128 Ki rows.
That changes nothing below 900,000 rows, and so in none of the 20 s runs; its effect above was not measured.

### What remains

- Creating files is 8% of the query nodes and 14% of the flush nodes. On ext4 without a journal, which these VMs have, each creation inspects every recently deleted inode of its group. One file for the codes of many segments would avoid that; we did not build it for one file system.
- A transport that writes from the goroutine of a round, and runs a round on the reader, could gain what one processor does (0.7 core) and two copies for each hop. It would need its own identity checks, TLS and fault rules.
- With an index, a query node takes about 30 µs for a row: 45% to encode it, 13% to add it to the lists and 29% to store it. No function has over 8% of the node.
- The generator takes 1.1 and 1.7 cores. Unrolling the first pass of its rotation saved 0.6 of 6.3 µs a row, and was not kept.
