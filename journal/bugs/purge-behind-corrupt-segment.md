# A corrupt segment stops the purge of its shard

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** A replaced row stays in an intact segment past its deadline. `VeclogCorruptObject` reports the cause.

**Cause.** A purge proceeds in log order, and repeats the job that reads the corrupt segment.

**Fix.** The purge skips a segment that it finds corrupt. It keeps the rows that this segment may supersede, and all later tombstones, since it may hold their keys.
Such a purge stores no progress, does not count as complete, and is repeated after 3 minutes.

**Cost.** A scan of the shard's keys every few minutes until the object is restored.

**Tests.** `TestPurgeContinuesBehindACorruptSegment`, `TestPurgeKeepsTombstonesUntilACorruptSegmentIsRestored`.
