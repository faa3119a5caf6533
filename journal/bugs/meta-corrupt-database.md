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

**Cost.** A map entry for each key. At first each checksum also forced a commit of the database. With 500 ms for each fsync of all three disks, 15 of 21 flush calls then succeeded within 15 s, against 24 of 24 with d25c06e, as an independent test (model-run) noticed.
The stored checksum now lags by one interval, in which etcd commits by itself, and 26 of 26 succeeded. At 300 ms, 30 s still allow only 15 to 18 flush calls, against 28 to 31. A cluster's only meta node now refuses to start with a corrupt value.

**Not covered.** Records after the last stored checksum, about 400 ms, a database that a crash left behind it, and data of earlier releases have only the comparison. Corruption [under a running member](meta-corruption-while-running.md) needed another fix.
