# A checkpoint record vouched for an outdated catalog

**Found by.** An independent test of the operator's tools (model-run), on d25c06e.

**Symptom.** Flush nodes without meta nodes answered a flush call. A restore of the store claimed completeness as of that call, but lacked an earlier collection and alias switch.

**Cause.** The record joined the gateway's time to the flush node's cached catalog.

**Fix.** The node reads the catalog linearizably before each record.

**Tests.** `TestFlushNodeWithAnOutdatedCatalogRecordsNoTime`.

**Cost.** One metadata read per flush call and per periodic record. A flush node without meta nodes writes no record.
