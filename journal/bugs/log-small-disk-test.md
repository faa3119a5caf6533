# The small-disk script failed at seed 173

**Found by** a run of the scripted log simulations with other seeds (model-run).

**Cause.** The test was wrong. It took the first node that led after the full one as the final leader. At seed 173 that was the third node of the placement, which had become eligible before the second.
Three seconds later the group moved to the second, as designed.

**Fix.** `TestSmallDiskLosesLeadershipAndStopsOnlyAStalledShard` waits for the preferred successor, and fails if the full node leads meanwhile. Its other checks are unchanged. Seeds 1 to 1,000 pass.
