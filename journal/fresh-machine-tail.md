# Why a fresh machine's acknowledgement p99 is 40 ms

## Problem

`peak-768` had an acknowledgement p99 of about 40 ms on fresh machines, although two thirds of the cores were idle and a sync took under 1 ms.
A later build had also [seemed slower](cost-of-the-loss-fixes.md) than 362a797c. All runs below are on fresh 32-vCPU VMs (Zen 3) with one virtual disk, which has ext4 without a journal. Each series had its own VM.

## The cause

A temporary tracer recorded slow WAL writes and syncs, garbage collections, late timers, and the threads' waits for a core or in the kernel. For each kind of event,
we compared its share of the slowest requests' time with its share of all time. These 30 s runs alternated, with 02357e20 first.

| Run | Acknowledgement p99, ms | Seconds with a mean disk write of 0.6 ms or more | A WAL write of over 3 ms: share of the slowest requests; of all time |
|---|---|---|---|
| 02357e20, the VM's first run | 27 | 0 | 8%; 5% |
| 362a797c | 40 | 8 | 82%; 25% |
| 02357e20 | 40 | 9 | 83%; 23% |
| 362a797c | 35 | 5 | 85%; 14% |
| 02357e20 | 17 | 0 | 14%; 5% |
| 362a797c | 40 | 2 | 84%; 9% |

**The disk has slow periods, and uploads made them worse.** From 19 to 35 s into most runs, it takes only 330-430 MB/s of the offered 460, for 2 to 18 s. Two such seconds set the p99 of a run.
The three WALs need 335 MB/s. Uploads took the rest, and [paused](slow-disk-periods.md) only when a step had waited 6 ms, so they held the queue at that length.
On this file system a sync is three requests in turn (data, inode, flush), and a write waits for the sync in progress and then for its own.

The two builds do not differ: with the order reversed, the later one was no slower. The other suspects matter less:

| Suspect | Finding |
|---|---|
| First touch of memory | Probably the p99 of 32-47 ms in the first four seconds of a VM's first run, which also takes a fifth more CPU time. It was not isolated |
| Garbage collection | At most 12% of the slowest requests' time for any role, against 3% of all time |
| Waits for a core | They explain the p99 of 12-19 ms in the other seconds: 60% against 27%. This kernel seems to keep threads on few cores |
| Recycled WAL files, whose use begins at second 20 | A wrong guess. A run with `--retention-time 60s` recycled nothing, and had a slow period from second 25 |
| Discards | There were none in the eight runs that counted them |

Five runs with `--retention-time 1s` had no slow period in 30 s, against two of three others on that VM. They write 7 GB of new blocks instead of 10, so the cause is probably the host's write cache.
A shorter retention would only postpone the period, and would make a reader that pauses for seconds rebuild its shards, so the default stays.

## Options

Slow periods cannot be ordered, so the variants took turns within each run, for a second each. Cells are the acknowledgement latency in slow seconds, in six runs of 42 s.
A variant inherits the backlog of the one before it.

| Uploads | p50, ms | p90, ms | p99, ms |
|---|---|---|---|
| Pause from 6 ms (362a797c) | 21, 16, 21, 19, 21, 17 | 35, 51, 35, 30, 31, 27 | 52, 72, 75, 37, 39, 34 |
| Pause from 1.5 ms | 15, 11, 12, 13, 11, 10 | 28, 44, 21, 22, 21, 18 | 61, 79, 48, 33, 42, 53 |
| **Pause from 3 ms, with four requests of 128 KiB for each step** | 10, 12, 10, 9, 9, 9 | 26, 18, 75, 16, 16, 14 | 49, 24, 209, 30, 28, 20 |

On an idle disk, a split step takes 1.6 ms instead of 0.6, so steps are split only for a second after a pause. A step's time now excludes its waits for a core,
because the lower threshold would otherwise stop the seals of a machine with busy cores. Neither refinement was measured by itself.

The price is that seals fall further behind. In one run they got about 45 of their 122 MB/s for eight seconds. The bound of 30 s on the pauses is unchanged, and steps are whole again once it is reached.

These variants took turns every half second, in six runs on a VM whose host was short of CPU. Only one run was calm enough to resolve them, and none was kept.

| Change | Off | On |
|---|---|---|
| A scheduler slice of 0.3 ms for log nodes and gateways: acknowledgement p99, ms | 18.6 | 18.2 |
| The same for the generator | 18.1 | 18.9 |
| Up to 16 workers for an exact scan instead of 6: findable p99, ms | 38.5 | 39.1 |
| Requests of 64 KiB without any pause: acknowledgement p90 in slow seconds, ms | 56 | 149 |

## Result

`veclog bench peak-768 --duration 32s`, alternately. 96b9f276 also has the [side sockets](write-path-cpu.md). Every run had a slow period, and none had a refusal or a violation.

| | 362a797c | 96b9f276 | Ratio of the medians | Target |
|---|---|---|---|---|
| Acknowledgement p99, ms | 147, 98, 173 | 32, 44, 51 | 0.30 | 0.5 |
| Findable p99, ms | 171, 107, 233 | 58, 63, 71 | 0.37 | 0.6 |
| Acknowledgement p50, ms | 9.4, 8.0, 8.1 | 7.5, 8.1, 7.6 | 0.94 | |

The ratio depends on the host. This one's slow periods were harsher than those of the first table, where 362a797c had 35-40 ms. Outside slow periods the builds are equal, at 12-20 ms.
No upload policy helps while the disk takes no more than the WALs need, which it did for about a second in each of these runs.
