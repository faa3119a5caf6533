# A restore from a store preferred a dropped collection to its successor

**Found by** a reading of the code in an independent test (model-run), and reproduced on real nodes.

**Symptom.** A collection was dropped and created again while the store refused its schema, and the flush nodes then restarted. While the drop was incomplete, a restore of the store succeeded without the successor's flushed row.

**Cause.** A flush node stored each schema with the current revision. That of the dropped collection was then above the catalog's, which marks a collection as newer than all listed ones.
A first reproduction passed, because the start of the drop's expiry timer wrote a later catalog. The flush nodes must have started that timer before their restart.

**Fix.** The schema of a dropped collection gets the revision before its drop.

The schema of an unpublished restore was suspected too. By a reading of the code it cannot hide a flushed row: a namesake is written only after its creation or the [removal of its fence](restore-dropped-written-target.md), and either raises the catalog's revision to at least that schema's.
Among dropped namesakes it can be selected, but has no checkpoint record, so the restore fails and `--snapshot drop-ID` selects the drop.

**Test.** `TestRestorePrefersTheLiveCollectionToAnIncompleteDrop`.

**Cost.** None.
