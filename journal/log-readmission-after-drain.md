# A readmission waited for a drained node

**Found by** an independent test of the log's fixes (model-run). It was a regression of [the wider distribution of revocations](log-revocation-on-replaced-disk.md), and was never released.

**Symptom.** An excluded log node missed the drain of another, which was then stopped. The excluded node returned while the meta nodes were down, and was not readmitted. After one more failure, its shards refused writes and strong reads.

**Cause.** A revocation needed the confirmation of every voter that either of the two nodes knew, also from an outdated membership.

**Fix.** It needs only the voters of the later membership.

**Failed attempt.** That change alone could lose a write, as a script of the log simulation showed. The returned node restarts from a copy that precedes the revocation, and so again takes the drained node for a voter.
That node returns without its replica and without the revocation. Its answer ended the verification, and the group elected a leader without the only holder of a write.
A restarted node therefore relies on an exclusion only once another voter reports the replica that the membership names. A drained node that still has its replica also has its successor's promotion, so the successor is asked too.

**Cost.** None that we know of: without such a voter, the two nodes that answer have no quorum anyway.

**Tests.** `TestReadmissionDoesNotWaitForADrainedNode` failed without the first change, and `TestDrainedNodeConfirmsNoExclusion` without the second.
