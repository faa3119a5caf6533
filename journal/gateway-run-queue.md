# A gateway whose cores are saturated

For inserts, [credits](insert-credits.md) supersede everything below. The other calls keep the run queue limit.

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

HTTP has no such limit. A connection there has one goroutine and one request at a time.

## HTTP inserts were decoded before their refusal

A closed insert gate now refuses an HTTP insert first, as it does over gRPC. A scan of the brackets counts its rows for `refused_rows`. A malformed insert can therefore get 429 instead of 400.
The test is `TestOverloadedGatewayRefusesAnHTTPInsertBeforeDecodingIt`. The gain was not measured.

## Callers that ignore the retry delay

**Open.** Goodput depends on the machine, so the expected failure `TestCallerThatIgnoresTheRetryDelayCostsAGatewayFewBodies` asserts a cause, on in-memory connections and a simulated clock:
within one retry delay, the gateway should receive fewer than 20 bodies from one refused caller. It receives all 200, over gRPC and HTTP.

**A failed attempt.** The gateway remembered the hash of each refused insert. If the same body came again within its retry delay, the refusal waited for that delay, so well-behaved callers were unaffected. That passed the test.
On a real cluster on four cores, gRPC callers resent each refused insert at once. Acknowledged requests/s in three alternating runs of 8 s, on a shared machine with a load average of 113 to 170:

| Build | Capacity | 2,000 callers | 8,000 callers | Refusals/s with 8,000 |
|---|---|---|---|---|
| Without the delay | 1,456; 1,554; 1,548 | 538; 1,217; 1,284 | 440; 434; 618 | 40,600; 34,699; 38,549 |
| With it | 1,186; 1,389; 1,413 | 1,293; 1,134; 870 | 814; 745; 338 | 33,670; 35,545; 22,117 |

The difference is within the noise, so the change was discarded. Over 90% of the refusals came from the run queue limit, in the connection's reader, which has no body yet and cannot delay one call.
Nor would a delay of 100 ms be enough: the 16,000 callers above obey the retry delay. Only delays of seconds for every refusal would slow them, which would turn quick refusals into timeouts for all others.
A change that only passes the test is therefore no fix. HTTP callers were not measured.
