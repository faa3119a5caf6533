# Replay yields to live writes

## Problem

On separate machines a 60 s storage stall refused nothing, but the replay after it filled the log nodes' links, and writes
were refused for up to 7.6 s ([separate-machine-faults.md](separate-machine-faults.md)). Each subscription stream may have 8 MiB in flight, and
all of it queues ahead of Raft's messages.

## Options

| Option | Verdict |
|---|---|
| A fixed rate | Not built. The spare capacity differs by an order of magnitude between our two kinds of test machine |
| A small flow-control window | Not built. It bounds the network queue, but not the uploads and cache writes that replay causes on a shared disk |
| Pace by log time (1.25 log seconds a second) | Not built. An idle hour in the log would take 48 minutes to replay |
| A rate that follows the leader's commit latency, as LEDBAT's follows the one-way delay | Chosen. That one signal includes the disk, both directions of the link, and the CPU |

Three details matter:

- **The rate is net of new appends.** A floor on the gross rate must exceed the live rate of all replaying readers, which the
  node does not know. Streams instead credit the growth of their logs, so that any positive rate ends the replay.
- **The credit is continuous.** Crediting once per read gives the recurrence `T' = (size - live * T) / rate` for the time between reads,
  which oscillates whenever the live rate exceeds the net rate. A waiting stream therefore asks every 2 ms.
- **The base latency rises only while nothing replays.** A minimum over time would be an idle cluster's latency, and a loaded one would
  then always look congested.

A subscription is paced by its lag (over 2 s), not by its role. A restarted query node is then paced too, while a query
node that moves to a new leader, or a flush node that pauses for a moment, is not.

## Measurements

A FIFO model of the link (`TestReplayUsesSpareCapacityWithShortQueues`) catches up in 1.03 to 1.06 times the shortest possible time.

A whole cluster in a network namespace whose loopback device is limited to 300 MB/s (`tc tbf`, 64 MB queue), with
`bench stall --rows-per-s 10000 --duration 26s --fault-start 1s --fault-duration 14s --node-flag flush=--buffer-limit=64MiB`.
Live traffic takes about 220 MB/s (calculated). One run each:

| | Worst second's acknowledgement p50 | Acknowledgement p99 / maximum | Findable maximum | Backlog 5 s after the stall (435 MB before, 76 normally) |
|---|---|---|---|---|
| Unpaced | 239 ms | 325 / 555 ms | 667 ms | 76 MB |
| Paced | 35 ms | 60 / 94 ms | 105 ms | 121 MB |

The signal does not see a queue that no commit passes through, such as the inbound link of a machine that runs both a flush node and a gateway.

## A higher target

The figures above are for a target delay of 10 ms plus half the base latency. That was too slow on a shared disk ([storage-stall.md](storage-stall.md#the-replay)), and the
target is now the larger of 40 ms and half the base latency. The model then catches up in 1.02 to 1.06 times the shortest time, with queues of at most 91 ms.

## What the commit latency does not see

The [simulation with finite links](log-control-loops.md) showed deliveries 1 to 5 s late during a zone's return, at commit latencies of 30 ms. TCP shares a full link equally, so the largest
flows starve first, and a query node's stream is four times as large as a follower's.

| Change | Gain |
|---|---|
| The rate also follows the apply latency that query nodes confirm. Streams that replay are left out | Longest simulated lag of a zone cut: 2.6 to 0.83 s, which is then the failover |
| A subscription that is almost live precedes the replays of its stream | Not measured alone |
| A returning leader keeps its peer's turn until the transfer ends | Not measured alone. Transfers had timed out behind the next group's backlog, and waited 5 s to try again |
| Its catch-up is never suspended | Not measured alone. It is what ends an overload of the remaining leaders |
| A probe to a far-behind follower carries no entries | Longest write of the local zone cut: 1.05 to 0.77 s, one run each |
| Followers get a quarter of the target delay | Findable p99 through a slow link's return: 134 to 46 ms locally, in runs that also differed in their request sizes |
| The floor is a quarter of the commit rate, between 1 and 8 MiB/s | Not measured alone. At a quarter of the production rate, 8 MiB/s exceeded the links' spare capacity |

A window per subscriber instead of the pacer was not built: it would be a second mechanism, and does not protect a shared disk.

## Commits outrun deliveries

After a pause at 80% link use, the simulation found a cycle that needs no transfer. Commits took more than their share, the query lag passed 1 s, and all writes were refused. The age of the oldest
unapplied row stays high until the backlog is gone, so the links then idled. Goodput stayed below the offered load.

| At the production rate | Seconds until the backlog is gone |
|---|---|
| Refusals only | Three of four seeds still lagged by 4 to 7 s, 29 s after the pause |
| Measure the lag as the time to drain, with the delay below | Six seeds: 8 to 28, and one never |
| A window of unapplied rows (71c555b) | Seven seeds: 9 to over 37 |
| **Delay proposals by the lag above 250 ms, at most 500 ms** | Seven seeds: 9 to 26 |

The seed with a writers' window of 16 MiB took the ideal 12 s. The remaining loss comes from occasional refusals under windows of 64 MiB and more. A [window of proposals](pause-recovery.md#a-window-of-proposals) has since replaced the delay.
