# A gateway whose cores are saturated

## Problem

Plain gRPC callers have no insert window. When they offered ten times the capacity, or 16,000 of them retried every 200 ms, goodput fell to
almost nothing. The insert gate was not at fault: it runs in a call's goroutine, and a connection's reader creates goroutines faster than a
saturated process runs them. The log's responses and the lease renewal waited in the same scheduler queue, so the gateway logged
"no log node answers" and lost its lease. Admitted inserts then timed out, the gate saw no completion to measure, and it admitted everything.
A third of the gateway's profile was decoding and partitioning inserts that had no time left.

## Method

A whole `veclog dev` cluster on four cores of an 8-vCPU machine, and a generator of encoded 100-row inserts (64 dimensions, 2 s deadline,
16 connections) on the others. Capacity is the rate of 100 closed-loop callers just before. Each load lasts 10 s. Figures are acknowledged requests/s.

## Options

| Option | Capacity | 2x | 10x | 16,000 callers |
|---|---|---|---|---|
| No limit | 911; 931 | 1,114; 1,196 | 611; 172 | 36; 12 |
| The reader yields before each call | 865 | 864 | 102 | Not run |
| Refuse in the reader above 128 unstarted calls a core | 820 | 1,141 | 360 | 88 |
| The same above 16 a core | 944, with refusals | 1,099 | 886 | 356 |
| 128 a core, and 2 a core for 200 ms after a refusal | 1,049; 988 | 1,251; 1,393 | 764; 742 | 268; 241 |
| 128 a core, and 8 a core for 200 ms after a refusal | 1,154; 1,182 | 1,486; 1,418 | 1,209; 850 | 544; 524 |

Yielding was our first guess, and the worst: it moves the queue into the sockets, where calls expire unseen. A tight limit alone refuses
ordinary bursts. A limit on bursts by count would refuse a user's 2,000 concurrent searches, so the chosen rule bounds a burst by time instead:
the queue may be of any length for 200 ms, and is then held at 8 calls a core, and at least 64.

## Result

Three alternating runs. The second build also has unrelated changes.

| Build | Capacity | 2x | 10x | 16,000 callers | Refusal p99 at 10x |
|---|---|---|---|---|---|
| 0daf24f | 1,169; 1,071; 1,445 | 1,297; 1,270; 1,221 | 142; 18; 1 | 43; 121; 61 | 2 s |
| With the limit | 934; 1,147; 1,239 | 1,124; 1,277; 1,282 | 1,107; 793; 1,326 | 393; 136; 767 | 514 to 566 ms |

Goodput at 10x is 69 to 119% of the capacity, against a target of 70%. The refusal p99 misses its 50 ms: every process of the cluster shares the saturated cores.
The 16,000 callers offer 20 to 25 times the capacity, and receiving their bodies takes most of the cores. gRPC's smallest stream window of 64 KiB lets each
body be sent before any answer. Only holding refusals back would slow those callers, and that was not built, because it is the opposite of a quick refusal.

HTTP has no such limit. A connection there has one goroutine and one request at a time. An HTTP insert is also decoded before the insert gate refuses it.

## Tests of what remains open

Goodput depends on the machine, so two expected failures assert its causes. They run the real servers on in-memory connections and a simulated clock, which keeps the gate closed at any speed.

| Test | Expected | Actual |
|---|---|---|
| `TestCallerThatIgnoresTheRetryDelayCostsAGatewayFewBodies` | Within one retry delay, the gateway receives fewer than 20 bodies from one refused caller | All 200, over gRPC and HTTP |
| `TestOverloadedGatewayRefusesAnHTTPInsertBeforeDecodingIt` | A malformed insert is refused, as over gRPC | 400, so it was decoded |

An HTTP refusal before decoding was not built. It would lose `refused_rows`, which only a parse can count, and the body would still be received.
