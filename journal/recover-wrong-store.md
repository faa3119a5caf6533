# A recovery published objects outside the cluster's store

**Found by.** An independent test of suspected losses (model-run), on d25c06e. An independent test of the operator's tools (model-run) found the second trigger.

**Symptom.** The command's mount of the store disappeared, or `--object-store` named a copy of the store. `recover` succeeded, flush nodes deleted the source, and every read failed.

**Cause.** The store's identity was read once, at the start, and copies share it. Nothing checked the result.

**Fix.** Before the publication, the command lists the committed segments and reads the identity again. From feature version 4 on, a flush node then repeats the listing in its own store. A recovery must work without flush nodes, so with none usable a copy of the store still passes.

The tester also read that the cleanup after a conflict would delete a copy that had been published and then dropped. It now spares a copy with snapshots; the test calls that step directly.

**Tests.** `TestRecoverPublishesNoCopyOutsideTheClusterStore`, `TestRecoverDeletesNoCopyThatADropRetains`. `TestRecoverWithoutFlushNodesRefusesACopyOfTheStore` is expected to fail.

**Cost.** Two listings per shard.
