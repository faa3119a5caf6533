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
| Each node compares its commit latency with its peers', which the probes carry | Chosen: `internal/lognode/outlier` |

- A node's newest 100 ms sample is compared with the worst of a peer's last five, so a shared stall does not count.
- A peer with under an eighth of the node's bytes is ignored, because it may be fast only while idle.
- A node releases a quarter of its groups, then half, then all. A link that is slightly too small keeps most of its share.
- The only test of a recovery is to lead again, so the return delay triples after each failure, from 10 s to 10 minutes.

`go test -v ./internal/lognode/outlier` simulates three nodes with four groups each for an hour, at 8 or 300 ms with log-normal noise:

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
For that reason a diversion ends after 300 ms without a record. `internal/logclient/diversion_test.go` checks the transitions, not the speed.

## A follower that catches up

After a partition healed, all leaders sent their backlog at full speed, and the first group to catch up returned to a node whose link was
still full. Writes waited for seconds. A follower that is over 500 ms behind now shares the [replay pacer](replay-pacing.md), and
no leadership returns to a node until 1 s after its last catch-up append. A follower that the quorum needs is never paced, because writes wait for it.
The cost is a longer time with two current replicas.

## Timing the apply

The stored-size target compares apply latencies, but only the lag in rows was sampled, and it was almost always 0. Subtracting timestamps of two
machines would measure their clock offset, which exceeds the latency. The leader therefore stamps one response in 50 ms, and the query node
echoes the stamp after applying it. The result is too high by one network trip.
