# With an old meta disk, a flush node deleted the only copies of flushed rows

**Found by** an independent model-run test. The only meta node, or all three, returned from a volume snapshot. Within seconds the flush node deleted every compaction output since that snapshot, and `declare-lost` failed with "object not found".

**Cause.** A flush node compared only the catalog's revision with the store, which seals and compactions do not change. By the old manifest, the later outputs were the garbage of an earlier epoch.

**Fix.** Each epoch first checks that its manifest includes every commit that the store shows, and writes and deletes nothing before. Otherwise the node reports a conflict in its record, gateways refuse the collection's writes, and the status names the remedy.
Garbage collection also stops at a later manifest copy, and keeps the segments whose replacement is missing. [The design](../history-identity.md) lists the other comparisons.

**Cost.** One read of a manifest copy at the start of each epoch.

**Tests.** `TestOwnerOfAnOldManifestChangesNothing`, `TestSealsPastTheCheckpointShowAnOldManifest`, `TestReplacedSegmentsStayWhileTheirReplacementIsMissing`, and the rollback phase of the simulation.
