# A query node is ready while it replays the log

**Found by** an independent test of the storage fixes (model-run).

**Symptom.** With a backlog of 18 million writes, a node was ready after 5.2 s, and a get failed in the rolling restart.

**Cause.** `catchUpTimeout` applies even while the log is available.

**Fix.** The timeout applies only to a shard that has applied every position that it knows of. A stale shard behind a known head is not ready.

**Cost.** A node that lags by over a second under overload also fails `/readyz`.

**Test.** `TestNodeIsNotReadyDuringALongReplay`.
