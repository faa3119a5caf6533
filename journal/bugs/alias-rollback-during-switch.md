# A rollback during a pending alias switch succeeded without an effect

**Found by** an independent test of the [switch in two transactions](alias-switch-back-token.md) (model-run). That change had caused it.

**Symptom.** Beside a dead gateway, a switch to `v2` waited 2 s. A call for the current target `v1` started later, returned later and succeeded, but the alias named `v2`, in 3 of 3 runs.

**Cause.** The second call had nothing to change when it decided. It then waited for the dead gateway's lease, during which the first call committed.

**Fix.** While an alias has an announcement, such a call waits first and then decides, like a switch. It also removes the announcement, so a switch that is still running must announce itself again, and then returns last. [Without a call ID](alias-late-attempt-announces-again.md), it fails retryably instead.

**Cost.** If the other switch commits meanwhile, the rollback waits twice: 4.2 s beside a dead gateway. The script of the find now ends at `v1` in 3 of 3 runs.

**Test.** `TestRollbackDuringAPendingSwitchIsDecidedAfterIt` failed before the fix.
