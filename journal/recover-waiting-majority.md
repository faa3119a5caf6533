# A recovery dropped a row that a waiting majority held

**Found by** the log simulation, at one of about 50,000 schedules, after an unrelated change had shifted them.

**Symptom.** One voter had quarantined its disk. The other two had crashed, and still awaited its report. All three answered `veclog recover --accept-data-loss`,
which kept only the flushed rows, although an intact replica held one more acknowledged row.

**Cause.** Waiting replicas count as no quorum. Without a quorum, the plan ignores a log whose applied position is before the checkpoint, because a later leader may have replaced its entries. A restarted replica's applied position is often that old.

**Fix.** That log is kept if the nodes of all voters have answered and a majority has its replicas, because the group would elect it once the reports arrive.
Counting the replicas as a quorum was rejected on paper: the plan would then skip the quarantined WALs.

**Tests.** `TestWaitingMajorityKeepsItsUnappliedRowsIfNoVoterIsAbsent`. The schedule failed without the fix and passes with it. The case has not run on real processes.
