# Recall of long rows before the first calibration

**Found by** an independent test of the calibration (model-run), as a suspicion from reading the code. On 6 query nodes with the [outliers](recall-outliers-and-dense-cluster.md), indexed searches had a recall of 0.894 for a target of 0.95
(605 queries, standard error 0.006) during the 3 to 4 s until the index was `ready`.

**Cause.** An uncalibrated index assumed a difficulty of 2. That had been the highest, until the calibration was extended to 6.

**Fix.** It assumes the highest difficulty, without a constant of its own. The same run then had 0.968.
Exact searches until the calibration were rejected: an index of 0daf24f has no calibration, and is already in use when its upgrade ends.

**Cost.** Until the first calibration, a search of 200,000 generated rows scans 806 lists instead of 247, and 69 afterwards. On eight sets, those are 1,306, 303 and 74.
On 2 million rows of 64 dimensions, the median search took 2.4 and 2.5 ms for about a second, against 0.7-1.0 ms afterwards and 4.7-4.9 ms for an exact one.

**Tests.** `TestRecallHoldsUnderDotIfAFewRowsHaveFourTimesTheNorm` had 0.906 without the fix. `TestSearchesAssumeTheHardestDataUntilTheFirstCalibration`.

## A regression in upgrades from 0daf24f

**Superseded:** no cluster serves at that feature version any more, so this fix and its test were removed.

**Found by** an independent test of this fix (model-run). The author had accepted this cost without measuring it. An index of 0daf24f went from a difficulty of 0 to 6 when the feature version rose.
At a quarter of the capacity, 77-95% of the searches were then refused for 12 to 18 s, on 1 and 2 million rows.

**Fix.** A node remembers the index that it has served without a calibration, and keeps those rules until the first one. So only lists that replace exact searches assume the highest difficulty.
That also covers a codebook that first reaches 100,000 rows in a retraining. The same runs then refused nothing, and the calibration took 4.4 s. The new index above still had 0.967.

**Cost.** Such an index keeps its former recall for those seconds. A node that starts within them uses the highest difficulty, so its results can differ from its mirror's until the calibration.

**Test.** `TestServingIndexKeepsItsDifficultyUntilTheFirstCalibration`.
