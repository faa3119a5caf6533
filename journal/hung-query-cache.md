# A hung cache disk blocks the placement changes of a query node

**Found by** an independent test of the storage fixes (model-run).

**Symptom.** A node with a frozen data directory loaded no new shard and stayed ready.

**Cause.** `applyAssignment` waits for a canceled loader without a timeout, and readiness checks only the applied assignment.

**Open.** No fix was attempted.

**Test.** `TestNodeLoadsNewShardsOrIsNotReadyWhileALoaderHangs` (expected failure). It blocks the stop of a loader, not a real disk.
