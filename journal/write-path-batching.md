# Batching the write path: log groups, frame pacing and the heap

## Problem

At the [baseline](baseline.md), `peak` took 13.6 cores without the query nodes, and `ceiling` moved ten
times the rows with fewer. Profiles of all roles were flat: system calls, futex wake-ups and the scheduler.
Each frame from the gateway wakes a leader, two followers, three WAL writers and three consumers, and at
40,000 rows/s a frame held only a few rows.

## Options

One 12 s run of `peak` each, on an idle 32-vCPU VM, with one setting changed from the first row.

| Setting | Log cores | Gateway cores | Ack p50 / p99, ms | Findable p99, ms |
|---|---|---|---|---|
| 12 groups, 2 ms frames, heap ballast, write stream | 4.22 | 1.40 | 5.2 / 9.1 | 13.7 |
| 3 groups | 2.98 | 1.21 | 5.1 / 8.9 | 16.5 |
| 48 groups | 5.11 | 1.51 | 5.4 / 9.5 | 13.7 |
| 256 groups, one per shard | 6.72 | 1.60 | 5.9 / 12.3 | 18.0 |
| No pacing | 6.99 | 2.01 | 3.8 / 7.6 | 11.6 |
| 1 ms frames | 5.94 | 1.73 | 4.2 / 8.1 | 11.9 |
| 4 ms frames | 3.11 | 1.16 | 6.6 / 10.7 | 15.0 |
| No ballast | 4.25 | 1.64 | 5.3 / 9.7 | 15.7 |
| Unary calls from the client | 4.24 | 2.84 | 4.5 / 10.2 | 15.4 |
| `GOMAXPROCS=2` on all but query nodes | 3.61 | 1.03 | 5.7 / 10.2 | 15.0 |
| 256 groups, no pacing, no ballast, unary calls | 8.12 | 4.28 | 6.9 / 26.1 | 44.9 |

The host delayed the VM's CPUs during the set of runs that includes both 256-group rows, so their
latencies may be too high.

## Decisions

- **Groups.** The default is four per log node, at least 12. Three groups are cheaper, but the count is
  fixed at creation: they could never use more than three leaders, and one failure would double a
  survivor's load. One group per shard remains available as `log_group_count`; it isolates a stuck shard's
  log from its neighbors' truncation.
- **Pacing.** Frames leave on a common tick, but only while the stream has writes in flight, so a lone
  writer never waits. 2 ms saves 3.4 cores for 1.4 ms of latency. 4 ms saves 1.4 more and misses the
  10 ms acknowledgement target.
- **Ballast.** An untouched allocation of up to 128 MiB saves the gateway 0.24 core and adds 40 to 130 MB
  of resident memory to each data path process.
- **`GOMAXPROCS`** stays as it is. Lowering it saves a core at peak, and would cap the ceiling. It later came to
  [follow the load](peak-cpu.md).

## A bug on the way

The first paced sender waited for a signal before it looked at its queue. After a broken stream, requeued
writes had no signal and hung until another write arrived. A restart test caught it before it was merged;
`TestAppendIsResentAfterTheStreamBreaks` covers it.
