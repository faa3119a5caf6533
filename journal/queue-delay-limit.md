# One rule for overload

## Problem

The gateway's shedder had 24 constants in four detectors and a controller. Each was added for one observed failure
([admission-control.md](admission-control.md), [overload-latency.md](overload-latency.md), [separate-machine-faults.md](separate-machine-faults.md)), and its 50 ms target had
once held nine machines at two thirds of their capacity. The clients limited only resends, to a fixed 16 MiB.

## The rule

| Option | Result |
|---|---|
| Refuse while the oldest insert in flight is too old | Rejected on paper: one unavailable shard refuses the whole collection, and a failover of 1 s looks like overload |
| CoDel on the latency of completed inserts | Rejected on paper: at three times the capacity, the queue is 1.8 s long when a completion first shows 600 ms |
| Refuse when queued bytes / capacity exceed a delay | Chosen |

The delay comes from the old tests. By calculation, their failovers and slowdowns leave backlogs of 230 to 530 ms of work and must cause no refusal, while a surge must stay below
700 ms. One threshold of 600 ms separates them, so no detector has to tell them apart. Counting only the bytes admitted after the completing inserts excludes
an unavailable shard in the same way.

Two first versions failed:

- With windows of 100 ms, a surge with bursty completions was limited after 450 ms instead of 400. Both 50 and 75 ms pass.
- Without a probe, a base latency that rose gradually to 1 s caused refusals for good: 35,190 of 80,000 requests, 40 s later. We had expected the limit to fall until the
  queue was short, but inserts passed in clumps at the full rate, which kept it up. A queue that stays full is now drained after 20 times its latency limit.

## Result

The limit has 8 constants. In the simulations of `queue_limit_test.go`:

| Scenario | Shedder | Queue delay limit |
|---|---|---|
| Goodput at three times the capacity, base latency 5 ms to 2 s | Above 90% | 96 to 99% |
| Goodput of a log that commits in batches | Above 70% | 93% |
| Latency of accepted inserts under steady overload | **Below 100 ms** | **Below 620 ms** |
| The same with the capacity varying by a third, base latency 5 ms | Below 1,515 ms | 1,054 ms |
| Refusals in a failover, a partial outage or with an unavailable shard | 0 | 0 |

The shedder's column holds the bounds of its tests. The third row is the price, and the only bound that changed: it was twice the shedder's target, and is now the new target plus 20 ms.

## The clients' window

A refusal halves the bytes in flight. Growth by acknowledgements alone would stop while the window is full of inserts for an unavailable shard, and growth by time alone would
take seconds to refill an empty queue, so the window has both. A refused attempt keeps its share during its retry delay; otherwise a closed gateway would be sent the whole backlog
at the speed of the network. An insert without retries cannot wait, so a full window refuses it unsent. The refusal latency of `veclog bench overload` includes those refusals.

One run each, as a check of function only: the nodes had two CPUs of a shared, loaded machine, and 150,000 rows/s were offered for 8 s. Goodput was 78,000 rows/s without retries
and 83,000 with them, with no election and no violation.

## The standing queue

Raising a test's bound from 100 to 620 ms was a regression, so it was undone. While inserts are being refused, the allowed wait is now 80 ms or four base latencies,
as in CoDel's split between a burst and a standing queue. That makes 10 constants.

| Simulation | One threshold | Two |
|---|---|---|
| Accepted latency under steady overload | 604 ms | Below 100 ms |
| The same with varying capacity, base latency 5 ms | 1,054 ms | 175 ms |
| Goodput of a log that commits in batches | 93% | 88% |

A first attempt kept the low threshold only until the limit expired. Each probe then ended the limit, and the queue refilled to 604 ms.

## Real logs complete in bursts

The simulations passed, but [real clusters missed the targets](edge-control-loops.md#inserts-miss-the-target). A trace of the limit's state in each window showed five causes.

| Cause | Change | Its gain alone |
|---|---|---|
| One batch of completions, divided by 50 ms, raised the limit, which made the next batch larger | While refusing, the limit is the queue that inserts met, times the allowed over their actual latency | Not separated. The simulated log that commits in batches fell from 88 to 76% |
| Single rows that avoid the slowest group made the queue look empty | A window lasts until 1/32 of the bytes in flight have completed | Simulated latency 188 ms instead of 8.8 s |
| Only successes renewed the limit, so it lapsed when all inserts timed out | Refusals renew it, and a timeout that no later insert has overtaken lowers it | Simulated goodput over 90% instead of 0 |
| A client's window causes a refusal only every second or two, and the short limit ended in between | It holds for 3 s | One run each, at different dimensions: 12 timeouts at 10x instead of 3,516 |
| A stall, or a queue of 15 inserts, counted as the base latency | The first refusal drains the queue; only inserts with fewer than 8 others in flight are samples | Simulated latency after a stall under 100 ms instead of 2.6 s |

Failed attempts: bounding each window's progress to four times its bytes (the simulated queue stayed hidden); raising the base latency gradually (23 to 80% goodput at a base of 2 s);
allowing two base latencies instead of four (70% for the log that commits in batches).

The load of `tools/overload` on the cluster of `tools/network-faults`, with log links of 100 Mbit/s, 64 dimensions, a 2 s timeout, and a core each for the gateway and the generator.
Three alternating runs of 15 s at 2ea6cab, before the log's own pacing of backlogs. Goodput is in percent.

| Load | Before | After | Refusal p99 in ms, before | After |
|---|---|---|---|---|
| Plain, 2x | 77, 77, 97 | **81**, 98, 96 | 1,950, 3, 839 | 1, 2, 2 |
| Plain, 10x | 9, 29, 29 | **31**, 101, 93 | 1,969, 1,957, 1,659 | 6, 7, 8 |
| Go client, 2x | 52, 92, 66 | 102, 96, **76** | | |
| Go client, 10x | 47, 38, 23 | 99, 90, 93 | | |

**Three of twelve runs miss the target.** The one with 31% had 2,206 timeouts, and was not traced. A likely cause is that a single row overtakes the inserts that time out, so that they pass for an unavailable shard.
The client waits half of its timeout for its window by design, so its refusals take 1 s. With log and query nodes on one core, intermediate versions gave 43 to 115%, and the generator's core saturated at 10x.
Nothing limits the flood in the first 100 ms of a surge. A window in which inserts wait at the gateway instead of being refused would; it was not built.
