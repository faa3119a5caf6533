# Two followers that excluded each other still committed together

**Found by** an independent test of the log's restart fixes (model-run). The link between followers A and C was broken, so each excluded the other. While leader B's disk stalled, they committed a write,
which a flush sealed. All three crashed, and A returned from an older copy. A and B elected a leader without C and assigned the position again. The next acknowledged row was never read, and status was healthy.

**Cause.** [The exclusion](log-restart-verification.md) assumed that nodes which exchange no message form no majority. Two followers do. The leader also ignored that it knew a checkpoint past the end of its log.
The simulation missed it, because its lagging node was never a running leader.

**Fix.** A follower marks its append responses while another voter is unavailable, or a membership change may be unapplied. The leader holds a marked response until its own copy is durable.
Holding every response would put the leader's disk into every commit, so we did not try that. A leader also refuses rows for positions through a checkpoint that it knows.

**Tests.** `TestFollowersThatExcludeEachOtherCommitOnlyWithTheLeader` and `TestLeaderAssignsNoPositionThroughTheCheckpoint` failed without the fix.

**Failed attempts.** The first mark used Raft's `Vote` field, which the real transport drops, although the simulation passed. The first test passed without the fix, because it timed the acknowledgement instead of reading the head.

**Cost** (not measured). With a broken link between followers, commits wait for the leader's disk. If faults beyond the fault model remove sealed entries from every replica, the shard refuses writes [until a recovery](log-behind-checkpoint.md).

`TestFollowersBesideABrokenLinkCommitOnlyWithTheLeader` later confirmed the rule on real processes, and fails if the mark is removed.
