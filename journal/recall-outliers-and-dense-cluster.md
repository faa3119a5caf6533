# Recall beside a dense cluster, and of a few long rows

**Found by** an independent test of searches (model-run), with held-out, unfiltered queries on 160,000 rows of 64 dimensions. Both sets did worse on three mirror sets than on one, and d25c06e was worse still.

- *Outliers:* under `dot`, 0.2% of the rows are random and have 4 times the norm.
- *Dense:* under L2, 5% or 15% of the rows are near-duplicates at the mean of all rows.

## Causes

**A wrong guess** was the shared plan. In process and at one difficulty, three independent sets were no better: 0.941 against 0.943 (dense), and 0.891 against 0.912 (outliers).

1. **The calibration measured an easier search.** It judged a node's own top 10, of which a third outlasts the merge. The later hits are mostly dense or ordinary rows, which the first lists hold.
   On the dense set it found a difficulty of 0.15 on all rows, -0.6 on a third and -2 on an eighth.
2. **The difficulty ended at 2.** An outlier's list says little about it, and a third of the outliers gives the stopping rule less warning. They need over 3.
3. **In a group of three, it searched two sets together,** although the stopping rules see one.
4. **Rescoring ignored lists that were worth scanning.** A wide list was scanned for a row at 3.5 deviations, but its larger errors counted only for one at 2.5. That lost 2.5% of the dense set's neighbors, which the calibration cannot see.

## Fix

The calibration searches one mirror set as a plan does, counts the misses among that set's share of the top 10, and goes up to a difficulty of 6. Both rules for wide lists use 3.5 deviations.
An existing index keeps its calibration until an eighth of its rows is written, or it is trained again.

Cells have the recall at targets of 0.95 and 0.99 on real clusters, with 600 queries and standard errors up to 0.007. The sets marked *new* were generated after the fixes for causes 1, 2 and 4 had been chosen.

| Rows | Query nodes | Before | After |
|---|---|---|---|
| Outliers | 6 | 0.891, 0.965 | 0.959, **0.983**; again 0.955, **0.982** |
| | 3 | 0.917, 0.975 with only cause 3 left | 0.959, **0.987** |
| | 2 | 0.961, 0.983 | 0.961, **0.985** |
| 15% dense | 6 | 0.925, 0.984 | 0.969, 0.994; again 0.951, 0.990 |
| 5% dense | 6 | 0.928, 0.981 | 0.976, 0.993; again 0.978, 0.994 |
| | 3 | | 0.978, 0.993 |
| | 2 | 0.942, 0.988 | 0.961, 0.991 |
| New: 0.5% outliers, 96 dimensions | 6 | 0.951, 0.988 | 0.970, 0.992 |
| New: 0.3% outliers, 48 dimensions | 3 | | 0.970, **0.989** |
| New: 8% dense, 48 dimensions | 6 | 0.945, 0.992 | 0.982, 0.996 |
| New: 10% dense, cosine, 128 dimensions | 6 | 0.987, 0.996 | 0.989, 0.998 |

The two runs with 15% dense rows were calibrated to 0.8 and -0.1, so the result there is noisy.

**Tests.** `TestRecallHoldsBesideADenseClusterAtTheMean`, `TestRecallHoldsUnderDotIfAFewRowsHaveFourTimesTheNorm`, `TestLeaderCalibratesOnItsLargestMirrorSet`.

## Cost

Query nodes' CPU time for an unfiltered search, on a loaded machine, in one run of 120 queries for each cell:

| Rows | After / before |
|---|---|
| Five sets without a dense cluster or outliers, on 2, 3 or 6 nodes | 0.8-1.2, like the exact searches beside them |
| 3% dense, 2 nodes | 3.8 / 3.0 ms |
| 20% dense, 2 nodes | 36 / 25 ms, where an exact search takes 15. 69 searches became exact instead of 46 |

The outliers on three sets scan about 1,700 of 2,400 lists instead of 1,000. The generator scans 7% more lists on three sets and 12% more on eight.
The [first calibration](index-calibration.md#queries) also judged a set's share, rounded up, and raised the cost of 360 million rows on nine sets by 27%. Neither that scale nor real embeddings were measured again.

## Open

| In process, 300 queries | 8 sets | 16 sets |
|---|---|---|
| 5% dense | 0.939, 0.977 | 0.921, 0.964 |
| Outliers | 0.945, 0.982 | 0.934, 0.977 |

Eight sets had 0.906 and 0.966 on the dense rows before. A likely cause, not confirmed: with so many sets, even a set's first hit is often outside the merged top 10, so the calibration again measures an easier search.
Outliers also miss a target of 0.99 on one set, because an estimate's error grows with its row's distance from the centroid, and the rules know only the list's radius. The first two tests end with expected failures.

| Failed attempt | Result |
|---|---|
| The planning set completes its own top 10 | Outliers on three sets: 0.922 instead of 0.912 |
| Rescore two errors of a wide list instead of one | Dense: at most 0.001 more |
| Rescore for every wide list, whatever its distance | Outliers at 0.99: 0.990 on one set and 0.985 on eight. Dense on eight: 0.942. Among clusters of mixed density, up to 2.2 times the rescored rows |

Not tried: a calibration over all sets, through a gateway, and a bound for each row's own error. The latter would also skip the dense cluster, but needs another kind of plan.

## Open: the calibration is not repeated after a scale-out or an upgrade

**Found by** an independent test of this fix (model-run), on real clusters with the outliers, 24 shards and no further writes. Cells have the recall for a target of 0.95, with one value for each seed and standard errors up to 0.006.

| Change | Before | 70 s after | After dropping and creating the index |
|---|---|---|---|
| From 2 to 6 query nodes | 0.970, 0.971, 0.957 | **0.919, 0.920, 0.895** | 0.951, 0.962, 0.964 |
| Upgrade from d25c06e, on 6 query nodes | 0.895 | **0.899** | 0.963 |
| The same upgrade, with dense rows instead | 0.893 | **0.946** | 0.976 |

One scale-out with 5% dense rows stayed above the target, at 0.965. d25c06e reaches about 0.89 on 6 nodes, so the fix is incomplete, but no regression.

**Cause.** The difficulty depends on the mirror set's share of the shards, which `metapb.Calibration` does not record. `maintainCalibration` repeats only for a new codebook, or once an eighth of the rows is written.

**No fix was attempted,** for lack of time to test one. Sketch: store the calibrated shard count. From feature version 4 on, repeat the calibration if that count is absent, or differs from `len(role.CalibratedShards)` by a sizeable ratio.
A calibration during a move of shards sees only fragments of sets, so it must be repeated afterwards. The ratio and `minRecalibrationDelay` must keep a node's restart from causing calibrations, because pages can overlap across each.

**Workaround.** Drop and create the index once the shards have moved or the upgrade is complete. Searches are exact, and so slower, until it is built.

**Test.** `TestCalibrationIsRepeatedAfterAScaleOutOrAnUpgrade` is an expected failure. It checks whether the leader calibrates, in simulated time, and measures no recall.
