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

## Trade-offs behind switches

- **Framed TCP** (`--framed-replication`) removes gRPC's writer and reader goroutines and one copy on each side. It needs a second
  port, which network fault rules do not cover.
- **Subscriptions on followers** (`--subscribe-to-followers`) save nothing while leaders are spread evenly, since every node
  then serves the same share either way, and they need immediate commit notices. They can help only a hot group.
