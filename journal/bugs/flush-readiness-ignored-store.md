# A flush node was ready without its store

**Found by** a model-run review of the code, and reproduced on a cluster.

**Symptom.** `/readyz` answered 200 while every upload failed, so a rolling restart could stop the only node that still sealed.

**Cause.** Only the start waited for the store.

**Fix.** `/readyz` fails while the probe does that also moves the node's shards away.

**Test.** `TestFlushNodeIsNotReadyWhileItsStoreFails`.

**Cost.** A rolling restart waits during an outage of the store, in which a restarted flush node could not start anyway.
