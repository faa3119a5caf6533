# A group that needed a slow disk deposed each new leader

**Found by** an independent test of the log's fixes (model-run), as a lead that also showed on d25c06e. A new test of [another fix](log-revocation-on-slow-disk.md) then repeated it.

**Symptom.** With one log node dead and one whose syncs took 2.2 s, a group that had lost its leader acknowledged no write, in two runs for the whole 2 minutes.

**Cause.** A new leader probes its followers. It discarded the heartbeat responses of a probed follower with a pending write, so that Raft would not repeat the append.
Raft therefore took that follower for inactive, and CheckQuorum deposed the leader before the sync had ended.

**Fix.** The leader passes Raft an outdated rejection instead, which only marks the follower as active. Reads do not rely on CheckQuorum.

**Cost.** A new leader whose only follower has a hung disk stays leader, as an established one already did. With syncs of 2.2 s, the first write after the leader's kill still took 18 s (two runs), and 28 s with three groups (four runs).

A trace of those 28 s shows only waits for the slow disk, where each answer takes up to two syncs: 5.8 s for the pre-vote, 4.4 s for a split vote, 4.4 s for a vote that came after the candidate's timeout, and 13.2 s for another pre-vote, the vote, the leader's first entry and the write.
We had suspected the retries of `StoreExclusion`, which does not run while the meta nodes answer. Letting the candidate's timeout grow four times as fast gave 26 and 28 s, and was discarded.

**Test.** `TestNewLeaderKeepsAFollowerWithASlowDisk` failed without the fix.
