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

**Three of twelve runs miss the target.** The one with 31% had 2,206 timeouts, and was not traced. We guessed that a single row overtook the inserts that timed out; the next section has the causes that traces showed.
The client waits half of its timeout for its window by design, so its refusals take 1 s. With log and query nodes on one core, intermediate versions gave 43 to 115%, and the generator's core saturated at 10x.
Nothing limits the flood in the first 100 ms of a surge. A window in which inserts wait at the gateway instead of being refused would; it was not built.

## Bursts counted as the base latency

In a trace of a run with 71%, the base latency was 200 to 860 ms, although an idle insert took under 15. The first inserts of each burst met an empty queue, but shared their frames with the rest.
The allowed latency was then over 1 s, and calls timed out. A sample must now also end in an empty queue, unless it ends a probe.

| How a probe gets its sample | Simulated goodput at a base latency of 2 s |
|---|---|
| The queue stays short for 20 ms | 77% |
| The same, and the limit then doubles in each round trip | 82% |
| **Inserts are admitted at the last throughput until one succeeds** | 92% |

With a true base latency, the log that commits in batches fell to 48%. The allowed wait is now 70 ms plus four base latencies, instead of the larger of 80 ms and those, which gives 71%.

### False resignations

`TestStability` now offers 2 and 10 times the capacity as plain calls. With the short queue, goodput at 2x was 81 to 96% in eight seeds, and 89 to 98% with resignations disabled. The gateway kept every latency below
the log's threshold for an overload, so the fullest node looked slow, and its successors never looked bad enough for a rollback. One resignation lasted 30 s.

A node that keeps up as a follower now rolls back once a peer's queue exceeds 70 ms. After a rollback or a stall of 1 s, the overload counts until all queues are below 35 ms. Those were not measured alone.
A flag by which gateways report their refusals was not built: a slow node causes refusals too, and would then never resign. **An overload therefore still has a trial resignation now and then.** The run with 80% below had three.

### Result

The same cluster as above, for 30 s, on four cores that also ran builds and simulations. The capacity is that of 200 closed-loop callers, and varied from 236 to 275 inserts/s.
The third run shared those cores with a second loaded cluster, which is the likely cause of its late refusals.

| Load | Goodput, % | Refusal p99, ms | p99 5 s later, ms |
|---|---|---|---|
| Plain, 2x | 104, 100, 99 | 11, 13, **143** | 12, 15, 51 |
| Plain, 10x | 80, 98, 101 | 33, 12, **359** | 13, 12, 27 |
| Go client, 2x | 95, 99, 111 | | 19, 11, 60 |
| Go client, 10x | 99, 99, 112 | | 5, 42, 27 |

## Thin query links

With query links of 25 or 40 Mbit/s, the log refuses for query lag. Without the shard backoff, goodput at 10x was 0 instead of 115%. With it, closed-loop callers still completed nothing for 10 s after the preload:
each backoff ended with a burst that one shard refused and all others wrote. One insert now tests a refused shard first. That capacity was then 67 to 211 inserts/s in three runs; without the test it was 0 in five of six.

**This bottleneck misses the targets.** Goodput was 68 to 115% at 2x and 56 to 106% at 10x, and a partly refused insert takes up to 1 s. A shard that lags by 1 s leaves the proposal window, which releases its group's queue at once.
Keeping it for 3 s was worse: 41 to 44% from plain callers at 10x. These runs shared four cores with up to four others.

## A gateway's return

A gateway refused 11 rows after a zone cut, and 29 after a pause. Neither run was traced, but `TestReturningGatewayRefusesNothing` refused in 199 of 200 seeds. The inserts that had waited out the fault failed on the
return, and a late failure that nothing has overtaken starts an overload. Inserts that precede a second without any arrival or success are now ignored, and no seed refuses.

A failover of 0.8 s also refused in one of 20 seeds of `slow link with lost packets`, because it lowered the average that stands for the usual load. The first second of a queue can now only raise it.

## Refusals after a pause of all nodes

A pause of 3 s leaves three times the queue that the limit admits, so the rest is refused and retried. `tools/network-faults/run pauses --scale 0.1`, one run each:

| Queue limit | Refused rows | Backlog of each pause | Highest acknowledgement p99 | Lagging followers, of 24 |
|---|---|---|---|---|
| With | 55,329 | About 19, 17 and 21 s | 4.7 to 5.7 s | 4, once 8 |
| Without | 11,983, for the log's own limits | About 13, 15 and 17 s | 6.1 to 6.9 s | 12 |

Neither failed a write. After one of its pauses the first exceeded twice the normal p99, and the second after two. The recovery therefore does not need the refusals. They stay because a gateway cannot tell the backlog
from the start of a lasting overload. The shorter backlog without them leaves half of the followers behind.
