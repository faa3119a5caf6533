# A gateway of 0daf24f could drop a collection that a recovery had fenced

**Found by** a reading of the code in an independent test (model-run).

**Symptom.** During an upgrade from 0daf24f, two log nodes were killed and `recover` was interrupted. The gateway was rolled back and dropped the collection. On the real binaries, the undrop then returned 0 of 500 acknowledged, unflushed rows, all of which the surviving log had held.

**Cause.** Only gateways from feature version 3 on refuse to drop a fenced collection. A flush node could not seal its frozen logs, so it completed the drop without them, and the tombstone deleted them.

**First fix.** `recover --accept-data-loss` fences nothing while such a gateway is registered. That left the rollback.

**Fix.** A flush node does not complete the drop of a fenced collection, and `recover --as` [takes the drop](drop-message-without-quorum.md). The same run then returned all 500 rows.
Earlier flush nodes complete such a drop, so below feature version 3 the command also fences nothing while one of them is registered.

**Option not taken.** Requiring feature version 3 would exclude every rollback. But a lost log node of 0daf24f holds the version at 2, and its drain cannot end while its groups lack a quorum.

**Limits.** If a flush node is rolled back too before the drop, the drop keeps only the flushed rows, as in 0daf24f. No code of this release takes part in that, and only a higher feature version stops an older build from starting.

**Tests.** `TestRecoverKeepsTheRowsOfAFencedCollectionThatAnOldGatewayDrops` writes the old gateway's record. `TestRecoverFencesNothingBesideAGatewayWhoseDropIgnoresFences` and `TestRecoverFencesNothingBesideAFlushNodeThatCompletesTheDropOfAFencedCollection` cover the refusals,
which used to claim that the collection stays unavailable, although they fence nothing.

**Cost.** A recovery during an upgrade from 0daf24f must first upgrade or drain the gateways and the flush nodes.

## Superseded: a minimum feature version

No node serves below feature version 4 any more, and `recover` refuses such a cluster, so no release that ignores the fence can start. That also ends the rollback of a flush node, and replaces both checks of the registered nodes.
A lost log node no longer holds the version, because a node with its name and an empty directory completes the upgrade of a stopped cluster. Raising the version to 5 in the fencing transaction was therefore not needed, and would have ended rollbacks to 362a797c, which obeys the fence.
`TestRecoverFencesNothingWhileAFlushNodeCanBeRolledBack` covers the refusal.
