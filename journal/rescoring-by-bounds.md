# Rescoring by confidence bounds

## Problem

[Rescoring](index-stopping.md#rescoring) stopped by the errors of the rows that it had read. Those rows are chosen for their low estimates, so their errors exceed the true ones, most of all where the codes are noisy.
One error also stood for all rows, which needed rules for wide lists, for `dot`, for remote queries and for shared errors. A CLIP text query read 3,200 of 110,000 images, and a query beside a dense cluster 4,000 rows.

Unless stated, figures come from the engine in process, with 600 queries for a top 10. Counts repeat within a few percent. The machine was too busy for times.

## Each row's own error

A code's error is that of a random projection. It is normally distributed, with a deviation that is the row's stored scale times the norm of the query's residual. For CLIP text queries, this predicted 0.0103-0.0178, and 0.0099-0.0174 was measured.
The scan already multiplies a sum by that scale, so adding a constant to the sum lowers each estimate by 1.8 of its own deviations, at no cost. Rescoring then ends when the next estimate exceeds the last hit. No stored byte changes.

| Rows, queries | Vectors before | After | Recall before | After |
|---|---|---|---|---|
| Text, held out | 47 | 39 | 0.979 | 0.975 |
| A dense cluster at the mean | 4,040 | 117 | 0.968 | 0.984 |
| The same on 16 mirror sets | 3,910 | 277 | **0.934** | 0.982 |
| Clusters of mixed density, negated rows | 1,130 | 87 | 0.994 | 0.990 |

The recalls include the new [rule for lists](list-stopping-rule.md). A margin of 2.2 gave text 0.003 more recall for 30% more vectors.

## Texts among images

In the principal components of the images, 45% of a text query's squared norm lies in the last 12 of 512, where the images do not vary. That part adds error and no signal.
A NumPy model of the codes gave these depths for 97% of the neighbors:

| Estimate | Present codes | A sketch of 176 further components | A sketch of 432 bits |
|---|---|---|---|
| Plain | 5,034 | 3,128 | 2,717 |
| From the query's residual to 0.3 of the centroid | 1,971 | 287 | 308 |
| The query filtered by the rows' covariance | 554 | 400 | 234 |

The last two columns need a new format, and the last row a stored covariance, which would hide rows that later arrive in the filtered directions. Neither was built, because two changes to the query alone came close:

- **Magnification.** If all rows have a norm of 1, five times the query ranks them alike, and its residual from a centroid is relatively shorter.
- **Shrinkage.** The sketch's estimate is multiplied by about 0.36 for a query with an unusual tail, unless it exceeds 3.5 errors.

| Change, in the engine | Vectors | Recall |
|---|---|---|
| Before | 4,809 | 0.988 |
| Bounds and shrinkage | 1,868 | 0.970 |
| A magnification of 2, 3, **5** or 10 | 482, 343, **293**, 288 | 0.965, 0.962, **0.963**, 0.954 |
| With groups of near-duplicates | 618 | 0.968 |
| **Half of a group's slack for such a query** | 365 | 0.968 |

**A mistake:** the first version computed the best magnification from the query's own list. That list is often a wide one of images of text, so half of the queries got none.

**Another:** it applied only under `cosine`, and `bench recall` then showed no gain at all, because it uses `l2`. Under `l2`, the estimate of a shorter row would be too high. A node therefore checks each row that it encodes, and each block of an index file says whether all its rows have a norm of 1.
A first version sampled 4,096 rows instead of changing those files, and so could miss a rare short row. Estimating the norms from the codes was rejected on paper, because their error exceeds the differences that matter.
Files of earlier releases lack the flag, so their collections read more vectors for such queries until the next training.

`bench recall` ran on 110,000 images and two mirror sets, alternately with 362a797c, on a busy machine:

| Text queries | Recall | Vectors | Query CPU, ms |
|---|---|---|---|
| 362a797c | 0.967 | 3,265; 3,237; 3,272 | 9.0; 7.8; 6.5 |
| Now | 0.975 | 484; 485; 482 | 4.8; 3.2; 4.1 |

**The targets of 300 vectors and 0.4 times the CPU are missed**: each set reads for its own best eight hits, and the lists now take most of the time. Under `dot`, one set reads 660 vectors instead of 2,056.

## Near-duplicates of the query

The scan assumes that a row's tail has at most a usual cosine with the query's, and refinement could only raise an estimate. A near-duplicate's tail is parallel, so its bound was no bound, and 5% of the queries inside shoots were below 0.5.

| Attempt | Result |
|---|---|
| Raise the limit by twice the hits' mean excess over their distances | No change: the hits are members of groups, which have no such estimate. It remains for rows outside groups |
| Let refinement lower an estimate only beyond 1.5 errors of the sketch | No change |
| Let it always do so, and refine every row within the greatest such excess of the limit | 0.8% below 0.5. But an own-vector search in a new topic refined 34,000 rows, and 240,000 with a filter |
| **Refine up to twice the best row's excess above that row** | 0.03% below 0.5, and 5,000 refined rows |
| The same, fixed after the first 12 lists | 1.1% of a new topic's held-out queries were below 0.5, against 0.4% |

## What the tests of other data then found

| Data | Recall | Cause and fix |
|---|---|---|
| A new topic that varies only in the tails | 0.94 | Its rows had the margin of a shrunk estimate |
| The same after rows with equal heads became groups | 0.75, and 0.68 under `dot` | The test for a query inside a group ignored the magnification. Rows with unusual tails are also no longer grouped by their heads |

Both now have at least 0.989. `TestRecallHoldsForATopicOutsideTheProjection` and `TestRecallHoldsForQueriesInsideShootsWithSketches` cover these cases.

`bench production` on rows derived from text embeddings had only 0.955-0.966, where the lab had 0.985. The lab's groups had their source row as the representative, and the benchmark's have none.
Groups then hid 3.3% of the neighbors, which no calibration can see. A slack of 1.4 times the isotropic one took the lab from 0.963 to 0.977, for 20-35% more vectors among groups, and 7% more for CLIP text queries than the figures above.

A target of 0.999 first gave 0.996, even over all lists. The limits that are assumed for tails and groups now grow with the margin, and the margin grows faster above the default target. Text and CLIP then have 0.999.

## Probe sets

A probe set's limit is now a distance: that of the last of the planning set's hits which may outlast the merge. A node follows only a probe set whose estimates have its own version, so releases search independently during an upgrade.
