# Idle collections

## Problem

100 empty collections of 256 shards used 4.7 cores on a shared 32-core machine, against 0.28 with none and 0.39 with one. The target is 0.5.
Nothing limited their number either. All runs below are single, 10 s long, with a load average between 20 and 170.

| Role | Cores | Where, from a profile |
|---|---|---|
| query, 2 nodes | 3.24 | Garbage collection 39%, head polls 30%, and 11% to visit every subscription every 50 ms |
| log, 3 nodes | 1.23 | `ReadHeads` 32%, group ticks and maintenance 10% |
| flush, 2 nodes | 0.17 | The same visit of every subscription: 96% |
| meta, gateway | 0.10 | Independent of the collections |

## Freshness without work per shard

These options were compared on paper.

| Option | Assessment |
|---|---|
| Poll less often | At most 4 times less within the 900 ms bound, and still per shard |
| Poll only collections that are read | The first read waits for a round trip, and fails if the log is down although it need not |
| A stream of changed heads per log node | Replaces the whole protocol, including the rule that one election delays no other shard, and needs the old one during an upgrade anyway |
| **Confirm a version of the heads, and fall back on the polls** | Chosen. Busy collections and every failure use the existing path |

A log node counts the head changes of each collection. It increments the counter before any other node can learn of a commit, and `ReadHeads` reads it before
the heads. An unchanged counter and a majority in the leader's term therefore prove what a new `ReadHeads` would. The shards of an idle collection share one time.

Two first designs were wrong, and were found by reasoning before they were built:

- Letting the log node confirm "all groups that it leads" needs the counter to change atomically with the loss of a leadership. A process that is paused between the two
  would skip the lost group and confirm. The request now names the groups.
- An explicit idle state with a timeout made freshness worse than before on links slower than the timeout. The rule is now stateless: heads are read whenever the
  proof is older than 250 ms. That also wakes waiting readers, which a renewal cannot do without visiting shards.

## The other timers

| Change | Effect |
|---|---|
| The log client reconciles only after an event, and the spiller waits for a signal | No collections: 0.28 to 0.16 core. Flush nodes: 0.085 to 0.003 each |
| An idle Raft group ticks every 3 s | Not isolated. Full quiescence was again rejected, because a lost wake-up would then stop a group instead of delaying it |
| An idle group's maintenance runs every 12 s | At 3 s it was 15-19% of a log node's profile. Skipping it only for groups with empty retry tables did nothing for five minutes after a write |
| No listing of a new, empty shard's objects after the grace period | Listings were 0.11 core per flush node in a run with rows, where they remain, once after a seal and then hourly |
| One goroutine per query shard instead of three | 25 to 17 KiB of resident memory per shard |

## Result

| Collections | All | log, each | query, each | flush, each |
|---|---|---|---|---|
| 0 | 0.15 | 0.011 | 0.011 | 0.004 |
| 1 | 0.21 | 0.030 | 0.017 | 0.002 |
| 100 | 0.30 | 0.050 | 0.021 | 0.006 |

Before the last change to maintenance, 105 empty collections used 0.36, and 100 with 1,000 rows each used 0.43, two minutes after their last write.

What still grows is the term check, per log group and not per shard: about 0.06 core per 1,200 groups, mostly cache misses. A per-node counter of term changes
would remove it, at the price of a third proof on the path of a promise. It was not built.

`veclog bench peak` ran with and without these changes at the same time, seven times. Log nodes used 1.37-2.50 cores without and 1.37-2.48 with them. The
acknowledgement p99 in ms was 107/171, 137/218, 137/182, 74/83, 44/46, 92/83 and 336/295. The first three looked like a regression; with the start order
swapped it was gone, and per-second values followed the machine's load in both.

## A create that does not fit

An empty shard takes 17 KiB on a query node, 16 KiB on a flush node and 2 KiB of heap on a log node. The 32 KiB for a log group is an estimate. A create is refused if a node's
share of that exceeds half of its limit: the 106th collection under `--memory-limit 4GiB`. A quarter would have refused the 53rd, although 105 work. The query node
takes what its shards use beyond an eighth of its memory from the index budget instead. Creates are serial within a gateway; several gateways can each admit one more.
