# A large snapshot stopped a follower on a full disk

**Found by** an independent test of the WAL's erasure (model-run), in 3 of 3 runs. The default files of 64 MiB have not run.

**Symptom.** A follower had a full disk of three 1 MiB WAL files, under 200 writes/s with a `request_id`. It stopped following, and a flush did not help. After a restart it stayed behind or exited with `ENOSPC`. Freeing space and a restart ended it in one run.

**Cause.** A truncation writes a snapshot with the group's retry tables, for which a replica [kept only half a file](log-full-disk.md). A test of the store alone showed both symptoms on three files:

| Snapshot, as a share of a file | Result |
|---|---|
| 5 to 80% | Ten rounds of appends and truncations pass |
| 95% | No entry is live, but no spare file remains, and the snapshot does not fit twice, so no file is released |
| 105% | `ENOSPC` |

One real run had 1.09 MB of live records, which agrees. Real nodes on a volume of 24 files also exited with `ENOSPC` once the tables took three files, so a small volume is not the cause.

**Fix.** A replica takes records only if the space that remains also holds the encoded retry tables of all the node's groups. It refuses a leader's snapshot of over half a file that does not fit, because the leader's tables
can have grown while the replica took nothing. With either rule disabled, one of two runs of the test failed.

**Cost.** On a nearly full disk, a replica stops taking records earlier: by 32 bytes for each retry entry, and by twice that once the tables exceed a file. A volume that cannot hold the tables twice beside a file of records
keeps its replica behind until they shrink or it gets space, but the node no longer exits. The leader repeats a refused snapshot after each heartbeat.

A replica's own truncation has no check. If another process fills the volume after the records were taken, a large snapshot can still end the node with `ENOSPC`, as any write can.
A check would have to count the unused ends of files exactly, or it would postpone the very truncation that frees the space.

**Tests.** `TestFollowerOnAFullDiskContinuesAfterALargeSnapshot` and `TestFollowerOutlastsRetryTablesThatItsVolumeCannotHold` run real nodes. They replace the expected failure on the store alone, which had the
follower's old rule in its own code and so could not show any fix of that rule. The second keeps its volume of three files. That volume is too small for both snapshots and a file of records, so it asserts only that the node stays up and continues without a restart.
