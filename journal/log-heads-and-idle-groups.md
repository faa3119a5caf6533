# Confirmed heads and idle Raft groups

## Problem

An idle 256-shard cluster may use 0.3 core in all, while two query nodes ask for every shard's confirmed head ten
times a second. Failover must still take under a second.

## Heads

| Option | Work per second (calculated) |
|---|---|
| `RawNode.ReadIndex` per group and request | 5,120 rounds of 4 Raft messages: 20,480 messages, and each head waits in a worker's queue three times |
| A leader lease | None, but correctness would depend on clock rates and on pauses |
| **ReadIndex outside Raft, coalesced per peer** | 60 requests x 2 peers: 120 round trips of about 85 terms each |

The protocol is Raft's: read the commit point, then hear from a majority that it is still in the leader's term. Each
replica publishes its term in an atomic before it sends any message of that term, and a leader publishes its committed
positions likewise, so neither side involves a worker or the disk. It also avoids the single-voter stale read of
raft 3.7.0, because only a leader that has applied an entry of its own term publishes heads.

A wrong first idea was to answer with the leader's *applied* position, since a write is acknowledged only after the
leader applies it. With asynchronous storage, two followers can commit an entry and deliver it to subscribers while the
leader's own fsync is still running. A token taken from such a row would then be "past the head", which is an invalid
argument. Heads advance at commit instead; `TestHeadCoversEntriesThatOnlyFollowersHaveApplied` covers it.

## Idle groups

| Option | Assessment |
|---|---|
| Heartbeats per group, fast enough for failover (50 ms) | 20,480 messages/s (calculated), growing with the shard count |
| Explicit quiescence with wake-up messages | No idle messages, but each lost wake-up is a liveness bug |
| **Failure detection per node, and slow Raft ticks** | 2,048 messages/s, batched into a few frames |

An undisturbed group ticks every 500 ms, which leaves Raft's 5 to 10 s election timeout as a backstop that needs no
extra protocol. A leader ticks every 100 ms only while a follower is stuck or its quorum is unavailable.

## Result

Over 20 s on a shared, loaded machine (load average 43 on 32 cores), the three idle log nodes used 0.23 core and the whole
cluster 0.55, which misses the target. The workers took 5% of a log node's profile and `ReadHeads` 8%. Most of the rest is the
scheduler and gRPC waking up for about 100 small messages a second, so further gains need fewer round trips, not cheaper
ones: for example, asking only as many peers as the majority needs.
