# A query node was ready without its shards

**Found by** an independent test of storage (model-run).

**Symptom.** While the store was unreadable, an emptied query node passed `/readyz` after 0.1 s with none of 8 shards. The rolling restart went on, and all searches failed.

**Cause.** The wait at the start skipped each shard whose load had failed, and readiness was never withdrawn.

**Fix.** Every `/readyz` checks that each placed shard is loaded, within the key index limit, and fresh or loaded for 5 s. A failed load has its own message, which `veclog dev` accepts, so that a damaged cluster still starts.

**Test.** `TestQueryNodeIsNotReadyUntilAFailedLoadSucceeds`.

**Cost.** A node is also unready while a shard moves to it. A corrupt segment keeps restarted replicas unready until it is restored or its collection is dropped.

**One corrupt segment fails `/readyz` on all its replicas,** which stops `restart.sh`. That was seen on real nodes, and breaks no promise: `/readyz` means that a node has loaded its shards, and a corrupt object is never served.
A node cannot tell whether another replica still holds the only intact copy, so stopping the restart is the safe answer. Gateways keep using an unready query node, and Kubernetes keeps publishing its address.
`TestQueryNodesThatACorruptSegmentMakesUnreadyServeOtherCollections` shows that other collections stay readable, and that restoring the object makes the nodes ready.
