# An invalid update wrote some shards

**Found by** reading the code (model-run), and reproduced on a gateway with a fake log.

**Symptom.** An update was invalid for a stored row of one shard. It wrote its other shards and failed retryably, and its retry reported invalid input, which means that nothing was written.

**Cause.** Before it rejects a request, the gateway probes the log, because its view may be stale. A refused probe counted as that shard's final result, so the others went ahead.
Only invalid shards were probed, so a retry also missed the shards that an earlier attempt had written while the rows were still valid.

**Fix.** A refused probe of an invalid shard refuses the whole request. All shards are probed; if one has recorded an earlier attempt, the error is `FAILED_PRECONDITION` and lists the unwritten rows.

**Cost.** A request that looks invalid reads its rows twice in all of its shards, and gets a retryable error while one of them refuses deletes.

**Test.** `TestUpdateIsInvalidOnlyIfNoAttemptWritesARow`.
