# A drained meta node panicked at its removal

**Found by** the test suite. In `TestEveryNodeOfARoleIsReplacedUnderLoad`, a drained node exited with "failed to find local ID in cluster members".

**Cause.** For every call, etcd checks that the member exists and then asks whether it is a learner, which panics if the removal was applied in between. Its `Status` call, and our promotion, asked without any check.

**Fix.** An interceptor that runs before those of etcd turns this one panic into `UNAVAILABLE`. The function releases its lock as it panics. Our own code reads the member list instead, and no longer calls `Status`.

**Test.** `TestCallDuringTheRemovalOfTheMemberDoesNotPanic` panicked before the fix.
