# A switch lost rows that a flush had confirmed

**Found by** an independent model-run test of 7578b9bf.

**Symptom.** After a switch, a purge of its source and the loss of all disks, a restore lacked most of 1,000 flushed rows.

**Cause.** The target's copies were only in its log until its next seal.

**Fix.** A switch flushes its target three times: before the fence, under the fence, and after the promotion, which stores the aliases. The second one covers a flush of the source just before the fence, and runs during the second that the switch waits anyway.

**Cost.** No longer pause on a local store (see the [state machine](../write-state-machine.md)). A flush that takes over a second lengthens the pause, and a switch fails while the target's object store is unavailable.

**Test.** `TestSwitchFlushesItsTargetBeforeItCommits`.
