# A resent or late write applied again across a switch

**Found by** an independent model-run test of 7578b9bf.

**Symptom.** A resend under its `request_id` undid a takedown after a switch. An abandoned insert undid its client's later delete after a switch and a switch back.

**Cause.** A mirror copies rows, but neither the retry tables nor the fences of producers.

**Fix.** For 5 minutes after a switch, a write with a `request_id` first asks the retry tables of the predecessors in its cluster, and writes only the rows that they lack. A finished delete by filter is closed in the successor too. A log group records the log time at which a mirror began to replace the rows of the demoted collection, and refuses every write whose first attempt is older. A caller whose ticket alone makes it that old gets a new one.

Fencing abandoned writes in every former target was the alternative for the second case. It needs both clients to change, and protects no plain caller. A check in the gateway misses a write that waits between the gateway and the log.

**Open.** A resend still applies again after a move to another cluster, or if the source is dropped within those 5 minutes. Copying the retry tables needs a way to list them, a second routing key because only a hash of the ID is stored, and an incremental transfer of millions of entries to stay within the pause. That was not built. A partly committed resend reports only the skipped keys of its remaining rows.

**Cost.** One more log round trip for each recent predecessor, only for writes with a `request_id`. The median of 300 sequential inserts after two switches was 5.2, 6.7 and 5.3 ms, against 6.1, 4.6 and 5.0 ms for 7578b9bf, on a loaded machine. Those writes fail retryably while a predecessor's log is unavailable. A row write pays one comparison, and a log snapshot has one more field. Log time stands still while a whole group is down, so [shortly after a switch back](outage-after-switch-back.md) such an outage can make a retry fail finally although it is new. `TestSimulationWithFences` showed that at seed 55, and now permits this refusal.

**Test.** `TestResendAppliesOnceAcrossSwitches`, `TestResendWritesOnlyTheRowsThatTheSourceHasNotCommitted` and `TestLateWriteUndoesNoTakedownAfterASwitchBack`. `TestResendAppliesOnceAfterThePurgeOfItsSource` is expected to fail.
