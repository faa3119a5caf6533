# The readiness of a log node with a hung or full disk

**Found by** an intermittent failure of `TestAcknowledgementRequiresSyncOnMajority` under load, and a code review (model-run).

**Hung disk.** Each `/readyz` waited 2.1 s for a disk probe that was already known to hang. The test needs ten answers from every node within 1.5 s. It passed only if it finished before the next probe began, 5 s after the last.
A request now waits only until the probe is 2 s old. `TestReadinessDoesNotWaitForAProbeThatIsKnownToHang` did not finish without the fix.

**Full disk.** A running voter that dropped appends for lack of space stayed ready, so a rolling restart could stop its groups. It is now unready until 5 s after the last dropped append. `TestVoterWithAFullDiskRestartsAndCatchesUp` checks this, and failed without the fix.

**Not a bug.** A node with a new name is ready before it replaces a dead one, because it has no replicas yet. The manual says to drain the dead node before restarting another.
