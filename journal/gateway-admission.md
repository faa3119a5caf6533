# One reservation for each request

## The problem

A gateway had a limit for each class of calls, and two that all classes shared: one for undecoded bodies and one for unsent
responses. Each admitted a lone request of any size and then refused everything else. HTTP held the body limit until the call ended,
and gRPC transfers had no deadline. With a 630 MiB gateway (39 MiB for each limit), on a shared machine at a load of 60 to 100:

| Trigger | Before | After |
|---|---|---|
| One client sends 55 MB HTTP inserts; another counts | 141 of 150 counts refused | 0 of 133 |
| One get of 10,000 rows with 1,000 short strings each | Peak 1,208 MiB, 6.6 s, 45 of 58 counts refused | 130 MiB, 0.9 s, none refused |
| Searches with `top_k` 16,384 in 10 s, 2 clients (three alternating runs) | 121, 162, 193 | 337, 344, 321 |
| The same with 32 clients | 7, 20, 12 | 517, 465, 400 |

The collapse at 32 clients was wasted work. A search could be refused at four points, three of them after query nodes had answered:
by another query node's response limit, while its attributes were decoded, and when its response was queued.

## Sharing within a class

The class is known from the method or route before the body is read, so nothing needs to be shared between classes. Within one:

| Option | Assessment, on paper |
|---|---|
| Admit a lone request of any size, as before | It excludes all others while it runs, and any other request excludes it |
| Count a request as at most half of the limit | Two stalled requests still fill the class, and two of 64 MiB double the peak |
| Queue instead of refusing | A stalled holder would turn into latency for everybody behind it |
| **Leave at least the request's size free, and admit one misfit beside the pool** | Chosen. The bound is the limit plus one request |

A wrong first version never refused a built response, to waste no work. But each query node tolerates twice the estimate, so a few
searches could overfill the pool and exclude counts. Such a read is now refused, and raises the estimate so that the next is refused before it runs.

A query node now lets a large read wait for response memory, since an unbuilt response holds none and a refusal discards the other nodes' work.

The [insert shedding](admission-control.md) is unchanged. It protects the log's throughput and not the gateway's memory.

## Responses without Structs

A `Struct` takes up to 100 times the stored size of its attributes. Responses are now converted from the stored bytes, 64 KiB at a time.
Peak memory of the gateway for one HTTP get, after the change only:

| Rows | JSON | Before the get | Peak |
|---|---|---|---|
| 2,000 with 2,500 nested objects | 55 MB | 116 MiB | 132 MiB |
| 4,000 with 16,000 control characters | 384 MB | 130 MiB | 204 MiB |
| 10,000 of 1,536 dimensions | 164 MB | 182 MiB | 260 MiB |

Not solved: each query node may return up to 64 MiB, so a get that exceeds the response limit, spread over many nodes, is received whole
(at most 330 MB) before it is rejected.

## Ending a stalled gRPC transfer

grpc-go queues a whole response and ends the handler. A server can then drop that buffer only by closing the connection, and
[the earlier design](response-memory.md) needed a forced garbage collection even to notice a closed one.

| Option | Assessment, on paper |
|---|---|
| Close the connection at the deadline | Behind a proxy, it fails other clients' calls |
| Write the status | It waits in the queue behind the response |
| **Write the message in 32 KiB chunks through the transport stream** | Chosen. The handler blocks as an HTTP handler does, and holds its reservation |

The price is one more undeclared method of grpc-go, called by reflection. A timed-out call leaves up to 96 KiB queued until its client
reads or disconnects (up to two messages for a streaming call, which is not chunked), and that is not counted.

The idle timeout is 20 s and not the calls' 10 s, because Linux wakes a blocked writer only after a third of its send buffer has drained.

## Cost on the fast paths

Gateway CPU in `veclog bench peak`, three alternating runs of 5 s, was dominated by the machine's load:

| Load | Before, cores | After, cores |
|---|---|---|
| 40,000 rows/s | 0.62, 0.85, 0.69 | 0.76, 0.95, 0.51 |
| 8,000 searches/s | 1.32 (7,612 completed a second), 2.48, 2.21 | 2.02, 2.74, 1.27 (7,037) |

Sequential calls on one core, with client and fake cluster in the process, are steadier. CPU in µs a call, four alternating runs:

| Call | Before | After | Allocations |
|---|---|---|---|
| Search, 10 hits with four attributes | 178-204 | 156-185 | 762 to 610 |
| Insert of 100 rows | 168-181 | 132-178 | 389 to 395 |
| Frame of five single-row writes | 83-108 | 77-94 | 239 to 257 |
