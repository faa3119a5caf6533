# Short-lived collections stopped every backup

**Found by.** An independent test of the backup fixes (model-run). The [fix for renamed collections](backup-renamed-collection.md) caused it; no release has it.

**Symptom.** Beside a job that created and removed scratch collections, a backup failed after 10 passes. Drops after 0.5 s beside 40 collections sufficed, and so did purges after 0.1 s.

**Cause.** A pass restarts when a listed collection is gone. Each pass worked in name order, so the scratch collection always waited for the snapshots or copies of the others.

**Fix.** A repeated pass takes and copies the snapshots of the collections that were created since the first listing before it touches the others. Of those, the ones that an earlier pass copied are last. Such passes fail early, so the limit is 30, and the loss of a collection of the first listing resets the count.

Keeping the earlier snapshots would pair them with a later catalog, and skipping the lost collection would bring the first bug back. A backup therefore still fails if there is always a collection that is removed sooner than it can be copied.

**Test.** `TestBackupCompletesBesideShortLivedCollections`.

**Cost.** Restarts made such backups slower than with d25c06e, until [passes became short](backup-new-collections-order.md).
