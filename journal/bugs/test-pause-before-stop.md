# A test sent a write to a gateway that had not yet stopped

**Found by** a full CI run on a loaded machine.

**Symptom.** In `TestLateAttemptsOfSuccessfulWritesChangeNothing`, the paused gateway answered a write without a ticket with 200 instead of 503. No row changed.

**Cause.** The harness was wrong. `PauseNodes` returned once it had sent SIGSTOP. Linux gives that signal to one thread, normally the main one, and the other threads run until that one is scheduled.
The gateway thus served the delete before its pause, within the retry window. After the pause, the same delete would have removed the newer row.

**Reproduction.** Before the pause, put only the gateway's main thread in the idle scheduling class (`chrt -i`), on one core with a busy loop. 3 of 4 runs failed as in CI, and in exactly those the process was still runnable after the test's writes.

**Fix.** `PauseNodes` waits until `/proc` shows each target as stopped. Without Linux it does not wait. The test is unchanged.
The audit, the Python test of a paused gateway and `tools/network-faults` had the same mistake, without a known failure, and now wait too.

**Cost.** None.

**Test.** With the same starved thread, 4 of 4 runs pass.
