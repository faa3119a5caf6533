# Recovering a zone on links that are nearly full

## Problem

With the six log machines limited to 1 Gbit/s, a 7 s zone cut cost about 1 s, and the zone's *return* ended in a collapse. a00c133 refused 1.1 million rows, failed 3,306 writes
and took up to 19 s, and had not recovered at the end of the run. The scenario that is now `tools/network-faults/run zone-cut` shows the same on one machine at a fifth of the rates: 433,000 rows refused, 19 s.

## Link budget

R is 123 MB/s, or 108 with packed records. A link carries 125 MB/s, of which we measured about 117 as payload.

| Phase | Sends | Senders | Each, unpacked / packed | Spare, all senders, packed |
|---|---|---|---|---|
| Normal | 2 R to followers, 2 R to query nodes, R to flush nodes | 6 | 103 / 90 MB/s | 162 MB/s |
| Cut, before the lost flush node's shards move | R + 4/3 R + 2/3 R | 4 | 92 / 81 | 144 |
| Cut, afterwards | 10/3 R, and about 0.4 GB of replay | 4 | 103 / 90 | 108 |
| Return, as a00c133 ran it: every backlog gains on its head | 5 R, plus at least 8 MiB/s a node | 4 | 162 / 143 | **-104** |
| Return, followers only | 3 R, plus R/24 for each restored group, less 2 R/24 if its leadership returns | 4 | 81 to 90 packed | 108 to 144 |
| Return, subscribers | Their zone's own replicas serve them | 2 | 90 and the backlog | 54 |

The fourth row is the collapse. The pacer credited the growth of every backlog, so it could not send less than the full live load of six machines from four.
The followers' backlog is 0.8 GB and grows by up to R, which gives about 12 s at best.

## What we built, in order

Local runs are at 200 Mbit/s on a shared machine with a load average of 45 to 75; the others are on 15 machines. One run each.

| Step | Where | Longest write | Refused rows | What it showed |
|---|---|---|---|---|
| [Zone-local reads](subscription-sources.md); one group at a time per peer, preferred leaders first; each leadership returns at once | Local | 15 s | 377,000 | The flush replay alone filled the links, through its credit and floor |
| No credit and a floor of 1 MiB/s | Local | 7.3 s | 12,000 | `outlier` took the pacer's own delay for a slow node, and gathered 12 of 24 groups on one. In the model, a replay under an unrelated delay never finished, so we dropped this |
| Credit again, suspended at twice the target delay for at most 5 s; `outlier` waits for the pacer and spares loaded peers | Local | 10 s | 28,000 | After 5 s the pacer took the queue for the base latency and resumed. The machine was also short of CPU |
| Suspension for at most 30 s | 15 machines | 0.81 s | 17 | Subscribers took half of the spare capacity between the followers' reads: 7 of 24 followers still lagged after 35 s. The returning gateway had measured a capacity near 0. Searches waited 100 ms for stale replicas |
| Followers keep their precedence for 1 s; fixes in the gateway and the query node | 15 machines | 1.18 s | 0 | All followers current after 20 s. The failover took 1.00 s, and one leadership transfer 1.18 s |
| A deposed leader campaigns at once; failure timeout of 400 ms | 15 machines | 0.75 s | 0 | With two entries in flight instead of [eight](write-latency.md), 7 followers still lagged after 26 s |

[The measurement history](measurement-history.md#faults-at-peak) has the six final runs. **Two meet the target.** None repeats a00c133's million refusals, but the budget above assumes that every machine
carries its link's rate, and leaves out the gateways:

- On set C, commits took under 30 ms during the cut while acknowledgements took 1.3 s. Each remaining gateway and flush machine must receive and send half as much again.
- On set D, two log machines sent 35 to 90 MB/s at commit latencies around 1 s. With a zone's followers still behind, `outlier` had few successors, and groups moved back and forth.
- On set E only one generator saw over 1 s. We did not trace it.

The final build still fails the local test: 12 s, 23,000 rows refused and 74 elections, at a load average of 140 to 200. We had no idle machine, so we cannot separate a shortage of CPU
from the bursts, which last five times as long at 200 Mbit/s.

- **The late transfer** is inferred from the leader counts, not traced: the group was without a leader and then had the same one. The request to campaign can wait behind a backlog for longer than the
  transfer's 300 ms. The leader then appends again, and the successor deposes it with a log that cannot win. Everyone waited 0.5 to 1 s for that election.
- **Held responses wasted the link.** While a follower's response waited for the pacer, each heartbeat made Raft repeat a 512 KiB probe. Those heartbeat responses are now dropped.
- **A slow follower must not starve the subscribers.** Followers may overdraw the bucket by more than a subscriber's read, so only their own reads make them wait and claim precedence.

## Not built

| Option | Why |
|---|---|
| Skip what is sealed, by sending a snapshot early | A follower already gets one after the retention time. An earlier one saves at most 10 s of log, but truncates its subscribers, and rebuilding a full shard costs far more |
| Pace the outgoing appends instead of the responses | It would cut a catch-up's first burst from 4 MiB to 512 KiB: 28 ms at 1 Gbit/s. It matters at 200 Mbit/s |
| Let live flush subscriptions yield too | It would free a fifth of each link during a failover, but defers sealing under every sustained load |
| Move replicas by measured capacity | Only leaderships and subscriptions follow it. A slow machine still receives its replicas until it is drained |
