# How long a refusal takes

## Problem

At three times the ceiling, 058b20a refused after 7 s, and half of the requests were never sent ([admission-control.md](admission-control.md)). The target is 50 ms at p99,
with 90% of the ceiling as goodput. Latency starts at the scheduled send, so it includes every queue in the generator and the transport.

## Changes

| Commit | Change |
|---|---|
| 7c4f86e | A surge starts the limit within about 300 ms, before latencies show it. A request is refused before it is decoded |
| ebc8c6a | The limit keeps 50 ms of writes in flight instead of 200, and probes for the base latency. Refused requests reuse their buffers |
| 5ef1e64, 6ba93f5, f793504 | The generator and the log client keep up with the [offered rate](write-ceilings.md) |
| 860a762, 103a4db | A busy gateway or log node stays on 12 processors, and the generator on 16 |

The separate gains of the first three rows are not recorded.

## Measurements

`veclog bench overload` with 2.4 to 2.55 million rows/s offered, on new, otherwise idle 32-vCPU VMs. Each figure is one run.

| Version | Duration | Goodput, thousand rows/s | Refusal p99, ms |
|---|---|---|---|
| 058b20a | 5 s | 948 | No refusal: 45% unsent, acknowledgement p50 4.7 s |
| e49e952 | 8 s | 766, 601, 702 | 374, 837, 133 |
| The same limiter on a second VM | 7 s | 690-799 in seven runs | 135-562 |
| With 25 ms in flight | 7 s | 651 | 140; 15 to 50 in each second after the first |
| With 16 connections instead of 4 | 7 s | 676 | 552 |
| Without exact search checks | 7 s | 776 | 164 |
| 103a4db, on a third VM | 12 s | 674, 721 | 281, 1,141 |
| With all 32 processors | 12 s | 764 | 412 |
| With 80 ms in flight | 12 s | 739 | 687 |
| With query and flush nodes at `nice 5` and a 6 ms slice | 12 s | 715 | 141 |
| **d19461b, 2.7 million offered, on a fourth VM** | 12 s | 679, 615 | 1,480, 1,179 |

The two targets conflict. A longer queue makes larger batches and more goodput, and slower refusals. We kept 50 ms.

The evidence for the processor limits is mixed. On a slower VM, with 1.65 to 1.95 million rows/s offered, refusal p99 was 47, 44, 259 and 65 ms with both gateway and generator limited,
324 and 193 ms with one of them, and 372 ms with neither. The table does not confirm that gain.

`GOGC=500` on the gateway and log nodes was worse there (1.5 s, and 40% less goodput), probably because the first touch of memory is slow in these VMs.

## Why the target is missed

- **The onset.** The limit needs 200 to 400 ms to tell a surge from a failover or a slow sync, and the backlog of that time takes CPU and new memory. Refusal p99 in the first second
  is 90 to 800 ms, and 1% of a run's refusals is only 150 ms of them. In 3 of about 20 earlier runs, and in both at d19461b, the surge rule
  did not fire, and the limit began after more than a second. The generator, near its own limit, then needed 7 s to catch up with its schedule.
  [The next section](#a-surge-with-bursty-completions) has the fix; the 300 ms remain.
- **Garbage collection on a saturated machine.** A cycle of the generator took 50 to 200 ms under overload and 6 to 18 ms after it, and one traced cycle of the gateway 104 ms. In most runs
  the fourth second, which has one of the generator's, is a spike.
- **Other seconds** have a refusal p99 of 25 to 100 ms.

The gateway's profile is flat: reading frames 22%, receiving and decoding requests 16%, serving admitted inserts 11%, writing frames 11%, encoding for the log 7%.

**Roofline.** The VM has 16 physical cores. The ceiling takes 22 vCPUs. Generating and refusing twice as much again costs the generator 3.5 more and the gateway 1, about 2.7 µs a row,
so on one machine the goodput cannot be expected to exceed 80 to 90%.

Not tried: a generator on another machine, and refusing from the request's headers. Refusing in the client would meet the target without measuring the server, so we did not build it.

## A surge with bursty completions

We first blamed the three changes that had made the surge rule stricter (d7397a0, 05a83a9, 3c7468b), and did not test them apart. A trace of the limiter's
windows showed another weakness: at the onset, completions alternate between 0 and over 400 MB/s. The rule needed three consecutive windows, and a window
with few completions failed its throughput condition, while one with many failed its backlog condition.

16fcd47 drops the throughput condition, because the later comparison of arrivals with the peak throughput already excludes a slowdown at a constant load. A window
that does not qualify lowers the count by one instead of clearing it. Judging the sums since the backlog began was rejected on paper: one burst of closed-loop
clients would qualify for as long as it takes to drain.

| Old and new servers alternately; 2.55 million rows/s offered for 12 s | d19461b | 16fcd47 |
|---|---|---|
| Goodput, thousand rows/s | 699, 849, 832 | 899, 804, 892 |
| Refusal p99, ms | 1,742, 54, 144 | 89, 82, 204 |
| Longest accepted write, ms | 3,355, 751, 509 | 372, 438, 608 |
| Time to the limit in `TestSurgeIsLimitedAlthoughCompletionsAreBursty` | 1.15 to 1.2 s | 0.3 s |

Only the runs in which the old rule missed the surge gain. A first run of the new rule, beside other tests, gave 640 and 278 ms.
