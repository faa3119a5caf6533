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

## Slight overloads that took seconds

On machines, a query node that was 2% over its capacity gave searches and probes of 4 to 13 s. Three queues were in series. The gate held the wait at 400 ms. The client queued refused reads,
oldest first, for up to 8 s, so the whole excess accumulated there. Those reads then filled the generator's 1,024 slots, and all later searches waited in the generator.

| Option | Verdict |
|---|---|
| Always limit the wait to 30 ms | Not built. It refuses 200 closed-loop callers that the cluster serves well |
| **30 ms after an overflow, until 3 s pass without a refusal** | Chosen, for searches of the index. Exact ones need a long queue to share scans |
| Retry the newest read first | Not built. The excess still holds its callers for 8 s |
| Drop every waiting read after 500 ms | Not built. It fails finite bursts, and callers that wait for a gateway's memory |
| **Return refusals at once when 256 reads wait and refusals still arrive after 1 s** | Chosen. [Refined below](#bursts-and-closed-loops), because it failed bursts and closed loops |

The generator lost its cap, and a probe repeats a refused search after the retry delay.

`TestAdmittedSearchesStayFastOnUnequalNodes` has planned searches on seven nodes with capacities of 300 to 2,000/s. It found two defects of the first version:

- With a timeout of 1 s, refusals began below the queue length that ended the burst, and the median stayed at 468 ms.
- Both nodes of the saturated set counted as late, so the slower one got no call for 5 s, and goodput was 70% in about half of the runs at 2x and 10x. Its estimate then decayed if its mirror was late too ([since replaced](mirror-choice.md#an-estimate-that-describes-a-drained-queue)). Goodput was 97% or more in 45 of 45 runs, with a median near 50 ms.

`tools/overload/run indexed`, 24 dimensions, top 100, 10 s timeout, 15 s, one run each on a shared machine whose capacity varied from 416 to 878/s. The gate and the client were measured only together, but plain callers show the gate alone.
Cells have goodput; median and p99 of successes; p99 of refusals, in ms. They include the onset.

| Load | Before | After |
|---|---|---|
| Plain, 1.15x | 129%; 304, 553; 10 | 98%; 175, 453; 2 |
| Plain, 2x | 98%; 394, 718; 13 | 123%; 46, 276; 4 |
| Plain, 10x | 100%; 427, 967; 51 | 83%; 52, 295; 33 |
| Go client, 1.15x | 97%; 37, 477; no refusal | 100%; 42, 425; 895 |
| Go client, 2x | 98%; 493, 8,490; 8,003 | 108%; 45, 406; 877 |
| Go client, 10x | 108%; 806, 8,091; 8,421 | 114%; 48, 325; 934 |

The first overflow still takes 256 searches per gateway. At a capacity of 100/s, the p99 of successes was therefore 2.1 to 4.6 s in runs of 12 s. A client that never has 256 refused reads still retries each until its timeout.

## Bursts and closed loops

A separate reading found that the rules above refused loads that the cluster could carry. Each row is a deterministic test.

| Load | Before | Change | After |
|---|---|---|---|
| 2,000 reads at once and 100/s beside them, at a capacity of 500/s | 1,615 of 2,500 failed: one late refusal failed the whole queue | The client's queue overflows only if it grows by 256 after its first second. An expired wait does not shrink it | 0 |
| 100 searches once a second, after one overflow | 61 refused in each burst, without end | An overload also ends once the queue has been short for 300 ms | 0 |
| 1,200 inserts once a second, after an overload | 601 refused in each burst, without end | The same | 0 |
| 120 inserts after one timeout on an idle collection | 56 refused | The same | 0 |
| After a 30 s outage, half of the inserts still go to an unavailable shard | The other half was refused for 10 s; at 99%, without end | After a stall, the whole insert queue counts as blocked, and its timeouts free no space | Refusals end within 5 s. At 2%, 1,770 are refused in that time instead of none |

Bursts that leave no gap of 300 ms still prolong an overload.
