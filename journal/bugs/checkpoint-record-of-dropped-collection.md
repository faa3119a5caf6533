# A drop replaced checkpoint records by zeros

**Found by.** An independent test of the operator's tools (model-run), on d25c06e.

**Symptom.** After a drop during a slow listing, a restore of a store without one shard succeeded with 724 of 1,000 rows.

**Cause.** The record that supersedes the others was built from the manifests, which the tombstone had deleted.

**Fix.** Without manifests, no record is superseded.

**Tests.** `TestRecordsOfADroppedCollectionAreNotSuperseded`.

**Cost.** A dropped collection keeps its last records until it is deleted.
