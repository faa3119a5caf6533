# A backup skipped segments after a transient error

**Found by.** An independent test of backups (model-run), on d25c06e.

**Symptom.** After a 3 s outage of its target, `veclog backup` printed "complete and verified" for a backup without 8 of its 16 segments.

**Cause.** A retry closure set `isStored` whenever the size request did not answer "not found", so also when it failed. The next attempt found the object absent and left the variable set.

**Fix.** The closure returns its result, and only the last attempt's counts. Before it marks a backup as complete, the command reads each snapshot back from the target and compares it with a listing of every shard. Flush nodes do the same before they publish a restore or an undrop, and `recover` before it deletes its source. A repeated backup copies what an earlier one lacks, if the cluster still has those segments.

We read the closures passed to the project's retry helpers, except those of the benchmark's load and the simulations. No other one keeps a result of a failed attempt. The test that fails each store call in turn found a related fault: a restore of a store took a failed read of the aliases as "no aliases" and only warned. That, and the same for the index and the schedule, is now retried and then an error.

**Tests.** `TestBackupCopiesSegmentsAfterTransientErrors`, `TestBackupChecksItsResultAndRepairsEarlierBackups`, `TestRestoreChecksItsSegmentsBeforeItPublishes`, and the three `Test*FailsOrIsCompleteAfterEachStoreFailure`. Their lasting failure is a permission error, because any other is retried for two minutes.

**Cost.** One listing per shard. We chose it over opening each segment again, which takes a request per segment; the bytes have been verified by then.
