# A test expected a retry age of zero

**Found by** repeated runs under the race detector.

**Symptom.** `TestAttemptWithAKeyForOnlyTheAliasWritesItsRowsIfTheSwitchFollowsItsClaim` failed in 2 of 200 runs, with retry ages of 1 and 3 ms.

**Cause.** The test was wrong. A write's retry age includes the time since its [ticket](write-tickets.md) was issued, so it was zero only if the test needed less than 1 ms.

**Fix.** The test requires an age below `limits.MaxRetryAge`, from which the log only looks a write up. It still fails if `applyTicket` does not keep the target that was current at the claim.

**Cost.** None.

**Test.** The tests of `internal/gateway/alias_switch_test.go` passed 200 runs under the race detector.
