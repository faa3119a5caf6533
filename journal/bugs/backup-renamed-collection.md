# A backup omitted a collection that was renamed meanwhile

**Found by.** An independent test of backups (model-run), on d25c06e.

**Symptom.** While the first collection was copied, the second was restored under a new name and dropped. The backup succeeded with neither name.

**Cause.** The command listed once, took each snapshot only at its turn, and skipped a collection that was dropped by then.

**Fix.** All snapshots are taken directly after the listing. They survive a drop. If a listed collection cannot be copied and is no longer live, the backup starts again from a new listing. That first [starved backups beside short-lived collections](backup-short-lived-collections.md). The reported time is no later than the listing, so no collection created before it is absent.

We considered adding new collections until a listing is covered. That pairs an early snapshot with a late catalog, and loses rows that were moved into an existing collection before their source was dropped.

**Tests.** `TestBackupKeepsACollectionThatIsRenamedMeanwhile`.

**Cost.** A collection's snapshot keeps replaced segments from the start of the backup, and its state is that of the start instead of its turn.
