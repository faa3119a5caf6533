# `recover` hangs after a rebuild of the metadata

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** If the metadata is rebuilt while `veclog recover` runs, the command never ends, and its collection stays fenced. Interrupt and repeat it.

**Cause,** by reading. `getHistory` returns the error of a recovery for good, but `isPermanent` does not include it, so `callWithRetry` repeats without end. The command sets neither `OnRecovery` nor a timeout. The test covers the call, not the command.

**Test.** `TestCallOfACommandEndsAfterARebuildOfTheMetadata`, expected to fail.
