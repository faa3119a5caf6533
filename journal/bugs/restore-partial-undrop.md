# A restore published a partly copied undrop

**Found by.** An independent test of backups (model-run), on d25c06e.

**Symptom.** A live store was copied in key order during an undrop. Its restore succeeded with 4,612 of 5,800 rows, including deleted ones.

**Cause.** A collection that is newer than the catalog needs no checkpoint record, on the assumption that it began empty. An undropped, restored or recovered one does not.

**Fix.** Each shard must also reach the initial position in its schema.

**Tests.** `TestPartOfARestoredCollectionIsAGap`.

**Cost.** None.
