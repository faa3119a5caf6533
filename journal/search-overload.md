# Search goodput under overload

## Problem

Only `--max-pending-reads` limited searches: 4,096 on each node, which is seconds of work. Searches expired in that queue, and the gateway hedged those that waited.

## Where to refuse

| Option | Verdict |
|---|---|
| Each query node refuses beyond a short queue | Rejected by calculation. At twice the capacity, nine groups all admit one search in 512 |
| A fixed limit on a gateway's searches | The capacity ranges from 60 to 30,000 searches/s |
| The gateway predicts the wait from the waits that nodes report | Chosen |

A reported wait, divided by the number of searches that were unanswered when its search started, does not depend on the length of the queue. The first
searches that queue therefore give the limit, and no control loop has to converge. Kinds of search have separate gates, so that costly ones cause no refusal of cheap ones.

## Measurements

400,000 rows of 64 dimensions on two pairs of query nodes; plain gRPC callers with a 2 s timeout and no retries; 5 or 6 s each. The machine had a load average of 70 to 150 on 32 cores, so the
capacity varied twofold between runs and the gateway was starved too. The query nodes' CPU time for each *answered* search, in ms, shows the waste. Single runs.

| Version | Search | At capacity | 2x | 5x or 10x |
|---|---|---|---|---|
| Before | Indexed top 100 | 1.28 | 2.29 | 5.25 (10x) |
| | Exact | 1.32 | 3.15 | 44 (10x) |
| Gate on reported waits | Indexed top 100 | 1.12 | 0.85 | 8.5 (10x) |
| | Exact | 1.38 | 4.71 | 133 (10x) |
| | Exact, with spare processors on query nodes | 1.15 | 1.13 | 3.15 (5x) |
| Also the two changes below | Indexed top 100 | 1.56 | | 1.47 (10x) |
| | Exact, with spare processors | 1.27 | 1.30 | 1.27 (5x) |

The first version was no better than none at 10x, for two reasons. The two fixes were measured only together.

- **Hedges.** A busy node leaves a probe unanswered for 100 ms, and all calls to it were then repeated: 9,192 hedges for 13,500 searches. A call is now hedged only after twice its predicted wait, which left 60.
- **A saturated gateway** sees no wait on query nodes. In a queue of 256 or more, the whole latency now counts.

Goodput in the last two rows was 90% of capacity at 10x for indexed searches, and 77% at 2x and 59% at 5x for exact ones; before, it was 30% at 10x, and 50% at 2x and 2% at 10x.
The remaining loss is the CPU that the starved gateway and generator spent on refusals, whose p99 was 127 ms to 1 s there. With a gateway on cores of its own, one run at 2x gave 91% and a refusal p99 of 11 ms. On the simulated clock of `TestSearchGoodputStaysFlatUnderOverload`, goodput is above 95% at both rates.

## A replica without lists

The first calls of a search require lists, and a node without them answers at once that it has none. The requirement is dropped only when every other replica of the
shard lacks them too, has failed or is unresponsive. A replica that is slow or refuses does not count: scans beside an overloaded mirror are what kept a restarted node from building its lists.
