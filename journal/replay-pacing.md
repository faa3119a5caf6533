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
