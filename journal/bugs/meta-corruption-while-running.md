# A running meta node served and spread a corrupt value

**Found by** an independent test of the fixes to meta nodes and fences (model-run). One bit of `shard_count` changed in the database of a running meta node. A restarted gateway read it and wrote to wrong shards.
If a new member copied that database, the two outvoted the intact one.

**Cause.** The [checksum](meta-corrupt-database.md) was verified only at a start, and the source of a copy could confirm it.

**First fix.** A member compared each value that a read returned with a CRC in memory. It verifies all records every 5 s, and before it reports its hash to a peer, so a member that is corrupted while it runs confirms and outvotes nobody.
After a mismatch it refuses clients, and rejoins [once the others can spare it](meta-quarantine-during-replacement.md). A learner compares hashes before its promotion, and copies the database again if any voter disagrees.

That looked the CRC up by key and revision, and passed whatever it did not find. Another independent test (model-run) changed one bit of an alias's key, and a starting gateway wrote to the wrong collection in 14 of 14 runs.
In 4 of them the gateway then stayed without meta nodes. Two keys had become one, so its catalog had one key too few for any sync, and its watch resumed on the rejoined member without a new listing.
With the gateway paused during the rejoin, we saw that in 5 of 7 runs before the second fix, and in none of 7 after it.

**Second fix.** The member keeps a digest of every field of every record since the last compaction, and an unknown record is a corrupt one. The other ways in which a record reaches a client are covered too:

| Path | Check |
|---|---|
| A transaction's conditions, and a read of keys only | The records are read again and verified. A corrupt one may have made this member alone take the other branch |
| A write that another member proposed | The record that it replaces is verified before the next read, for the same reason |
| A watch that lags, and reads its events from the file | All records since its last event are verified, because it skips one whose key is corrupt |
| A leader's snapshot replaces a running voter's database | The voter refuses clients until a peer confirms the hash, as at a start |

**Wrong guess.** The first version of the check of watches reported intact members as corrupt within seconds. After a commit, etcd's concurrent read transaction returns the last batch twice, from the file and from a cached buffer.
The checksum had tolerated that by accident.

**Tests.** `TestRunningMetaNodeDoesNotServeACorruptValue`, `TestJoiningMetaNodeDoesNotKeepTheDatabaseOfACorruptLeader`, `TestReadOfACorruptKeyIsDetected` and `TestRunningMetaNodeDoesNotServeTheSnapshotOfACorruptLeader` failed before their fixes.
`TestIntactDatabaseIsServedDuringWritesAndCompactions` and `TestRunningMetaNodeServesAfterASnapshot` guard against false alarms.

**Cost.** A CRC for each record read, two more reads for each condition, and a pass over the database every 5 s. A sync of the catalog now reads its values too. Idle meta nodes with 2,048 shards used 1.7 s of CPU in 10 s, against 0.5 s with d25c06e (one run each).

**Not covered.** A record that is corrupted within 200 ms of its write, while it is in the page cache, has only the comparison of hashes, once a minute. The fault model excludes corrupt memory.
A lease that is corrupted in a running leader and then copied by a new member is found only by that comparison, or at the next start.
