# Drains could remove the last meta voter

**Found by** an independent test of the log and meta nodes (model-run). With two voters, one was drained, that drain was canceled, and the other was drained at once. It panicked with "removed all voters" at every start.

**Cause.** The drain counted leases. A removed member keeps its lease, and so does one that died less than 3 s ago.

**Fix.** The drain reads etcd's member list and requires a linearizable read from a majority of the remaining voters, both before it stores its mark and before the removal. etcd has no conditional removal, so the marks serialize drains:
a marked member does not count, and a cancellation completes the removal before it deletes the mark. A late removal then names a member ID that is already gone.
A learner with a mark does not promote itself. A meta node also refuses the removal of the only voter, for gateways of earlier releases.

etcd's `StrictReconfigCheck` stays off, because it refuses changes for 5 s after a member connects.

**Test.** `TestDrainCountsTheVotersOfEtcd` failed before the fix. No test forces the late removal or the learner's case.

**Cost.** A refusal takes up to 4 s.
