# Ablations of the gateway's and the clients' control loops

## Method

`tools/overload/run` on four cores of a shared machine: 400,000 rows of 256 dimensions, a 2 s timeout, and overloads of 8 s, not the target's 30. Each cell is one run:
goodput at 2 and 10 times the capacity, in percent of the mean closed-loop capacity before and after. Those two differed by up to a factor of two, so only large differences count.

| Load | Removed | Plain gRPC | Go client | Verdict |
|---|---|---|---|---|
| Exact searches | Nothing | 97, 80; 102, 105 | 80, 72 | |
| | Search gate | 41, 23 | 52, 13 | Kept |
| | Limit on retried reads | | 78, 58 | Kept: 26,037 timeouts at 10x instead of 18, and a write p99 of 1,727 ms instead of 31 |
| Inserts | Nothing | 91, 76; 52, 53; 86, 70 | 54, 48; 61, 46 | |
| | Queue limit | 31, 55 | 49, 53 | Kept |
| | Shard backoff | 73, 47 | 35, 26 | Kept; only the client's figures are outside the noise |
| | Insert window | | 48, 0 | Kept |

Indexed searches (64 dimensions, top 100) gave 85 and 97 from plain callers, and 94 and 110 from the client. The p99 of a plain search's refusal was 2 to 24 ms,
and that of writes beside the searches 6 to 35 ms. With 11,600 searches/s offered to the gateway's one core, they were 203 and 374 ms.

The limit on retried reads is a semaphore that first attempts bypass. A window for all reads was rejected by calculation: its backlog would outlast an overload by a whole timeout.
A retry budget would fail most of a burst that the cluster can answer within seconds.

## Inserts miss the target

In the runs above the bottleneck was the query nodes' lag, which stops and restarts all inserts, and at 10x also the gateway's core. The refusal p99 was 340 to 680 ms. Two other bottlenecks did no better:

| Bottleneck | Plain gRPC | Go client | Refusal p99, plain |
|---|---|---|---|
| Log and query nodes on one core; 32 dimensions, 256 shards | 38, 76 | 80, 35 | 1.6 to 2 s |
| Log links of 100 Mbit/s in the cluster of `tools/network-faults`; 64 dimensions, 10 s | 78, 23 | 42 at 10x | 1.6 to 2 s |

In the last row, the capacity was still 43 inserts/s instead of 271 from 6 to 11 s after the plain callers' 10x.

## Two optimizations of the write stream

`veclog bench peak --duration 8s` on a fresh 32-vCPU VM, three alternating runs. CPU is in seconds.

| Variant | Gateway | All nodes | Generator | Acknowledgement p50, ms |
|---|---|---|---|---|
| Unchanged | 6.5, 6.6, 6.1 | 48.8, 47.2, 44.2 | 11.1, 10.5, 10.1 | 5.3, 5.3, 5.1 |
| A goroutine for each write instead of callbacks | 8.7, 8.3, 8.5 | 48.6, 47.4, 47.3 | 11.3, 10.7, 10.3 | 5.6, 5.4, 5.4 |
| No coalescing in the client | 8.1, 8.0, 7.6 | 48.7, 47.4, 46.9 | 13.2, 12.8, 12.7 | 4.5, 4.4, 4.4 |

Both stay: they save 23% and 18% of a gateway's CPU, although the cluster's total cannot resolve either. Coalescing costs 0.9 ms.

The gateway is 14% of the cluster's CPU, so it cannot supply the missing part of the [25% target](peak-cpu.md). Its profile on 15 machines is flat:
system calls 14%, allocation 13%, the scheduler 8%, decoding 7%, and preparing writes 3.5%. Nothing was changed.

## One prober

Three of the seven probers race candidates and take the first answer, which is now `parallel.FindFirst`. Their schedules stay separate:
each has its own trigger, such as a late call, silence, a lease or a failed upload, and the log's peer probes also carry term queries.
