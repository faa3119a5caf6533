# A meta node served a corrupt database

**Found by** an independent test of the log and meta nodes (model-run). One bit of `shard_count` was changed on one meta node, and another started late. A gateway read the corrupt schema
and routed writes to wrong shards.

**Cause.** A starting member rejected its data only if a majority had another hash. A mismatch with its only reachable peer counted as success.

**Fix.** It accepts clients only once another voter reports the same hash.

That alone leaves a worse case, which the same test had suspected and we reproduced: the corrupt member wins the election and sends its database to a lagging one. The corrupt hash then has a majority, and
the intact member discards its data. Comparing hashes cannot resolve that, so `member.json` now holds a checksum of the live keys at a recent revision, which is verified before etcd starts.
It is a sum over records, so it is updated incrementally and survives compactions. etcd's own hash does neither.

etcd answers a request for the hash at its compacted revision from a cache, with a hash of other records. By our reading of its source, the new rule would have blocked a start in an idle cluster, so the request is repeated for the current revision.

**Tests.** `TestMetaNodeDoesNotServeDataThatNoPeerConfirms` and `TestCorruptMetaNodeDoesNotSendItsDatabaseToALaggingPeer` failed before the fix. `TestChecksumFailsOnlyForACorruptDatabase`
and `TestMetaNodeStartsAtTheCompactedRevision` guard against false alarms.

**Cost.** Up to five more database commits a second, and a map entry for each key; neither was measured. A cluster's only meta node now refuses to start with a corrupt value.

**Not covered.** Records after the last stored checksum, about 200 ms, and data of earlier releases have only the comparison. Corruption [under a running member](meta-corruption-while-running.md) needed another fix.
