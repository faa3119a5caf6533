# A small probe passed while every seal failed

**Found by** an independent test of assumptions about other software (model-run). A test of the storage fixes (model-run) added three routes.

**Symptom.** One flush node's link lost requests above 1,400 bytes. It kept its shards, and flush calls timed out. It also kept them if it could not write below `collections/`,
if only its compactions were refused, or if its spool disk hung during a compaction. The last stopped erasure, and showed in neither status nor metrics.

**Cause.** Only a probe decided: a 26-byte PUT of an existing key, for which status 412 counted as success.

**Failed attempt.** After a failed seal, a node counted as without storage until it had stored a probe of that size. That caused [a permanent outage](upload-probe-never-passes.md)
and [stopped expiry](full-store-stops-expiry.md) in plain use, and missed the other routes.

**Fix.** No probe can imitate every key and size, so the real operations decide. A node sets `has_failing_shards` while a shard's seal or schema has failed for 2 s,
its compaction or garbage collection has failed three times, or a write to its data directory has hung for 10 s. That is only a preference: it is ignored if most flush nodes set it,
so a fault of the store leaves them all usable. A node without shards has no evidence, so it keeps the flag for 5 minutes after a failing shard has left.

An independent test of this fix (model-run) saw a drain of the other flush node wait for those minutes, with a healthy status. The flag is now ignored if all other nodes are draining, and the status reports it.
We also let the flag outweigh [unreachable log nodes](flush-node-without-log-links.md), and undid that: the next test cut the other node off from the log, and the repaired one stayed idle.

**Cost.** A node that is still broken then delays flush calls again, for about 12 s, or 22 s if its uploads hang. A repaired one stays idle for up to 5 minutes.
A store that refuses one shard's objects from every node makes shards move every few minutes. Each query and flush node writes 1 MiB to an unlinked file every 2 s, without a sync.

**Tests.** `TestFlushNodeWhoseUploadsHangOnlyForSegmentKeysLosesItsShards`, `TestFlushNodeThatCannotStoreASchemaLosesItsShards`, `TestHungDataDirectoryIsReportedAndMovesFlushShards`,
`TestShardHealthFollowsRealOperations`, `TestFlushNodeWithFailingShardsIsUsedIfNoBetterOneRemains`, `TestStorageProbeFailsWithoutReads`.
