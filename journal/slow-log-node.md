# One slow log node

The first measurements of these changes on separate machines were lost. The figures here come from the tests, or say which run they are from.

## Problem

A request that spans shards waits for every leader. One slow machine held 18 machines to 44,000 rows/s, against 99,000 without it
([scale-out.md](scale-out.md)). It answered its probes, and its disk was not behind its followers', so neither existing rule moved its groups.

## Slow commits: release leaderships

| Option | Verdict |
|---|---|
| An absolute latency limit | Not built. Under overload every node exceeds it, and groups would circulate |
| The coordinator compares queues | Not built. It takes seconds, and needs the meta nodes |
| Each node compares its commit latency with its peers', which the probes carry | Chosen, as package `outlier` ([since replaced](#resignation-replaces-outlier)) |

- A node's newest 100 ms sample is compared with the worst of a peer's last five, so a shared stall does not count.
- A peer with under an eighth of the node's bytes is ignored, because it may be fast only while idle.
- A node releases a quarter of its groups, then half, then all. A link that is slightly too small keeps most of its share.
- The only test of a recovery is to lead again, so the return delay triples after each failure, from 10 s to 10 minutes.

Its test simulated three nodes with four groups each for an hour, at 8 or 300 ms with log-normal noise:

| Scenario | Time with a slow leader, if nothing moves | With the detector | Transfers |
|---|---|---|---|
| One node always slow | 3,600 s | 24 s | 76 |
| One node stalls for 400 ms of every second | 1,440 s | 40 s | 76 |
| One node is slow above three groups | 3,600 s | 10 s; it keeps three | 19 |
| One node recovers after 30 minutes | 1,800 s | 17 s; all groups return | 56 |
| All fast, all slow, shared stalls, or one 500 ms stall every 5 s | | Unchanged | 0 |

On nine separate machines at 40,000 rows/s, a slow node released three groups within 6 s, and the acknowledgement p50 fell from about 200 to 35 ms.
It rose to 240 ms when they returned 10 s later, until the next release. Each return is an experiment on live traffic.

## Slow delivery: read from a follower

A node could commit quickly and still deliver seconds late. The `query_lag` limit then refused writes for the whole cluster, and
the commit latency showed nothing. Any replica can serve a subscription, so the reader now moves half of that node's groups to their followers.
Unlike a leadership transfer, this also handles a link that is slow for one reader only.

The leader stays the default, because a follower learns of a commit one message later, and because only a leader's failure is announced.
For that reason a diversion ends after 300 ms without a record. A test, removed with the diversion in fcec31c, checked the transitions, not the speed.

## A follower that catches up

After a partition healed, all leaders sent their backlog at full speed, and the first group to catch up returned to a node whose link was
still full. Writes waited for seconds. A follower that is over 500 ms behind now shares the [replay pacer](replay-pacing.md), and
no leadership returns to a node until 1 s after its last catch-up append. A follower that the quorum needs is never paced, because writes wait for it.
The cost is a longer time with two current replicas.

## Timing the apply

The stored-size target compares apply latencies, but only the lag in rows was sampled, and it was almost always 0. Subtracting timestamps of two
machines would measure their clock offset, which exceeds the latency. The leader therefore stamps one response in 50 ms, and the query node
echoes the stamp after applying it. The result is too high by one network trip.

## Resignation replaces `outlier`

### Problem

`outlier` needed 8 to 19 s to empty a slow node, returned its groups while it was still slow, and did not notice a node that was 60 ms late for long. After a pause on full links it
sustained the overload: it moved groups to the only current follower, which was the fullest node. With `tools/network-faults/run slow-log-link`, 0daf24f failed 918 writes and refused 110,943 rows.

Local runs are single, at a quarter of the production rate, on six cores of a machine with a load average of 50 to 130. "Simulated" means `TestStability`, four seeds.

### How a slow leader leaves

| Option | Verdict |
|---|---|
| Raft's transfer | It waits until the successor has every entry. Behind a link at a quarter of the need, 0.5 s of backlog takes 2 s (calculated) |
| The followers ignore the leader | Not built. Two of them must agree, and one that is wrong can stop a group |
| **The leader steps to the next term and tells its followers to campaign** | Chosen. Only one small message crosses the slow link, and the new term makes the followers refuse the appends in flight. Unacknowledged writes are retried as after a failure |

The longest log wins those elections. In the first run that was the same node four times, which then led 8 of 12 groups. A leader now yields to any node that precedes it in the
placement, not only to the first. We also tried to balance the second nodes for a zone's failure, greedily and by augmenting paths. The replica sets allow no better than 3, 2, 2 and 1, so we kept neither.

### Which node is slow

Commit latency ends with the leadership, so `outlier` could test a recovery only by leading again. Other leaders still time the node as a follower. It counts with the higher of its own commit
latency and the one that most of them observe, so the same test starts and ends a resignation.

| Local fault, 18 s | Longest write, before / after | Afterwards |
|---|---|---|
| Link at a quarter of the need | over 10 s / 0.48 s | Nothing refused; findable p99 46 ms, against 28 before the fault |
| Stopped 100 ms of every 400 | 138 / 190 ms | Resigned within the first 2 s sample instead of 8 s; no return during the fault |
| 30 ms per sync | not run / 84 ms | Findable p99 33 ms |

On 15 machines the first version cut the longest write of a 200 Mbit/s link from 2.5 to 0.63 s, without refusals, and that of a late node from 547 to 252 ms.

### Busy or slow: four mistakes

In a saturated cluster one leader holds the queue of all, and looks slow. Only a trial shows whether its peers have room.

1. **A rollback alone was not enough.** At 80% link use the first version resigned during the drain of a pause and during a zone's return. It rolled back after 1 s, but no group returned for 20 s,
   because a transfer needed a follower within 100 ms and timed out after 300 ms. The local zone cut failed 58 writes, and the pauses 163. Transfers now wait in proportion to the commit latency, and
   a node does not resign during a shared overload, another node's recovery or its own replay. Both runs then had no resignation and no failed write.
2. **Comparing throughputs before and after** was too noisy over 500 ms, and the slow node had lowered the earlier value. Removed.
3. **The peers' maximum latency is not a queue.** Without the slow follower their quorums depend on the other one, whose stalls then show: 40 to 105 ms on 15 machines. That rolled back a correct
   resignation. The rollback now uses the least of five samples, as CoDel does.
4. **One node at a time let a marginal machine block a slow one.** A node that is 1.5 times slower now takes the claim over. That also bounds a chase.

The node also took its groups back every 30 s behind a link that carried the replicas of most peers, but not all. Any lagging replica now prolongs the resignation.

### Lasting moves

A link that is too slow for a node's replicas leaves their groups with two current copies, and blocks other resignations. No node can measure a capacity that it has never reached, so the
coordinator finds it by trial: it halves the weight after 30 s in which the node was resigned and all others were healthy, and undoes a step if another node is then overloaded.

With one of six local nodes at 300 Mbit/s (`lasting-slow-log-link`, an eighth of the production rate), 4 to 11 followers lagged until the first step, after 50 s. None did from 2 minutes on. The longest write
took 0.3 s, at the onset. The node lost every replica, although a quarter of its weight should have fitted (calculated): it had not caught up within the next 30 s.

Query nodes have no measured weight. Their shards cost minutes to move, and the gateways' choice of a mirror acts sooner.

## Three ways to miss a slow link

One run on separate machines took 1,584 ms at the onset of a 200 Mbit/s link. Its logs were not examined; local and simulated runs found three causes of such a delay. Figures are the longest simulated lag of four seeds.

| Cause | Change | Before | After |
|---|---|---|---|
| The link loses the notice, or a probe. With one follower unreachable, the leader had no successor | Followers campaign once a probe response shows the resignation, and a successor counts for 2 s. A pre-vote is harmless if the third replica is really down | 1.2 to 1.5 s | 0.72 to 0.80 s |
| A shared stall of 350 ms counted as an overload for 3 s, which the slow node's own latency prolonged. A local run took 2.4 s | The quiet time that ends an overload is its peak latency, up to 3 s | 1.7 to 7.6 s | 0.57 to 0.65 s, and one seed 1.7 s |
| In that seed, writes waited before the incoming link. The commit latency stayed at 40 ms, and so did the follower latency that most peers saw | Half of the peers suffice | 1.7 s | 0.68 s |

## Writes that wait before the node

`pause beside a slow follower` leaves one node 80% of the bytes that it must receive, and failed 12 of seeds 1 to 20 with lags of up to 11.4 s. The test is right: the two other nodes can carry 1.7 times the load.
A trace of every detector's samples showed that the slow node had a commit latency of 24 ms, like its peers. The writes waited in front of its link, and its replicas counted as catching up, which was never slow.

| Option | Verdict |
|---|---|
| Pace a catch-up by its recipient's latency | Rejected by calculation. Live replication alone leaves the writers 80% of what they need |
| A node that lags never leads | Not built. A returning zone's leaders are what relieves the others |
| Time the catch-up's appends | Not built. A fast catch-up also has a long queue, and harms nobody |
| The gateway's clock, less its least offset | Not built. A suspended gateway would shift the offset for good |
| **The gateway returns the log node's own clock, advanced by the time since its last response** | Chosen. The node gets each request's arrival delay from two optional fields |

A slow gateway raises that delay too, so it counts only if the peers confirm it: half of them see the node lag, or twice as slow as they are.
The first condition alone passed all 20 seeds, with at most 4.8 s. After [smaller frames](pause-recovery.md#small-windows-behind-long-link-queues), the replicas stayed in sync in two seeds while only the writers starved, which needs the second.

Two more causes appeared in other seeds:

- **A resigned node kept its groups** if a probe failed in the same tick, because only the node's decision remembered a successor for 2 s. Each group does now. The lag was 1.4 to 1.5 s.
- **The leaders waited for a resigned follower** until their memory of the overload expired. The lag reached 8 s instead of 4.1.
