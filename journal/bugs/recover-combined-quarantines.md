# A recovery stopped at a hole that another WAL could fill

**Found by** a code review (model-run), and reproduced on real processes.

**Symptom.** Two quarantined WALs had corrupt frames at different positions, and the third disk was empty. `veclog recover` kept 250 of 500 acknowledged rows, although every row was intact in one of the two.

**Cause.** A node describes a WAL up to its first hole after the checkpoint, and the plan took one source for each shard.

**Fix.** The plan repeats its request with the committed positions in place of the checkpoints, until they no longer advance, and the copy reads the sources in order.
It changes the source only at a committed position, because uncommitted records can differ between logs. No message has changed. `LOG SOURCE` lists the sources, separated by commas.

**Cost.** The nodes read their quarantined entries of the collection once more, and again for each change of the source.

**Tests.** `TestRecoverCombinesQuarantinedWALsWithDifferentCorruptFrames` failed without the fix. `TestContinuationFollowsOnlyCommittedPositions` covers a checkpoint that advances before the copy.
