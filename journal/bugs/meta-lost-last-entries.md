# A meta node that lost its last entries crashed twice

**Found by** an independent test of the core (model-run). A disk from just before a kill passed the checks of the start, and etcd panicked with "tocommit is out of range" until the third start replaced the data.

**Cause.** Sync counters lag by up to 200 ms. The others had a quorum, so the start did not compare the logs, and the leader's heartbeat committed entries that the member had acknowledged and lost.

**Fix.** The leader reports the index that each member has acknowledged. A member whose log ends earlier rejoins.

**Test.** `TestMetaNodeThatLostItsLastEntriesDoesNotCrash` failed before the fix.

**Not covered.** A leader of an earlier release, or one that does not answer during the start, reports no index. The member then recovers as before.
