# A drain waited forever for lists that no node could build

**Found by** a [review of the index](../index-review.md) (model-run).

**Symptom.** `veclog drain` of a query node printed the same remaining count without end, if no other node had the memory for its lists.

**Cause.** A shard leaves its lists only for other lists, and the drain call did not know that the move was blocked.

**Fix.** The planner marks a move whose every possible target has failed. The drain call fails with `FAILED_PRECONDITION` and the target's error if that target, or every
remaining replica of a shard without a target, lacks the memory. The drain stays in effect, and finishes once there is capacity. Other failures of a build, such as a slow object store, pass by themselves, so the call still waits for them.

Completing the move after a timeout was rejected: it breaks the promise that a new replica builds its index before it replaces the old, and turns the searches into exact scans.

**Tests.** `TestMirrorsEvictInTurn` drains the only node with lists. `TestMoveToANodeThatCannotBuildListsBlocksNothing` expected that completion as a known failure, and now checks the mark, that the source keeps every shard, and that the drain ends once the target can build its lists.

A target that serves old lists and lacks the memory for a retraining blocks nothing, by the code: the coordinator accepts the lists of any codebook. If the new shards then exceed its limit, it evicts them, and is reported.
