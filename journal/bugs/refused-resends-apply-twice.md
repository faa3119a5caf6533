# Refused resends let a request ID expire

**Found by** an independent model-run test.

**Symptom.** A committed write was resent every 2 s through an outage of 6 minutes, of the query nodes or of the object store with a full backlog. The first resend afterwards was a new write, and undid a later update or delete.

**Cause.** Only an attempt that reached the rows' shards, and whose renewal was admitted, prolonged their entries.

**Fix.** The entries [do not age](../abandoned-calls.md#keeping-a-request-id) while a shard of the collection refuses inserts or has no leader. After a failed read, the gateway probes the rows' shards, which renews them.
**Open:** a resend that never reaches the log still prolongs nothing (`TestRequestIDKeepsItsOutcomeWhileNoResendReachesTheLog`, expected to fail).

**Cost.** An ID is bound for longer after an outage. A failed read of a write with a request ID is followed by one probe of each of its shards.

**Tests.** `TestRequestIDDoesNotAgeDuringAnOutageOfItsCollection` and `TestRequestIDKeepsItsOutcomeWhileNoQueryNodeServesItsResends`.
