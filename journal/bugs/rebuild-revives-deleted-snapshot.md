# A rebuild gave two snapshots one name

**Found by** an independent model-run test of the [fix that adopts later snapshots](rebuild-takes-older-settings.md). A snapshot was deleted and created again while no flush node could remove its document, and the meta disks were lost. A restore then returned the deleted snapshot's rows.

**Cause.** The rebuild adopted every document without a record.

**Fix.** Names are unique, so of the records and documents with one name the rebuild keeps only the one that was created last.

The same test found two more mistakes of the adoption. The snapshot of a collection that was dropped after the copy was not adopted, so flush nodes deleted it. And an adopted snapshot named `backup-…` passed for that of a running backup, and was never purged. The first is now adopted, and the second gets its own request ID.

**Limit.** A document has no revision, so a deleted snapshot whose name was not used again returns. The command names it, and says that it may have been deleted.

**Tests.** `TestRebuildKeepsOnlyTheLastSnapshotOfAName`, `TestRebuildKeepsTheSnapshotOfALaterDroppedCollection` and `TestRecoveredSnapshotIsPurgedWhateverItsName`.
