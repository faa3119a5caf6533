# Refusing costly searches without failing cheap ones

## Problem

In [`marketplace` on 362a797c](marketplace-time.md), 78-92% of the unfiltered searches failed, although the overload came from a few searches for rare keywords. Those runs did not record their errors.
The code had four ways in which a costly search harmed the cheap ones:

1. The [gate](search-overload.md) predicts the wait of a typical search, so it admits a costly minority. Those searches waited until their deadlines, and counted against the node's one limit on pending reads.
2. Every level of the [scheduler](search-preemption.md) after the first had a quarter of its weight. The costly searches occupied four such levels, and again as scans.
3. One call of 100 ms raised its node's latency estimate from 2 to 14 ms. In a simulation, the mirror then got all of the next 400 searches.
4. The gate took every exact answer for a shared scan, whose wait it ignores. With the term index, a search that scores only its filter's matches is exact too. In a simulation at twice the capacity, those waited 401 ms.

## Options

Only the last was built. The others were rejected by calculation.

| Option | Verdict |
|---|---|
| The gateway predicts the cost from the filter | Most expressions are distinct, and the cost also depends on the vector and the data |
| Lower the effort under load | Load must not lower recall |
| Refuse every search after its first time slice once 64 are long | Searches of 10 ms would be refused because of those of 10 s |
| A fixed number of costly searches for each node | 64 searches of 9 s all miss their deadlines, and a small limit refuses bursts on an idle node |
| Every node refuses | If each of 86 nodes admits half, no search succeeds |
| **The node of the first round refuses a costly search while another has waited 250 ms longer** | Chosen. A burst waits equally long, so it passes |

A search is costly after 32 ms on a core, or if it needs a full pass. Its weight is then an eighth of a cheap one's. The gateway tries the mirror, and then returns `RESOURCE_EXHAUSTED` with a retry delay of 1 s.
A costly call now raises the latency estimate by at most an eighth.

A refusal discards up to 32 ms on each mirror. A node therefore refuses only while two thirds of its recent searches are cheap. If most are costly, the typical search waits, and the gate refuses the excess at no cost.
The searches of a batch are never refused, because the client would repeat all of them.

**What it did not replace.** The first plan deleted the abort and repetition of a search beyond 64 long ones. That is still needed for batches, second rounds and a costly majority: without it, they hold every thread of their class.

**A wrong guess.** Full passes were to be refused by the scheduler too. They wait for their collection's turn before they ask for a core, so it never saw them, and their median was 13-16 s. Their queue now applies the same rule.

## The onset of an overload, and findability

At twice the capacity, the gate let the wait grow to 400 ms before it shortened the queue. In a simulation of one minute, 0.83% of the admitted searches waited over 150 ms, which leaves no room for any other delay.
A predicted wait of 250 ms now ends the burst, unless the searches share scans. A stall is still tolerated for 400 ms.

A probe is a search, so half of its attempts are refused, and 1% of the probes need eight. With the retry delay of 100 ms that is 700 ms (calculated). The delay is now 40 ms while the queue is short.

## Measurements

Two query nodes shared one core, and the gateway and the generator had one each. The collection had 200,000 `marketplace` rows. The callers were open-loop and did not retry. The machine's load average was 40 to 50 on 32 cores,
so the capacity, measured by 32 callers before and after, drifted. Each row is one run, and no write was refused. Latencies are in ms, and include the onset.

| Load | Capacity | Offered | Answered | p50, p99 | Findable p99 |
|---|---|---|---|---|---|
| Unfiltered, 60 s; before the changes for the onset and for exact matches | 2,153 and 1,164/s | 3,200/s | 1,540/s | 39, 230 | 484 |
| Half with ranges, 20 s; before them too | 503 and 469/s | 1,006/s | 691/s | 51, 899 | 412 |
| Half with ranges, 60 s; after them, with a later planner | 1,296 and 889/s | 2,592/s | 1,179/s | 47, **174** | 295 |

The p99 target of 150 ms was therefore **missed** here. On a simulated clock, the p99 is about 100 ms on unequal nodes.

Later runs of `tools/overload/run BINARY indexed -transports grpc -keys 300000 -duration 60s -callers 32 -loads 2x,2x,2x` missed it too, on four cores that other programs shared. No search failed, and no write was refused.

| Dimension | Capacity | Goodput, % | Median, ms | p99 of successes | p99 of refusals |
|---|---|---|---|---|---|
| 16 | 2,005-2,968/s | 119, 99, 112 | 42, 65, 38 | **185**, **257**, **209** | 166, 232, 221 |
| 128 | 161-273/s | 99, **88**, 104 | 80, 75, 72 | **708**, **703**, **720** | 8, 10, 8 |

In the first row the refusals are as slow, which points to stalls of the gateway's or the generator's core. The second row is probably the gate's own limit: the first overflow takes up to 256 searches, which at that capacity are 2% of a minute's.

The next runs added searches with an interpreted filter that needs a full pass. None of the 300 other searches a second, of which 30% had a range, was refused or failed.

| Costly searches a second | p50, p99 and maximum of the others | The costly ones |
|---|---|---|
| 2 | 6, 30, 95 | 25 were refused in 15 s. The others took at most 4.7 s |
| 10 | 6, 171, 3,521 | 94 were refused in 10 s. The others ended only after the load, in up to 18 s |

In the second row, the discarded work is about 0.6 of the one core (calculated), and it outranks the admitted costly searches. That rate corresponds to 300 a second on 30 cores.

With one of two query nodes paused for 3 s or killed, at 700 searches/s on four shared cores, nothing was refused or failed. The slowest search took 66 and 61 ms.
