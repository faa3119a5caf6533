# Choosing a mirror

## Problem

`TestImpairedMirrorGetsFewSearches/slow` failed in CI with 157 calls to a mirror that was 20 times slower, against a limit of 144. The choice counted only
unanswered calls. A lone client has none when it chooses, so half of its searches went to the slow node; in the test, that happened whenever its last clients ran alone.

## Options

Only the last was built; the others were rejected by calculation.

| Option | Result |
|---|---|
| Multiply by the peak latency, decaying with time | One pause of 100 ms excludes a healthy node for seconds. At one search a second the estimate has always decayed, so nothing changes |
| Multiply by the mean latency, without decay | A node that was slow once is never tried again |
| The mean latency, decaying by 1/256 with each search that skips the idle node | Chosen. It needs no clock, and the share is the same at every rate |

A failed call doubles the estimate, which replaces the timer that counted it as unanswered for a second. A redirect multiplies it by 1.125, since a fast
answer without rows would otherwise attract every search. The probes of `replicaHealth` stay: exact reads need them, and a latency cannot tell a paused node from a long scan.

## Result

Calls to the impaired mirror in the test, on its simulated clock; the range over 2,000 runs:

| Mirror | 1 client, 200 searches | 2 clients, 400 | 8 clients, 1,600 |
|---|---|---|---|
| Slow | 1 | 2 | 15 to 16 |
| Paused | 1 | 2 | 8 |
| Failing | 5 to 6 | 7 to 8 | 15 to 17 |

The limit is a tenth of the calls to the other mirror. The effect on the latency of a real cluster was not measured.

## A mirror that is late, not busy

On 15 machines, a mirror that was 60 ms late or stopped for 100 ms of every 400 still set the search p99, at 70 and 110 ms. The cost was latency times unanswered calls, as if a node answered one at a
time, so an idle node at 70 ms equaled a healthy one at 10 ms with six calls in flight. Three changes, measured only together:

- Eight calls are taken to overlap.
- A call that confirms a high estimate undoes its decay. Before, it restored an eighth.
- Three late calls in a row stop the decay for 5 s. A node that stutters otherwise passes its probe three times in four, and has its share again before the next stop.

In `TestLateOrStutteringMirrorDelaysFewSearches`, 1 to 22 of 6,000 searches are delayed with pairs, and 25 to 28 with a group of three.

In a group of three, the query's hash [chooses the split](result-pages.md) unless a node is impaired:

| Impaired means | Result |
|---|---|
| Eight times the mirror's cost, plus 20 ms | Over 1% of the searches went to a node that was 60 ms late. Two costly searches in a row would also have changed the split |
| Three calls in a row that are late beside the other calls of their search, until the next timely call | 105 of 3,000 searches delayed by a stuttering node |
| The same for 5 s; or far more unanswered calls than the mirror, which ranked worse | 85 and 165 of 6,000: the healthy node always has more calls than the idle late one |
| The same, with lateness ranking worse | Chosen |

[Plans](search-plan.md) have since made results independent of the split, and that ranking was deleted.

## A mirror that is stale, or delays every message

A node behind a thin link cannot receive its rows, yet answers quickly until the freshness bound. Exact reads never avoided it, and searches of the index found out about
a recovery by being delayed themselves.

A node now reports how far its median shard has missed the previous poll of the heads; the stalest shard would also blame it for one slow log node. The gateway adds the duration of its probes,
and keeps the peak, which falls by a twentieth of the elapsed time. One variable thus bridges the intervals of a stuttering node and forgets a single short pause. Probes continue
while the estimate lasts. All reads avoid the node, and hedge at once, if its mirror can answer within the difference.

| `tools/network-faults/run slow-query`, one run each, ms | Findable p99 | Findable maximum | Search maximum |
|---|---|---|---|
| Before | 58, over the limit of 50 | 913 | 117 |
| After | 24 | 70 | 16 |

The lag and the probes were measured only together. In `TestProbesKeepReadsAwayFromDelayedMachine`, no search is delayed from one second after the onset.

## An estimate that describes a drained queue

Once three mirror sets used a plan, `TestSearchGoodputStaysFlatUnderOverload` began to fail in three ways.

| Failure | Runs | Cause | Change |
|---|---|---|---|
| Admitted searches timed out | 5 in 48 | A first round without lists returns no plan, so the gate did not add its wait | It is added for every first round |
| The longest search after the overload took 100 ms, which was the limit | 5 in 64 | The limit included one round of 10 ms, and there are now two | The test limits the time in queues to the same 90 ms |
| Goodput was 86% | 1 in 144 | By reading: a mirror kept the estimate of the first long queue, which its partner's short standing queue never reached | An estimate decays 16 times as fast while the mirror reports waits of over 20 ms. That replaced the rule for two late mirrors |

The test then passed 160 of 160 runs, which is too few to prove the last change. `TestLateOrStutteringMirrorDelaysFewSearches`, whose nodes report no waits, reached its limit of 60 once in those runs.

## Late calls that counted as timely

That failure was a bug. In a group of three, each stop that the stuttering node has with its full share delays about 20 searches, so the limit meant three stops in 6 s.
A trace showed calls of 105 ms that reset the count of late ones. A call is judged by the earlier calls of its search, but a planning call has none, and the next call can go to the same node.
Both are now judged by the latency of the node's mirrors, as calls to a single pair already were.

| Delayed searches of 6,000 | 1 to 2 | 18 to 23 | 37 to 41 |
|---|---|---|---|
| Before, 200 runs | 36 | 144 | 20 |
| After, 300 runs | 236 | 64 | 0 |

The test is unchanged. It has a virtual clock, but the random part of the cost and the order of goroutines still vary. Seeding the former would have hidden the bug. The change was not measured on machines.

## Staying in the zone

With mirrors in two zones, half of all calls crossed zones, which is billed. A mirror in another zone now counts as twice as slow, plus 10 ms, while the searches of the gateway's own mirror wait under 5 ms for cores.

| Option | Verdict |
|---|---|
| Always call the own zone, and hedge to the other | Not built. A zone with most of the gateways would be overloaded beside an idle one |
| A constant factor, as for the same machine | Not built. The estimate of an unused mirror decays to zero, which no factor outweighs, and a large factor hides a queue |
| A factor and a constant, which both end when the own mirror queues | Chosen. Hedges, probes and retries are unchanged |

These are from `TestSearchesStayInTheirZoneUnlessItsMirrorIsImpaired`, on its simulated clock, with all gateways in one zone and calls of 4 ms. It was not measured on machines.

| Load | Calls across zones | p98, ms |
|---|---|---|
| Light | 0%; before, 58% | 7.8 |
| 75% of one zone's capacity | 0.2%; before, 48% | 8.0 |
| 150% of it | 40% | 16.5 |
| The own mirrors are 60 ms late | 98% | 7.9 |

Exact searches and other reads still ignore zones, because each node scans a stable subset of its shards.
