# Polling heads without a feedback loop

## Problem

A cluster of 15 nodes with 400 idle collections of 8 shards used 1.3 of 3 CPUs. After a partition of 5 s between its three zones, it used all 3 CPUs,
and 45 s later none of 28 reads and none of 20 writes succeeded.

The [idle proofs](idle-collections.md) had a stateless fallback: a query node read a collection's heads whenever the proof was older than 250 ms, and an error revoked
the proof. Every timeout thus replaced 15 calls a second by 12,000, with up to 20 rounds of each collection in flight. A collection became idle again only after
two complete rounds, and those timed out under the load that they caused.

## Options

The first four were compared on paper.

| Option | Assessment |
|---|---|
| One round in flight for each collection | A shard without a leader then delays the collection's other shards by the round's timeout. The 12,000 calls a second remain |
| A backoff for each collection | The same coupling of shards, and a slower failover |
| One new call that reads or confirms all collections of a log node | The fewest calls, also with many busy collections. A rolling upgrade would need the old path beside it |
| A counter of term changes for each log node | It removes the confirmation's work for each group, but is a third proof on the path of a promise. Raft's ticks grow with the groups anyway |
| **State for each group, and limits for each log node, on the existing calls** | Chosen |

The fallback had three jobs, and each now has its own means:

- It isolated a failed log node's shards. A proof now covers the groups of one collection on one log node, and each log node has its own calls.
- It woke the readers that waited for freshness. The renewal of a stale proof does that.
- It made the link notice a broken route, because links observe only streams. The confirmation is now sent as a stream.

A timeout no longer revokes a proof, because it says nothing about the heads. At most 64 reads and 5 confirmations are in flight to one log node. A log node that does not
answer gets one read for each poll, and a group whose leader answers that it has no quorum backs off for up to 2 s.

## Results

These are single runs on a shared 32-core machine with a load average of 35 to 90. The nodes were pinned to 3 or 4 CPUs, at a raised priority. Each collection has 8 log groups.

| Build | Collections | CPUs in use before | Partition | After the partition |
|---|---|---|---|---|
| 362a797c | 400 | 1.3 of 3 | 5 s | No call succeeds 45 to 60 s later, at 3.0 CPUs |
| This design | 400 | 1.4 of 3 | 5 s | All 770 calls succeed in that time, at 1.4 CPUs |
| This design, beside five status calls a second | 1,000 | 1.6 of 4 | 5 s | The last call fails at 21 s |
| This design | 1,000 | 1.8 of 4 | 5 s | The last call fails at 16 s |
| With paced visits (below) | 1,000 | 1.9 of 4 | 5 s | The last call fails at 16 s |
| With paced visits | 1,000 | 1.8 of 4 | 120 s | The last call fails at 15 s |

**The target of 10 s is missed with 1,000 collections.** The time does not depend on the outage's length. All 8,000 groups elect a leader, which keeps the four CPUs busy: log nodes take 1.7 of them,
query nodes 1.2, and flush and meta nodes 0.4 each. In a log node's profile, the Raft workers have 55% and `ReadHeads` 4%.

A wrong guess: in a query node's profile, 40% went to visiting every group after each announcement of a leader, in `reconcileSubscriptions` and in the poll. Pausing those visits in proportion
to the number of groups lowered the query nodes' CPU use from about 1.35 to 1.1 CPUs, but did not shorten the recovery, so it was dropped. Idle groups have since [kept their leaders](many-elections.md).

## Cost

The first write to an idle group takes two round trips to prove: a confirmation fails, and then a read returns the heads. If a round trip takes over about 340 ms (calculated), reads without a position
wait once, until the second one ends. The fallback had never let a collection become idle on such a link. Busy groups stay fresh up to a round trip of 800 ms, and idle ones up to 700 ms.
