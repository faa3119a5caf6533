# Recall of long rows before the first calibration

**Found by** an independent test of the calibration (model-run), as a suspicion from reading the code. On 6 query nodes with the [outliers](recall-outliers-and-dense-cluster.md), indexed searches had a recall of 0.894 for a target of 0.95
(605 queries, standard error 0.006) during the 3 to 4 s until the index was `ready`.

**Cause.** An uncalibrated index assumed a difficulty of 2. That had been the highest, until the calibration was extended to 6.

**Fix.** It assumes the highest difficulty, without a constant of its own. The same run then had 0.968.
Exact searches until the calibration were rejected: an index of 0daf24f has no calibration, and is already in use when its upgrade ends.

**Cost.** Until the first calibration, a search of 200,000 generated rows scans 806 lists instead of 247, and 69 afterwards. On eight sets, those are 1,306, 303 and 74.
On 2 million rows of 64 dimensions, the median search took 2.4 and 2.5 ms for about a second, against 0.7-1.0 ms afterwards and 4.7-4.9 ms for an exact one.
A direct upgrade from 0daf24f has this cost under its full load, which was not measured.

**Tests.** `TestRecallHoldsUnderDotIfAFewRowsHaveFourTimesTheNorm` had 0.906 without the fix. `TestSearchesAssumeTheHardestDataUntilTheFirstCalibration`.
