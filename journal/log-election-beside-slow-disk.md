# A group that needed a slow disk deposed each new leader

**Found by** an independent test of the log's fixes (model-run), as a lead that also showed on d25c06e. A new test of [another fix](log-revocation-on-slow-disk.md) then repeated it.

**Symptom.** With one log node dead and one whose syncs took 2.2 s, a group that had lost its leader acknowledged no write, in two runs for the whole 2 minutes.

**Cause.** A new leader probes its followers. It discarded the heartbeat responses of a probed follower with a pending write, so that Raft would not repeat the append.
Raft therefore took that follower for inactive, and CheckQuorum deposed the leader before the sync had ended.

**Fix.** The leader passes Raft an outdated rejection instead, which only marks the follower as active. Reads do not rely on CheckQuorum.

**Cost.** A new leader whose only follower has a hung disk stays leader, as an established one already did. With syncs of 2.2 s, the first write after the leader's kill still took 18 s (two runs).

**Test.** `TestNewLeaderKeepsAFollowerWithASlowDisk` failed without the fix.
