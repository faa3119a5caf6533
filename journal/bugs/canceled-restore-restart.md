# A waiting client restarted a canceled restore

**Found by** an independent test of the clients (model-run), on d25c06e.

**Symptom.** An operator canceled a restore by dropping its name between two polls of a client. The collection appeared all the same.

**Cause.** A poll is the request that starts a restore, and a canceled restore left no record of its `request_id`.

**Fix.** All polls share one [call ID](late-catalog-calls.md), so they concern only the restore that the first one began.

**Cost.** A client stops waiting, with an error, if the cluster begins 16,384 other calls during the restore. The restore continues, and a repeat attaches to it.

**Test.** `TestWaitingClientDoesNotRestartACanceledRestore`. It also failed with one ID for each poll, which was the first version of that fix.
