# Under `l2`, the index missed a few short rows

**Found by** an independent model-run test. With 4 to 40 rows of norm 0 to 0.6 among 152,000 unit rows, queries of another topic had a recall as low as 0.52. A zero placeholder sufficed.

## Cause

A program printed the list of each missed row. 261 of 274 were in lists that the search had not scanned, at ranks such as 533, 730 and 929.
A short row joins the list of the rows with its direction. Its residual was 1.4 to 1.6 radii, and an [outlier](../index-outliers.md) needs 2.
But that residual points at the origin, and so towards every query that is far from the list: the row had a distance of 1.13, and its centroid one of 1.84.

## Fix

An *inner row* is far nearer to the origin, or to the center of the rows, than the rows of nearly all lists. It counts as an outlier, so the existing scan of outliers finds it.
Both distances are estimated from the entry, so loads from index files need no vectors, and no format changes.

| Attempt | Result |
|---|---|
| A lower limit on the residual | Rejected on paper: a row of norm 0.6 has a usual residual |
| For local lists, only the triangle inequality | At 16 dimensions most lists are local. Unit rows filled the table of 512 lists, and searches scanned 35% more |
| A squared distance below 0.6 times the 2% quantile of the lists | It found the short rows, but also usual Gaussian ones. Their searches scanned up to 85% more lists |
| **That limit on the distance, times the ratio of the quantile to the median** | 30 sets without such rows, of 4 to 768 dimensions, scanned as many lists as before |

These are 200 searches in process on three mirror sets, without feedback. Cells have the recall and the lists of a set.

| Rows | Further rows | Before | After |
|---|---|---|---|
| 152,000 of 64 dimensions | 12 of norm 0.3 | 0.634, 360 | 1.000, 371 |
| | 4 zeros | 0.920, 337 | 0.998, 337 |
| | 40 of norm 0.6 | 0.916, 395 | 0.998, 435 |
| | 100 of norm 0.75 | 0.995, 324 | 0.998, 400 |
| 60,000 with a mean far from the origin | 12 of norm 0.3 | 0.839, 405 | 0.999, 414 |
| 60,000 around another point | 12 at 0.3 from it | 0.631, 386 | 1.000, 399 |
| 60,000 of 256 dimensions | 12 of norm 0.3 | 0.933, 1,132 | 1.000, 1,135 |
| | 100 of norm 0.85, which are no inner rows | 0.966, 823 | 0.966, 823 |
| | 1,000 of norm 0.4 | 0.984, 601 | 0.996, 1,294 |

The first version panicked in `TestSettlingLocatesNoRowInAListThatIsAboutToBeFreed`: a list of a replaced extension can be rewritten with a codebook that lacks its index.
The earlier test for outliers had the same fault, but read the list's node only for a row with a long residual. Such a list is no longer measured.

**Cost.** Under `l2`, writing an entry takes 10 to 220 ns more from 64 dimensions on, and up to 0.9 µs more at 16 and 32, where encoding a row takes 4 µs or more. A codebook has 8 more bytes a list. Real embeddings were not measured.

**Limits.** The table holds 512 lists, and prefers those with the longest residuals. Slightly short rows, and rows in the direction of the mean under `cosine`, are [still missed](recall-of-slightly-short-rows.md).

On a real cluster, the original rows now have a recall of 1.00 without any change of the effort.

**Tests.** `TestRecallHoldsUnderL2IfAFewRowsAreNearTheOriginOrTheCenter`, `TestOnlyShortRowsAreInnerRows`.
