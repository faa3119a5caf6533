# A retired gateway read a replaced collection

**Found by** an independent test of [retirement](../gateway-retirement.md) (model-run). A gateway was cut off from the meta nodes and retired. Two log nodes and a query node were then cut off too.
A restore, or a recovery, replaced their collection, and another gateway acknowledged an insert. Over a second later, the retired gateway answered a get without that row, which breaks P2.

**Cause.** Only appends state the process ID. A restore and a recovery move the name to a new collection while the old logs still confirm heads, and rely on every registered gateway having seen their fence.

**Fix.** A gateway resolves a name from its cached catalog only under a lease of 6 s. It renews that every 1.5 s, with two log nodes that admit its ID (one for groups of one replica), or else with the meta nodes.
Without the lease, each call reads the catalog from the meta nodes. The coordinator deletes a retired record only once the lease has expired.

| Rejected, on paper | Reason |
|---|---|
| Reads of heads state the ID | A bounded read asks only query nodes, which need not know of the retirement |
| A restore refuses a collection that is older than the last retirement | It needs an operator again, and a recovery cannot refuse |
| All reads need the alias lease | Any alias change or retirement would stop every gateway that lacks only the meta nodes, and a saturated gateway can miss a renewal for 2 s |

**Tests.** Both cases of `TestRetiredGatewayReadsNoReplacedCollection` failed before the fix. `TestPartitionedGatewayServesBeyondTheRetirementOfAnother` covers the renewal without meta nodes.
`TestRetiredGatewayAcknowledgesNoWriteThatAChangeDiscards` found no lost write, before or after the fix.

**Cost.** A retirement takes 4 s longer, and each gateway calls each log node every 1.5 s. After a pause of over 6 s during an outage of the meta nodes, its first calls wait for up to 3 s.

**Limit.** A log node whose record was deleted does not learn of a retirement. Two of them that still run, in the gateway's partition, can renew its lease. This was not tested.
