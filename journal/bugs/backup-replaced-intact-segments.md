# A backup destroyed segments of an earlier backup

**Found by.** An independent test of backups (model-run), on d25c06e.

**Symptom.** A copied `veclog dev` directory was backed up to the target of its original. The original's backup could then not be restored.

**Cause.** Copies share the cluster ID and can give different seals one key. Any difference from the manifest counted as corruption. The repair also deleted before it copied, so an interrupted backup could remove a segment that a concurrent one had just repaired.

**Fix.** An object that passes its own checksums and has the header of its key is never replaced: the backup fails and asks for another target. A corrupt one is overwritten in one step, by a rename or an unconditional PUT.

**Tests.** `TestBackupOfACopiedClusterKeepsTheSegmentsOfTheOriginal`, `TestInterruptedReplacementKeepsTheStoredSegment`.

**Cost.** A second read of a segment that fails verification. A copy whose keys do not collide can still add its backups to the original's target.
