# A hung cache disk blocks the placement changes of a query node

**Found by** an independent test of the storage fixes (model-run).

**Symptom.** A node with a frozen data directory loaded no new shard and stayed ready.

**Cause.** `applyAssignment` waits for a canceled loader without a timeout, and readiness checks only the applied assignment.

**Fix.** `/readyz` fails while a change of the placement has taken 5 s, or a probe of the data directory 10 s. The status reports the latter. The other replicas answer.

**Rejected.** Abandoning the loader. Its successor would share its cache files, and would hang on the same disk.

**Tests.** `TestNodeLoadsNewShardsOrIsNotReadyWhileALoaderHangs`, `TestHungDataDirectoryIsReportedAndMovesFlushShards`. They block a loader and the probe, not a real disk.
