# What a log node spends per message

## Problem

At `peak` the baseline's three log nodes used 8.3 cores for 14 MB/s of rows. A profile with 12 groups is flat: system calls
26%, the scheduler 14%, allocation 10%, and Raft's `Step` only 6%. The cost is per message and per wake-up, not per row.

## Changes

| Change | Effect |
|---|---|
| A commit rides on the group's next append (`--commit-notice-delay`, 20 ms) | 4 Raft messages per entry instead of 8. A commit-only update already cost no WAL write |
| Flush nodes receive their records every 20 ms | Flush node CPU at `peak` fell from 1.01-1.35 cores (4 runs) to 0.37-0.46 (8 runs) |
| Entries and records of 1 KiB or more go to gRPC by reference, and received messages are joined without zeroing | A leader no longer clears and fills a buffer for each of a row's five recipients. Its gain was below the noise described next |

Not built: proposing a placeholder and substituting the data afterwards would avoid Raft's copy of each proposal, but would
defeat its byte-based flow control.

## Measuring on a loaded machine misleads

Batching is self-clocked: whatever slows a round makes the next batch larger and each row cheaper. One binary measured 8.11
cores at a median latency of 2.4 ms, and 1.93 cores at 72 ms. CPU figures are comparable only at equal latency.

`veclog bench peak --duration 6s --log-group-count 12`, three alternating rounds on a shared, loaded machine (load average 25
to 82). Each cell is log cores at the median acknowledgement latency.

| Settings | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 4 workers | 4.07 at 5.8 ms | 3.75 at 6.1 ms | 4.69 at 4.8 ms |
| 1 worker | 3.38 at 5.7 ms | 1.90 at 14.5 ms | 3.45 at 5.2 ms |
| 1 worker, `--framed-replication` | 2.89 at 6.6 ms | 2.46 at 7.8 ms | 3.27 at 5.0 ms |
| 1 worker, `--wal-commit-interval=2ms` | 3.05 at 6.9 ms | 3.11 at 6.4 ms | 3.20 at 6.1 ms |
| 1 worker, `--commit-notice-delay=0` | 2.20 at 11.6 ms | 4.06 at 4.8 ms | 3.65 at 4.9 ms |
| The same, with `--subscribe-to-followers` | 2.91 at 7.7 ms | 4.15 at 4.8 ms | 3.42 at 4.9 ms |

At similar latencies, one worker looks about 15% cheaper than four, because each worker sends its own message for every
incoming frame. The other differences are too small for these runs to establish. No setting comes near 1.5 cores at this
latency.

## One goroutine until the load needs more

A fixed single worker would cap a node at one core. The groups stay partitioned among four workers, but a scheduler runs all
ready workers in one round, with one output, while their average cost is under 0.5 ms. A light round runs on the goroutine
that received the message, and streams are woken once at the end of a round.

`peak`, 12 groups, 8 s, three alternating pairs on a shared machine (load average 12 to 14). "After" also has the watch fix
below and unrelated commits of the same half hour, so the scheduler's own gain is not isolated.

| | Log cores | Gateway cores | Meta cores | Acknowledgement p99 |
|---|---|---|---|---|
| Before | 5.91, 6.13, 5.93 | 1.93, 2.05, 1.95 | 0.83, 0.85, 0.85 | 9.9, 11.6, 10.0 ms |
| After | 4.30, 4.34, 4.44 | 1.72, 1.71, 1.76 | 0.66, 0.70, 0.68 | 10.6, 11.7, 9.5 ms |

The first version ran every round on the receiving goroutine, whose stream then stood still. With 300,000 rows/s in 100-row
requests (5 s runs), two pairs suggested a doubled median latency (8.5 and 10.9 ms before, 17.0 and 26.6 ms after). Three more
rounds did not reproduce that, but running only light rounds on the caller was the fastest in each:

| Version | Median acknowledgement | Log cores |
|---|---|---|
| Four fixed workers | 26.2, 11.8, 8.1 ms | 5.67, 7.49, 8.11 |
| Every round on the caller | 18.4, 8.6, 7.7 ms | 5.04, 5.81, 5.94 |
| **Only light rounds on the caller** | 9.2, 7.3, 7.6 ms | 5.58, 5.58, 5.64 |

## The meta nodes were being polled

Their profile showed range reads that nothing should make. A watch compared each event's etcd cluster ID with that of its
listing, but the listing was nested in a transaction and its header had no cluster ID. Every event ended the watch, and each
log and query node listed all manifests again, up to 20 times a second. Results stayed correct, so no test noticed (fixed in
5022d9f). The largest remaining item, 15% of the earlier profile, is the file in which meta nodes store each other's sync counters.

## Removed alternatives

`peak`, 12 groups, 10 s, three alternating rounds (shared, loaded machine); log cores at the median latency:

| Design | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| **gRPC, subscriptions on leaders** | 3.59 at 11.2 ms | 3.96 at 10.9 ms | 4.34 at 6.3 ms |
| Framed TCP for replication (8aa9e54) | 2.81 at 16.8 ms | 3.18 at 12.2 ms | 3.95 at 7.1 ms |
| Subscriptions on followers (7c14664) | 3.28 at 15.4 ms | 4.20 at 8.8 ms | 4.46 at 5.2 ms |

- **Framed TCP** used less CPU in each round, but also ran at a higher latency; one pair on a quiet machine gave 3.99 against
  4.22 cores. That does not pay for a second port outside the identity checks and the network fault rules. [Side sockets](write-path-cpu.md) later avoided both.
- **Subscriptions on followers** save nothing while leaders are spread evenly, since every node serves the same share either
  way, and they need immediate commit notices.

## What is left

The target of 4 cores for the whole write path is missed: log, gateway, flush and meta nodes use about 7.3. Not tried: sending
each entry at once to only one follower and in batches to the other (estimated 20% of log CPU, at a cost in tail latency), and
a delivery interval for query nodes, which would add to the time until a row is findable.
