# Removed log nodes kept a retired gateway reading

**Found by** an independent model-run test of the limit that [the lease's entry](retired-gateway-stale-read.md) had left untested. Two log nodes and a gateway were cut off and drained, and kept running.
After a restore had replaced a collection, the gateway's strong read missed an acknowledged row.

**Cause.** Any two log nodes of the gateway's cached placement could renew its lease. A removed node never learns of a retirement.

**Fix.** One log node suffices, but it must first confirm the head of a group that it leads. A removed node cannot, and the coordinator waits until every node with replicas knows of the retirement.

| Rejected, on paper | Reason |
|---|---|
| Any refusal ends the lease | The gateway may reach only the removed nodes |
| A majority of each cached group | Both removed nodes can be in one cached group |
| Query nodes check the process ID | A query node without meta nodes knows of no retirement either |

**Tests.** `TestRemovedLogNodesDoNotRenewTheLeaseOfARetiredGateway` failed before the fix.

**Cost.** Each renewal, every 1.5 s, reads one head from each log node.
