# A snapshot kept the rows that were deleted before it

**Found by** an independent model-run test, which deleted a row and then took a snapshot. The row's attributes stayed in the store for as long as the snapshot.

**Cause.** A snapshot pins segments that no purge has rewritten yet.

**Fix.** Flush nodes purge each snapshot at the deadline of its shards ([design](../erasure-in-snapshots.md)).

**Test.** `TestSnapshotKeepsOnlyTheRowsThatWereLiveWhenItWasTaken`.

**Cost.** Up to one copy of the collection, written and stored, for each snapshot that outlives that deadline.
