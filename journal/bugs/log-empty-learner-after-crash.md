# An empty learner never found its group after a crash

**Found by** the log simulation, at one of about 55,000 random schedules. It would have failed `TestRandomSeeds` now and then.

**Symptom.** A group was moved to three other nodes. They crashed after they had created their replicas, but before any had received the membership. The move never ended. The old voters kept serving.

**Cause.** [The verification](log-restart-verification.md) asks the placement and the known voters for reports, and ignores every message until it knows a membership. It also asked the leader whose message had created the replica, but only in that process.
The case needs a placement that shares no node with the voters, which the simulation draws because it does not wait for an earlier move. It was not shown with the real coordinator.

**Fix.** A replica asks the sender of the last message that it has ignored. That replaces the special case for its creation, and has no cost.

**Test.** `TestEmptyLearnersFindTheirLeaderAfterACrash` failed without the fix.
