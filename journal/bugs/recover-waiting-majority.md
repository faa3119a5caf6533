# A recovery dropped rows that a waiting majority held

The comparison of rows that this entry describes is [superseded](../recover-checkpoint-entry.md) by the checkpoint's Raft entry, which also fixed its remaining case.

**Found by** the log simulation, at one of about 50,000 schedules, and again by an independent test of the operator's tools (model-run).

**Symptom.** All log nodes crashed during overlapping writes. One never returned, and the other two, with intact disks, awaited its report. `veclog recover --accept-data-loss`
kept only the flushed rows, and lost 120 of 360 acknowledged ones that both disks held. d25c06e served with those two nodes, and lost none.

**Cause.** Waiting replicas count as no quorum. Without a quorum, the plan ignores a log whose applied position is before the checkpoint, because a later leader may have replaced its entries.
A restarted replica's applied position is often that old, because the WAL stores the commit index only with the next entry.

**First fix.** The log was kept only if the nodes of all voters had answered, as in the simulated schedule. That missed the case for which the manual recommends the command, and its test asserted the loss.

**Fix.** The best log of a majority of the voters' replicas is kept, whether or not the others answer: Raft would elect it. So is a quarantined log of a later term beside such a majority, which takes its place.
Counting the replicas as a quorum was rejected on paper: the plan would then skip the quarantined WALs, and not report the positions.

**That fix trusted an old disk.** Another independent test (model-run) lost one disk and returned a second as an undetected old copy, which formed a majority with a deposed leader. That leader's tail reverted ten flushed keys,
or made every recovery fail if one of its records spanned the checkpoint. The copy now compares the log's rows between its applied position and the checkpoint with the segments, and keeps only the flushed rows if one differs or a record spans the checkpoint.
A third test (model-run) found that this undid a flushed delete once compaction had dropped its tombstones, because nothing was left to compare. The last write of each key in those positions must now be in a segment, unless it is a delete.

**Cost and limits.** One more read of the segments that hold those positions. A deposed leader passes if it differs only in deletes and superseded rows, at positions that compaction has dropped, and the report without `--accept-data-loss` compares nothing, because only a frozen log can be read.
If one of the majority has lost writes, the kept positions after `COMMITTED` can hold unacknowledged writes, as the plan says. A lone survivor whose applied position is before the checkpoint still
gives only the flushed rows. That takes two lost disks, and manifests record no term, so only that incomplete comparison would show whether its entries continue the checkpoint.

**Tests.** `TestWaitingMajorityKeepsItsUnappliedRows` and `TestQuarantineOfALaterTermBesideAWaitingMajorityKeepsItsUnappliedRows` failed before the fix, and `TestUnappliedLogIsKeptOnlyIfItHoldsTheFlushedRows` before the comparison. `TestUnappliedLogIsKeptOnlyIfItSupersedesTheCompactedRows` covers dropped rows.
`TestDeposedLeaderUndoesNoCompactedDelete` is expected to fail, and real nodes showed that case in 2 of 2 runs. Its segments equal those of a valid log, so refusing it would lose acknowledged rows with only one disk lost.
