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
An existing index is [calibrated again](calibration-after-scale-out.md) after the upgrade.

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
The [first calibration](../index-calibration.md#queries) also judged a set's share, rounded up, and raised the cost of 360 million rows on nine sets by 27%. Neither that scale nor real embeddings were measured again.

## More sets, and a target of 0.99

An independent test (model-run) then found 0.94-0.96 for 0.95 and 0.97-0.98 for 0.99 with the outliers on 5 to 10 nodes. In process, 8 and 16 sets missed both targets on both kinds of rows.
A sweep of fixed difficulties separated the misses that the calibration could have prevented from the others.

| Cause | Fix | Alone, in process with 400-600 queries |
|---|---|---|
| The calibration took a search at 2.5 above the difficulty for the exact one. Beside a dense cluster, that search still has about half of the misses | A margin of 5 | Dense on 8 sets: 0.923 to 0.954. Outliers on 16: 0.937 to 0.946 |
| With over 10 sets, it divided the misses of a set's first hit by 1, although fewer hits outlast the merge | It divides by their mean number | On 16 sets, after the above: outliers 0.963, dense 0.909 to 0.933 |
| An estimate's error grows with its row's norm, so the outliers stayed at 0.984-0.989 for 0.99 even at a difficulty of 6 | [More effort for high targets under `dot`](recall-mixed-density.md#high-targets-under-dot) | 0.977-0.984 to 0.992-0.994 on 8 and 16 sets |
| On five nodes, the leader could calibrate on the largest set | [At most the mean size](calibration-after-scale-out.md) | Not measured alone |

Real clusters, with 600 queries and standard errors up to 0.004. A cell has the ranges over two seeds, at targets of 0.95 and 0.99.

| Query nodes | Outliers before | After | Dense before | After |
|---|---|---|---|---|
| 2 | 0.945-0.963, 0.976-0.982 | 0.953-0.963, 0.989-0.993 | 0.962-0.970, 0.994 | 0.969-0.970, 0.994-0.995 |
| 5 | 0.948, 0.974-0.976 | 0.956-0.963, 0.991-0.993 | 0.965-0.972, 0.988-0.993 | 0.979-0.985, 0.995-0.996 |
| 10 | 0.948-0.949, 0.974 | 0.961-0.964, 0.992-0.993 | 0.956-0.965, 0.985-0.987 | 0.973-0.978, 0.990-0.993 |
| 16 | 0.956-0.961, 0.977-0.980 | 0.957-0.964, 0.990-0.993 | 0.927-0.943, 0.972-0.983 | 0.963-0.972, **0.984**-0.992 |
| 32 | 0.957-0.963, 0.980-0.982 | 0.966-0.967, 0.990-0.993 | 0.929-0.938, 0.971-0.975 | 0.960-0.973, **0.983-0.987** |

The 0.989 is within one standard error of its target, so the outliers meet 0.99 with no reserve. Four new sets of 48 to 128 dimensions on 6 nodes had at least 0.971 and 0.994.

**Cost.** The calibration took 1.0 to 1.55 times as long in the runs on up to 16 nodes, and about a second on 2 million easy rows, as before. Generated rows scan 3-4% more lists on up to 8 sets, and 27% more on 16.
Dense rows on 8 sets scan 1.8 times as many. The near-duplicates of the unit tests keep their difficulty. Real embeddings were not measured.

## A dense cluster on 8 or more sets

Gateways now correct this miss [by feedback](../recall-feedback.md).

In process, with 5% dense rows and 400 queries:

| Difficulty | 8 sets | 16 sets |
|---|---|---|
| Calibrated | 0.954, **0.984** | **0.933, 0.975** |
| 6, the highest | 0.971, 0.991 | **0.945, 0.978** |

So on 16 sets no calibration can reach either target, not even one over all sets. On 8, the highest difficulty barely reaches 0.99, and triples the lists of the default target.
The remaining misses probably arise because a small planning set often holds none of the neighbors outside the dense cluster, and so cannot tell the other sets how far to rescore.

| Failed attempt | Result |
|---|---|
| The planning set completes its own top 10 | Outliers on three sets: 0.922 instead of 0.912 |
| Rescore two errors of a wide list instead of one | Dense: at most 0.001 more |
| Rescore for every wide list, whatever its distance | Dense on eight: 0.942 instead of 0.939. Among clusters of mixed density, up to 2.2 times the rescored rows |
| The two changes of the calibration above | They leave the first row of this section's table |
| The effort for high targets under `dot`, for every metric | Dense at 0.99: 0.989 instead of 0.984 on eight sets, and 0.968 instead of 0.963 on 16 |

Not tried: a bound for each row's own error. It would also skip the dense cluster, but needs another kind of plan.
