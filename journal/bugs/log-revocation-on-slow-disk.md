# A slow disk never confirmed a revocation

**Found by** an independent test of the log's fixes (model-run). The wait after a restart was a regression of [the restoration of revocations](log-revocation-on-replaced-disk.md), and was never released.

**Symptom.** Once any revocation existed, a log node that restarted with syncs of 2.2 s never ended its verification. After a second node failed, every write and strong read failed.
For the same reason, no node was readmitted without meta nodes while a voter's disk was that slow.

**Cause.** Each attempt to store a revocation waited for the WAL again, even if the disk already had it, and gave up after 2 s.

**Fix.** The node remembers which revocations are durable: those that it loaded, and those whose sync has ended, even after the caller's timeout. It confirms them at once.
Removing only the verifier's timeout was rejected, because it would have left the readmission's wait.

**Failed attempt.** The first tests passed without the fix, because a sync of an idle WAL returns at once. They now keep writing.

**Cost.** None. A restart no longer syncs the revocations that its disk has.

**Tests.** `TestLogNodeWithASlowDiskIsVerifiedAfterARevocation` and `TestExcludedLogNodeReturnsBesideASlowDiskWithoutMetaNodes` failed without the fix.

## The same for a stored exclusion

A later test (model-run) read the same mistake in `StoreExclusion`. The witness did store the exclusion, and only the retries depend on its confirmation, so nothing was at risk.
With the meta nodes down and one log node paused, an idle witness with syncs of 2.2 s synced without end: 9 times in 20 s, and not once after the same fix (one run each). The readmission took 5.7 and 5.0 s.
`TestRetryOfAStoredExclusionNeedsNoSync` failed without it.
