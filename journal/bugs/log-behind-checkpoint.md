# A log that ended before its checkpoint had no status problem and no repair

**Found by** a code review (model-run). Tests confirmed it. It takes faults beyond the fault model: every replica loses flushed entries.

**Symptom.** The leader refused every write, status was healthy, and `veclog recover` said that nothing was needed. Just after a start, the leader could instead acknowledge a write at a flushed position, which no consumer reads.

**Cause.** The refusal was not among those that a leader predicts for status. The recovery counted only replicas. The node learned the checkpoints from a watch, which its first election could precede.

**Fix.** Status reports the refusal and names the command. The recovery treats the group as having lost its quorum, by checkpoints that it reads before the logs, because a later one can pass an intact log's described end. A log node reads the manifests before it serves.

**Cost.** One more read of all manifests at each start of a log node.

**Tests.** `TestRecoverRepairsALogThatEndsBeforeItsCheckpoint` and `TestRestartedLeaderKnowsTheCheckpointBeforeItsFirstWrite` failed without their fixes.

**Not a bug.** A deposed leader that knows a later checkpoint predicts the same refusal. By reading, the status uses only the report of the leader that has confirmed the head in the same call, and `veclog recover` makes its own check.
