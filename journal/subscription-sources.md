# Which replica serves a subscription

## Problem

A leader sent each row five times: to two followers, two query replicas and a flush node. In three zones, two thirds of the consumers' copies crossed a zone.
When a zone failed, every subscription of a lost leader moved too, and the new leaders took over five sends per row instead of one.

## Who knows that a follower is current

| Option | Verdict |
|---|---|
| The consumer times its stream (the earlier "diversion": 300 ms without a record, or an `is_catching_up` flag) | Removed. An idle group looks like a dead follower, so a group could not stay on one |
| The follower reports its own lag | Not built. Behind a slow link it receives every message late and in order, and sees no lag |
| The consumer compares its position with the confirmed heads | Not built. Flush nodes poll no heads |
| **The leader announces its in-sync followers**, as Kafka's does | Chosen. One comparison of Raft's match index covers a dead node, a broken or slow link and a slow disk. An older leader announces none, so a mixed cluster needs no feature version |

Two zones of three always include a replica of the commit's quorum, so one query replica of each shard is fed without waiting for the slower follower.

- **Commit notices.** A leader held them for 20 to 40 ms. A follower now marks its append responses while it has subscribers, and then gets the notice at once,
  unless a later entry is in flight. Clusters without zones send no additional message.
- **Truncation.** A follower that has received a snapshot holds less than its leader. Its `TRUNCATED` used to make the query node rebuild the shard. Now only the leader's does.
- **Spreading.** With zones, each replica serves its zone, so a leader sends 3 copies on average and a follower 1. Without zones, balanced leaders already spread the sends,
  and followers would only add commit notices ([log-message-costs.md](log-message-costs.md)).

## Measurements

15 machines, `peak-768` for 18 s, alternating with a switch that ignored the zone. Bytes are TCP's `bytes_acked` between zones, per byte of float32 vector, with packed records.

| Source | Bytes across zones | Findable p99 of the two generators | Log CPU |
|---|---|---|---|
| Own zone | 2.43, 2.43 | 145, 155 ms; 53, 50 ms | 150, 146 s |
| Leader | 4.04, 4.04 | 48, 40 ms; 44, 72 ms | 146, 150 s |

The floor for this design is 2.67 unpacked: two thirds of a copy to the leader, and two to the followers. Latency is not resolved. Each row has a run with a network stall, and in the
first one a stall made searches wait 100 ms for a replica. A record now crosses two links on its way to two thirds of the replicas, so it meets somewhat more stalls.

A rolling upgrade from a00c133 on one machine, with three zones and 3,000 rows/s, refused and failed nothing, and its longest write took 123 ms. Each
upgraded leader moved its groups' consumers into their zones.

## The detectors

| Detector | Now |
|---|---|
| `streamHealth`: congestion, silence, catching up, exclusion | Only congestion is left. The in-sync set and `link` replace the rest |
| A node's "catching up" flag, which delayed the return of leaderships | Only sent to older clients |
| `probeStream` | Kept. It is the only one that starts elections, and it feeds the in-sync set |
| `link` | Kept, and now also excludes a follower. Only the consumer sees its own link |
| `detectSlowDisk` and `outlier` | Not merged. The first needs no busy peer and moves all groups in 0.4 s; through `outlier`, a hung disk would hold writes for 1 to 2.4 s |
| The gateway's `replicaHealth` and `monitorIsolation` | Not examined here |

## Open problems

- **The findable tail.** Against a00c133, the acknowledgement p99 improved in four of four pairs, and the findable p99 was worse in three: 61, 107, 76 and 481 ms against 62, 90, 62 and 226.
  We did not separate the zone rule from the other changes. A follower may lag by 400 ms and still be in sync; a tighter bound is the next experiment.
- **Congestion can be the consumer's.** On slow machines with three log nodes, up to 550 of 768 subscriptions had left their zone, and the log nodes' sends differed by a third or more.
  A blocked send does not show which end is slow, and the override lasts a minute. The earlier diversion used the same signal.

## A late follower

A quorum hides a stalled follower from writers, but the query nodes of its zone waited for it. Holding one link for 250 ms of every 600 gave a findable p99 of 147 ms locally, against 28 before the fault.

| Option | Verdict |
|---|---|
| Query nodes always read from the leader | Not kept. It needs about 3.6 bytes across zones per row byte (calculated), over the budget of 3.5, and drained a pause's backlog more slowly |
| The leader also pushes what a follower has not acknowledged | Not built. It needs a standby subscription per shard, and a guess at what the follower has delivered. It would save one round trip per stall |
| **The leader announces a follower that lacks an entry 15 ms after its commit** | Chosen. It reuses the in-sync announcement, and its timing also [detects a slow node](slow-log-node.md#which-node-is-slow) |

We had expected a switch to come too late and to waste the bytes in flight. A timer instead of the 100 ms tick solves the first. For the second, a consumer keeps accepting its previous source's records,
which positions deduplicate. The local findable maximum fell from 229 to 65 ms, and the simulated one from 272 to 48 ms. Flush nodes ignore the announcement.

On 15 machines, one of them noisy, about a fifth of the query subscriptions came from another zone at any time. That is 2.8 bytes per row byte (calculated).

**The diversion of congested streams is gone.** It could not tell a slow consumer from a slow log node. A node whose link starves its subscribers now resigns, which moves them all.
