# A full directory store could not be freed

**Found by** an independent test of storage (model-run).

**Symptom.** A purge of 83% of the store printed "Purged" and freed nothing, so sealing never resumed.

**Cause.** Every deletion follows a write: a catalog, a manifest copy or a checkpoint record. A flush node also could not start without a write.

**Fix.** Segments and index objects leave 1/32 of the volume, at most 256 MiB, to those documents. If something else fills that too, the objects of purged collections are deleted before the catalog is written, and flush nodes still start.

**Test.** `TestPurgeFreesAFullStore`, `TestBulkObjectsLeaveSpaceForMetadata`, `TestClaimIsConfirmedOnAFullStore`.

**Cost.** The reserve, and two `statfs` calls for each segment. Between such a deletion and the next catalog, a restore from the store reports the purged collection as incomplete.

**Deleting rows frees no full store.** Seen twice on real nodes. Segments are immutable, so the deletes must be sealed and the segments rewritten first, and both need space.
That breaks no promise: sealing [needs the store](../../docs/guarantees.md#fault-model), and lagging compaction is documented to delay erasure. The deletes stay durable in the log, and reads apply them, as in any storage stall.
Letting those writes use the reserve would not suffice, because a rewritten segment can be larger than it. The runbook of `VeclogFlushFailing` says to add space or purge.
