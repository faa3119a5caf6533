# A mirror skipped rows after a rollback of either cluster

**Found by** an independent model-run test. After the primary had returned from a copy of its volumes and its store, the standby lacked 90 of 200 new rows. After the standby had, it lacked all rows since the copy. Both times the lag was 0.1 s.

**Cause.** A cursor named only positions, which the log assigned again. The mirror never checked that its target still had what it had acknowledged, and overwrote the restored checkpoint.

**Fix.** A cursor has the [branch](../history-identity.md) of each position, and fails with status 410 once its log has another. The mirror then stops until the standby is demoted, because that may have the only copy of the lost writes.
It also compares the sum of the target's heads with its acknowledged rows before it stores a checkpoint or switches, and copies everything again after a loss.

A cursor past the head of its log used to fail with status 400, so `TestReplicaBehindAnyPositionOfTheCursorIsNotRead` now expects 410.

**Cost.** About 1 ms for each page of a feed, and one byte of the cursor for each shard. Branches need feature version 6.

**Tests.** `TestCursorIsRefusedOnlyIfARollbackHasUndoneItsWrites`, `TestMirrorFollowsNoRollbackSilently` and `TestBranchesOutlastASnapshotAndItsReplay`.
