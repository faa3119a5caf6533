# During an upgrade, a restarted replica did not wait for an absent witness

**Found by** the author of [the restart verification](log-restart-verification.md), as its known limit.

**Symptom.** Below feature version 4, nodes A and B acknowledged a write without C. A failed, B restarted without its last frame, and B and C elected a leader that lacked the write.

**Cause.** No exclusion could be recorded yet, so a peer that was absent and had no lease counted as excluded. A lease proves nothing: it ends 3 s after a crash, and a node without meta nodes still commits.

**Fix.** The presumption is gone. To keep the wait narrow, a node of this build records its clean stop at any feature version. An earlier release ignores that record, so a start that finds such a release in the node's registration clears it first.

**Rejected.**

| Option | Why not |
|---|---|
| Presume an exclusion if the peer's last published counter is much older than the node's own | A peer can return for one commit, reaching only that node. The disks, the third voter and the metadata then look as if it had never returned |
| Take the end of d25c06e's WAL as proof of a clean stop | Its last frame is empty, like the one that follows any 100 ms without writes |
| Write exclusions below feature version 4 | A leader of d25c06e ignores [conditional responses](log-excluded-followers.md), and any node can roll back to it |

**Cost.** While a voter of its groups is down, the first start after an earlier release waits for that voter, and so does a start after a crash below feature version 4. With four or more log nodes, a dead node stops being a voter once it is replaced.
With three, the upgrade could not have completed beside it either. Starting it, even with an empty disk, or going back to the earlier release ends the wait.

**Tests.** `TestGroupWaitsForAnAbsentWitnessDuringAnUpgrade` failed without the fix, and `TestCleanStopBeforeARollbackEndsNoWait` without the clearing. `TestLogNodeRestartsBesideAFailedPeerDuringAnUpgrade` requires service after a clean stop.
