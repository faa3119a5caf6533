# A large snapshot stops a follower on a full disk

**Found by** an independent test of the WAL's erasure (model-run), in 3 of 3 runs. It is open. Neither d25c06e nor the default files of 64 MiB have run.

**Symptom.** A follower had a full disk of three 1 MiB WAL files, under 200 writes/s with a `request_id`. It stopped following, and a flush did not help. After a restart it stayed behind or exited with `ENOSPC`. Freeing space and a restart ended it in one run.

**Cause.** A truncation writes a snapshot with the group's retry tables, for which a replica [keeps only half a file](log-full-disk.md). A test of the store alone shows both symptoms on three files:

| Snapshot, as a share of a file | Result |
|---|---|
| 5 to 80% | Ten rounds of appends and truncations pass |
| 95% | No entry is live, but no spare file remains, and the snapshot does not fit twice, so no file is released |
| 105% | `ENOSPC` |

One real run had 1.09 MB of live records, which agrees. We did not trace the real nodes.

**Fix.** None was attempted, for lack of time. The space that a replica keeps would have to grow with its retry tables.

**Test.** `TestFollowerOnAFullDiskContinuesAfterALargeSnapshot` is expected to fail.
