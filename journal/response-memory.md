# Memory of read responses

Each response was limited to 64 MiB, but their sum was not. A gateway's reservation per read closed part of that. Reading
the code showed three remaining paths:

| Path | Limit |
|---|---|
| A client stops reading. gRPC queues the encoded response and ends the handler, so no reservation covers it | The response counts until gRPC frees its buffer, or until the HTTP write returns |
| Many gateways, each within its own limit, call one query node | The node reserves what the gateway allowed, from 1/16 of its memory |
| A stored empty string takes 1 byte, and about 100 once decoded | Decoding extends the reservation for each value |

How to learn that a gRPC response has left:

| Option | Assessment |
|---|---|
| The end of the handler, or of the stream's context | Both come when the response is queued |
| A stats handler | Reports the same moment, and allocates for every call |
| A buffer pool whose `Put` releases the reservation | Chosen. It needs a cleanup function too, for the buffers of a closed connection, so a refusal starts a collection at most every 5 s |

A client that keeps its connection alive and never reads can still cause the refusal of other large reads. Responses of up
to 1 MiB have their own half of the limit for that reason, and those of up to 16 KiB are not counted.

[One reservation for each request](gateway-admission.md) replaced this design.
