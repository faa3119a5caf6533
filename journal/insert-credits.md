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
- **A body that takes over 250 ms stops counting**, and no announced size counts as more than 4 MiB, so stalled senders exclude nobody.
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
