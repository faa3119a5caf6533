# Admitting an insert before its body is read

## Problem

The [queue limit](queue-delay-limit.md) counted an insert only after its body had arrived, and gRPC's stream window of 1 MiB let every body arrive. Callers that resent refused inserts at once
therefore kept a gateway busy with bodies that it discarded, and admitted inserts timed out. [Delaying the refusals alone](gateway-run-queue.md#callers-that-ignore-the-retry-delay) had not helped.
A prototype with a fixed pool of 10 MB showed that such callers need three changes together: credits before the body, a small window, and a long wait before a refusal.

## Design

- **A unary insert waits for a credit of its collection.** The gateway reads only the first 128 bytes of a gRPC message, for the collection's name; HTTP has it in the path. An insert with a credit is never refused for the queue's length.
- **The queue limit supplies the capacity.** In an overload, credits cover the average throughput times the standing latency, and at least 200 ms. Before that, they cover 8 MiB plus 300 ms of the usual load, which also [limits the start of a surge](bugs/surge-onset.md).
- **A burst is served oldest first, and an overload newest first.** A burst waits for up to 600 ms before it counts as an overload.
- **Refusals have a rate limit** of 1,000 a second for each collection. Below it, a refusal takes 30 to 40 ms. Above it, the wait grows to 1 s or half of the call's timeout, which slows closed-loop callers. Refusals after the body, as for a hot shard, count by their size.
- **A body that takes over 150 ms stops counting**, and no announced size counts as more than 4 MiB, so a few stalled senders exclude nobody. The measurements below used 250 ms, [which was too long](bugs/slow-senders-fill-credits.md).
- **Streamed and conditional writes do not wait.** Waiting inserts keep the queue full, so these writes may pass it with as many bytes as the waiting ones are granted.

This removed the run queue limit for inserts, both checks before decoding with their two row counters, and the pool of refused bodies.
We kept the queue limit instead of deriving a new controller: any controller needs its base latency and its treatment of unavailable shards, and streamed writes need a refusal.

### What the libraries do

Read in the sources of grpc-go 1.85 and Go 1.26:

| Fact | Consequence |
|---|---|
| grpc-go ignores a stream window below 64 KiB, and has one setting for all streams of a server | Every refused insert costs up to 64 KiB, and other calls get the small window too |
| It renews the connection's window on receipt, not on reading | Waiting inserts delay no other call of their connection |
| A read extends the stream's window by its own size, and smaller reads renew it after 16 KiB | The prefix grants nothing. A large message costs a round trip for each read, so the size of the reads now follows the sender's rate |
| net/http sends `100 Continue` at the first read | A caller that expects it sends no refused body |
| With over 256 KiB unread, it closes the connection 0.5 s after the response | The gateway discards 32 MB/s of refused bodies to keep their connections, and closes the others |

## Variants of the limit

100-row inserts of 768 dimensions with a timeout of 2 s, from plain gRPC callers. One run each, of 6 to 12 s, on a shared machine. Cells are the goodput and the timeouts.

| Credits in an overload | Cores | 2,000 callers | 10x |
|---|---|---|---|
| The queue limit's own rate, from the last 50 ms | Two, shared by all nodes | 86%, 0; 49%, 0 | 61%, 0; 96%, 0 |
| The average rate, and the mean time that a body takes | The same | 47%, 157; 89%, 147 | 84%, 80 |
| That, and no credit after a wait of 300 ms | The same | 83%, 0 | 51%, 155; 69%, 59 |
| That, with the shortest time that a body takes | One for the gateway, one for the rest | 89%, 0 | 78%, 0 |

The recent rate swung between 4 and 176 MB/s, so credits came in bursts and the log idled between them. The mean time of a body was a wrong guess: a starved gateway receives slowly, and granting more credits for that starved it further.
The last row had only 16 inserts in flight at 10x, so the final version covers at least 200 ms.

## Result

`tools/overload/run BINARY insert -transports grpc,http -loads 3x,10x,2000 -dimension 768 -keys 20000 -shard-count 6 -seal-interval 3s -callers 32 -duration 8s -capacity-duration 4s` on three cores:
one for the gateway, one for all other nodes and one for the generator. Three alternating runs against the parent commit. The machine had a load average of 30 to 50, and the capacity varied between 85 and 219 inserts/s, so one figure can be off by a third.

| Load | Goodput before, % | After | Timeouts before | After | Refusal p99 before, ms | After |
|---|---|---|---|---|---|---|
| gRPC, 3x | 97, 102, 85 | 107, **82**, 123 | 0 | 0 | 6-9 | 54-261 |
| gRPC, 10x | 88, 104, 88 | 97, 105, 106 | 0 | 0 | 10-23 | 51-1,012 |
| gRPC, 2,000 callers | 93, 72, 79 | 99, 100, 95 | 0 | 0 | 347-481 | 1,131-1,154 |
| HTTP, 3x | 99, 114, 98 | 109, 117, 107 | 0 | 0 | 236-350 | 178-250 |
| HTTP, 10x | 45, 18, 69 | 85, **74**, 86 | 0-35 | 0 | 647-1,837 | 278-1,099 |
| HTTP, 2,000 callers | 11, 10, 11 | 75, **65**, 87 | 259-1,790 | 0 | 1,721-1,872 | 1,429-1,455 |

The targets are 85% at 3x and 10x, and 75% with 2,000 callers. An earlier run of 2,000 HTTP callers gave **41%**, with one timeout. Accepted gRPC inserts took a median of 0.24-0.48 s instead of 0.41-1.03 s.
Of 160 single rows that the Go client wrote beside each load, none failed, against up to 129 before.

The gRPC capacity averaged 138 inserts/s after the change and 168 before it, so at 3x and 10x the absolute goodput was about 17% lower. Three more alternating runs gave 92-228 after and 157-218 before, and three pauses each 139-170 and 133-211.
Four further pairs averaged 172 after and 163 before, with a goodput at 3x of 121, 93, 93 and **82**% after, and 89, 101, 123 and 107% before. The difference is therefore probably noise, but only a quiet machine can exclude a small loss.

| With all nodes on two shared cores, gRPC | Before | After |
|---|---|---|
| 2,000 callers | 47%, 142 timeouts | 84% and **63%**, none |
| 10x | 85%, none | **75%** and **65%**, with 110 timeouts in the second |

That 10x is worse than before. The gateway gets less than its need of the shared cores, so granted bodies wait in TCP behind the first 64 KiB of refused ones. The run queue limit refused more cheaply there, but its quick refusals are what lets closed-loop callers saturate a gateway.

**The floor is the cost of a refusal**: by profile, about 0.1 ms over gRPC, and 0.27 ms over HTTP with a new connection. 2,000 callers and a wait of 1 s therefore take 0.2 and 0.5 cores. Only a longer wait lowers that, and an HTTP caller's timeout is unknown.

A later build ran for 10 s per load on four cores of a fresh machine, beside six other clusters, with one core for the gateway. The capacity drifted between 76 and 165 inserts/s over HTTP, and 168 and 278 over gRPC.

| Load | Goodput over gRPC, % | Timeouts | Over HTTP, % | Timeouts |
|---|---|---|---|---|
| 2,000 callers, three runs | 82, 94, 89 | 0 | **32**, **62**, **73** | 2,647, 30, 14 |
| 3x | 104 | 0 | 95 | 0 |
| 10x | 109 | 0 | **65** | 1 |

The HTTP targets are therefore **missed** on one gateway core. With 28% of a core for the gateway and for the generator, less than the refusals need, goodput was 4 to 29% and thousands of calls timed out.
No change was made. A limit on the rate of accepted connections would cost no CPU time, but it turns refusals into timeouts, also for searches.

### Costs

`veclog bench peak-768 --rows-per-s 8000` for 8 s, three alternating runs: the gateway used 2.44, 2.60 and 2.21 CPU seconds before, and 2.55, 2.58 and 2.65 after. The median acknowledgement took 23, 17 and 54 ms before, and 31, 23 and 16 ms after.
The noise exceeds any difference, and 40,000 rows/s did not fit on these cores.

Median latency of the Go client in ms at 768 dimensions, through a proxy that only delays. One run each.

| Request | No delay, before | After | Round trip of 50 ms, before | After |
|---|---|---|---|---|
| 100 rows | 6 | 5 | 56 | **108** |
| 1,000 rows | 39 | 45 | 181 | 187 |
| 5,000 rows | 176 | 187 | 893 | 366 |
| 200 single rows a second, streamed | 2 | 2 | 52 | 53 |
| 3,000 a second | 4 | 4 | 54 | **197** |

The last row is the price of one window setting for all streams. A second gRPC server with the large window, for connections of our own clients, would remove it; it was not built.

### Pauses and storage stalls

On the same three cores, after a pause of all nodes for 3 s at 70% of the capacity (`-transports client -loads pause`), the goodput until the backlog was gone was **93**, 103 and 101%, against a target of 95%. Before, it was 91, 101 and 115%. No call failed.
In `veclog bench stall --rows-per-s 3000`, a storage stall of 60 s refused nothing, and 450 probes were findable within 117 ms, also during the replay (one run).
