# Hedged reads

A killed query node resets its connections, so a read moves on at once. A paused or partitioned one is silent: the first chaos runs
delayed searches for the whole pause. The target is 300 ms.

## Options

| Option | Assessment (reasoned, not measured) |
|---|---|
| Hedge after a fixed delay | An exact scan may legitimately take seconds, so every large search would run twice, most of all under overload |
| Hedge at a latency percentile, with a budget | A pause delays every read, so a 5% budget saves only 5% of them |
| The node's etcd lease | At least 2 s, useless without meta nodes, and blind to a partition from the gateway alone |
| Constant heartbeats | Gateways times query nodes messages, even when idle |
| **Probe a node while it delays a read** | Independent of scan time, and free when idle |

A node that answers no probe for 100 ms is suspected, and hedging away from it needs no budget: each shard is still scanned once.
A node that answers probes but is far slower than the others in the same read is hedged within a 5% budget.

Two rules follow from a response being one top-k or count for many shards:

- It cannot be split. The first response to arrive wins, and every call that overlaps it is canceled and its other shards asked again.
- Suspicion only orders the replicas. If it excluded one, a slow replica beside a stale one would fail a read that could succeed.

## Measurement

`veclog bench chaos --shard-count 12 --rows-per-s 300 --duration 14s --fault-duration 2s --fault-roles query --fault-kinds KIND`, seeds
1 to 3, on a shared, loaded machine. Each run had 700 searches and 4 to 8 faults, with no failed search and no violation. This is a
light load, not `peak`.

| Fault | Slowest search, ms |
|---|---|
| kill | 22, 36, 56 |
| pause | 123, 160, 144 |
| partition | 124, 128, 144 |

Not addressed: a node that answers probes but is cut off from the log costs every read its 100 ms wait for freshness.

## An isolated gateway

Chaos runs also showed a gateway that was cut off from all nodes still answering the client's health probe, so half of the calls waited
out the partition. It now reports `NOT_SERVING` when no log node answers. It does not when only some log nodes, or only the query nodes,
are unreachable: it cannot tell that from their failure, and then every gateway would withdraw at once.
