# A recovery published objects outside the cluster's store

**Found by.** An independent test of suspected losses (model-run), on d25c06e. An independent test of the operator's tools (model-run) found the second trigger.

**Symptom.** The command's mount of the store disappeared, or `--object-store` named a copy of the store. `recover` succeeded, flush nodes deleted the source, and every read failed.

**Cause.** The store's identity was read once, at the start, and copies share it. Nothing checked the result.

**Fix.** Before the publication, the command lists the committed segments and reads the identity again. A flush node then repeats the listing in its own store. Without a live flush node that supports feature version 4, the command refuses before it fences anything.

The first fix skipped that step while the cluster was below feature version 4 or had no flush node. An independent test of the fix (model-run) lost the segments in both cases. It proposed that flush nodes verify the replacement before they delete the source. We did not build that: the name would still move to a collection that cannot be read.

The tester also read that the cleanup after a conflict would delete a copy that had been published and then dropped. It now spares a copy with snapshots; the test calls that step directly.

**Tests.** `TestRecoverPublishesNoCopyOutsideTheClusterStore`, `TestRecoverDeletesNoCopyThatADropRetains`, `TestRecoverWithoutFlushNodesRefusesACopyOfTheStore`. `TestRecoverWhileTheLostNodesAreDown` stopped the flush nodes so that they added nothing to the replacement; it now blocks their writes instead.

**Cost.** Two listings per shard. A recovery needs one flush node of this release, which starts without a log quorum.
