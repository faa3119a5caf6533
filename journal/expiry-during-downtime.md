# Expiry does not count the downtime of all flush nodes

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** A snapshot or drop outlives its retention by that downtime, and up to a minute more.

**Cause.** The expiry clock adds only the monotonic time of flush nodes, so that a wrong wall clock cannot delete a snapshot early.

**Fix.** Not attempted. Other roles could advance the clock while they run.

**Test.** `TestExpiryCountsTheDowntimeOfAllFlushNodes`, an expected failure.
