# A condition revealed rows outside a key's scope

**Found by** an independent test of limits and guards (model-run), on d25c06e.

**Symptom.** A key that was limited to an alias sent conditional deletes with the former target's `expected_id`. A costly condition timed out only if its first term held,
and otherwise got 403. Seventeen requests recovered a 16-bit attribute.

**Cause.** Such a write may only learn the outcome of an earlier attempt. The gateway ran it in full and left the refusal to the log, so it read the rows and evaluated the condition first.

**Fix.** `Executor.Run` sends only the probe that consults the retry table. Updates, conditional inserts and streamed writes share that path. The fix has no cost.

**Test.** `TestWriteOutsideTheKeyScopeReadsNoStoredRow` kills every query node instead of measuring time. Without the fix the write waits for a replica until its deadline.
