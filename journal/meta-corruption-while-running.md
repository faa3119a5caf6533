# A running meta node served and spread a corrupt value

**Found by** an independent test of the fixes to meta nodes and fences (model-run). One bit of `shard_count` changed in the database of a running meta node. A restarted gateway read it and wrote to wrong shards.
If a new member copied that database, the two outvoted the intact one.

**Cause.** The [checksum](meta-corrupt-database.md) was verified only at a start, and the source of a copy could confirm it.

**Fix.** A member compares each value that a read returns with the CRC that it holds in memory. It verifies all records every 5 s, and before it reports its hash to a peer, so a member that is corrupted while it runs confirms and outvotes nobody.
After a mismatch it refuses clients and rejoins. A learner compares hashes before its promotion, and copies the database again if any voter disagrees.

Stopping at once would end the quorum of two voters for good, as in the middle of a replacement. There the corrupt member gives up the leadership, fails `/readyz`, and votes with its log until a third has joined.

**Tests.** `TestRunningMetaNodeDoesNotServeACorruptValue` and `TestJoiningMetaNodeDoesNotKeepTheDatabaseOfACorruptLeader` failed before the fix.

**Cost.** A CRC for each value read, and a pass over the database every 5 s. Neither was measured.

**Open.** Another independent test (model-run) changed one bit of an alias's key, and a starting gateway wrote to the wrong collection in 14 of 14 runs. `TestReadOfACorruptKeyIsDetected` is expected to fail.
Until the next pass, a corrupt key or revision, or a value that a lagging watcher reads from the file, can be served, and a leader can send its database to a voter that is over 5,000 entries behind.
etcd's records of members and leases have no checksum.
