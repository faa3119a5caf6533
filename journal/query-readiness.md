# A query node was ready without its shards

**Found by** an independent test of storage (model-run).

**Symptom.** While the store was unreadable, an emptied query node passed `/readyz` after 0.1 s with none of 8 shards. The rolling restart went on, and all searches failed.

**Cause.** The wait at the start skipped each shard whose load had failed, and readiness was never withdrawn.

**Fix.** Every `/readyz` checks that each placed shard is loaded, within the key index limit, and fresh or loaded for 5 s. A failed load has its own message, which `veclog dev` accepts, so that a damaged cluster still starts.

**Test.** `TestQueryNodeIsNotReadyUntilAFailedLoadSucceeds`.

**Cost.** A node is also unready while a shard moves to it. A corrupt segment keeps restarted replicas unready until it is restored or its collection is dropped.
