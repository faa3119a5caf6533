# Expiry does not count the downtime of all flush nodes

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** A snapshot or drop outlives its retention by that downtime, and up to a minute more.

**Cause.** The expiry clock adds only the monotonic time of flush nodes, so that a wrong wall clock cannot delete a snapshot early.

**Fix.** The meta nodes follow the clock too, and run the expiry while no flush node is usable. The first flush node to return deletes the objects.

**Limit.** Time without a meta quorum is still lost if the flush nodes restart too. Only wall clocks span it, and they need not agree.

**Test.** `TestExpiryCountsTheDowntimeOfAllFlushNodes`.
