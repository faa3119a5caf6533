# Where the milliseconds go on 15 machines

## Problem

The target is a findable p99 of 50 ms and an acknowledgement p99 of 30 ms for `peak-768` in three zones. We expected head-of-line blocking: single rows behind 300 KB requests.
**Both targets are missed**; [the measurement history](measurement-history.md#production-peak) has the final runs.

## Profile

Temporary histograms with buckets 20% wide, in a 40 s run with two entries in flight. Ranges cover the nodes of a role, and values are the buckets' upper bounds.

| Stage | p50, ms | p99, ms | Maximum, ms |
|---|---|---|---|
| One round trip between log nodes, on the otherwise idle probe connection | 3.2 to 4.6 | 11 to 14 | 28 to 147 |
| A late 5 ms timer, on any node | 0.1 to 0.4 | 1.1 to 2.7 | 14 |
| The oldest write of a frame, in the gateway's queue | 0.9 | 2.7 to 3.2 | 14 |
| The leader's queue | 0.1 to 0.6 | 5.5 to 7.9 | 34 |
| WAL write and sync | 0.3 to 0.5 | 1.1 to 2.7 | 14 |
| Admission to apply on the leader (one round trip) | 4.6 to 5.5 | 11 to 20 | 71 |
| A single row in the gateway (two round trips) | 11 to 14 | 29 to 34 | 176 |
| **Acknowledgement** (three round trips) | 15 to 17 | 35 to 38 | 162 |
| The exact scan on one query node | 2.7 to 5.5 | 8 to 17 | 28 |
| A search (two round trips and the slowest of six scans) | 14 to 16 | 29 to 32 | 39 |
| **Findable** (five round trips) | 29 to 34 | 58 to 69 | 113 |

## Roofline

An idle round trip takes 2 ms, so five take 10. Under load the tunnel between these machines makes it 4 ms at the median and 11 to 14 ms at p99, on a connection that
carries only probes. Five such trips, the slowest scan and a sync add up to 26 ms, against 29 to 34 measured. Our own queues therefore hold at most 3 to 8 ms of
the median, and separate connections for large requests could not gain more. We did not build them.

The p99 of one trip in place of its median already gives 35 ms, and a probe waits for the slowest of several paths. The stalls of 100 to 150 ms also appear on the probe
connection while no timer is late, so they are the network's.

The scan grows with the collection, because `peak-768` has no index. The median search took about 14 ms over 30 s and 25 ms over 60 s. On the slowest set it took 70 ms, with a00c133 as with this build.

## Options

18 s runs on one set of machines; each cell lists both generators. The first three rows are one run each on another set, before packed records, with two entries in flight.

| Change | Findable p99, ms | Verdict |
|---|---|---|
| None | 51, 57 | |
| CUBIC instead of BBR | 54, 60 | No gain |
| 6 log groups instead of 24 | 60, 68 | No gain |
| Eight entries in flight | 145, 155; 53, 50 | Kept for limited links; see below. The first run had a network stall |
| Two entries in flight | 47, 48; 46, 38 | |
| Eight, and frames every 4 ms instead of 2 | 48, 51; 60, 45 | No gain |

Three runs with identical settings gave 43 to 71 ms, so none of these differences is resolved.

**Entries in flight.** With two, a record often waited for an earlier entry's round trip. Eight cut that queue's p99 from 5.5 to 0.4 ms, but add 70% more entries, and the
clients saw no gain on unlimited links. On 1 Gbit/s links, where a round trip includes the link's queue, the median acknowledgement during a zone cut was 16 to 19 ms with eight and 34 to 37 ms with two,
and the [recovery](recovery-order.md) was faster. That is two runs against one. The bytes in flight are still limited to 2 MiB.

## A slow machine, and a mistake

On a third set, the hypervisor withheld up to two cores of one log machine. We had made `outlier` wait for the replay pacer, but a slow leader always has lagging followers to
pace. It kept its groups at a commit latency of 1 to 2.6 s: the acknowledgement p99 was 6 s and 39,000 rows were refused, where a00c133 moved three groups in 3 s and had a p99 of 110 ms. Replay now excuses only
latencies up to 250 ms, and a node that has transferred groups also loses its subscribers. The machine was not that slow again, so only unit tests show this fix.
