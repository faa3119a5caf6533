# A long backup omitted a collection that was dropped during the copy

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** A backup of over 15 minutes succeeded without a collection that was dropped during the copy, and without a warning.

**Cause.** A backup renews each snapshot with `CreateSnapshot`, which needs a live collection. After the drop the snapshot expired, its copy failed, and the backup started again with a listing that lacked the collection.

**Fix.** If the copy of a collection fails and that collection has a drop, the backup copies the drop, as it already did for a drop before the snapshot. Verified segments are not copied again.
Renewing the snapshot of a dropped collection would have needed changes in the gateway, the flush node and the catalog, and upgraded nodes.

**Test.** `TestBackupCopiesTheDropOfACollectionWhoseSnapshotHasExpired` deletes the snapshot instead of waiting for its expiry.

**Limits.** If the drop has ended too, by a purge, an undrop or `--drop-retention`, or is not sealed within 10 s, the backup starts again.
