# Log nodes granted leases for the catalog of an old meta disk

**Found by** an independent model-run test of the [history markers](../history-identity.md).

**Symptom.** The only meta disk returned from a copy that preceded an alias switch. Once registrations had raised its revision, a restarted gateway read the former target, and acknowledged an insert into it.

**Cause.** The alias lease and the process lease compared revisions as numbers, although the log nodes refused that disk.

**Fix.** A log node's answer says whether it refuses the meta nodes, and then renews neither lease. Nor does any answer once the gateway has [found a marker missing](lagging-log-node-confirms-old-meta.md).
Failing the call on the log node would have been smaller, but would also have stopped the running gateways. Those have seen the revision regress, ignore the old disk, and keep their leases.

**Cost.** A gateway that is cut off from the meta nodes stops serving while the log nodes refuse those.

**Limit.** Log nodes that have had no answer from the old disk yet still compare numbers. That matters only if its revision has passed theirs by then.

**Test.** `TestGatewayServesNoAliasOfAnOldMetaDisk/all_log_nodes`.
