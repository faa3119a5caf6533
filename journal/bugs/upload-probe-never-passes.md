# A failed seal left every flush node unusable

**Found by** an independent test of the storage fixes (model-run).

**Symptom.** Snapshots, backups and undrops still failed after the collection with oversized seals was purged, or after an outage of a bucket that requires `If-None-Match`.

**Cause.** Only an unconditional PUT of the failed seal's size made a node without shards usable again.

**Fix.** That probe is removed. [Its bug](upload-probe.md) has another fix.

**Test.** `TestSnapshotSucceedsAfterACollectionWithFailingSealsIsPurged`.
