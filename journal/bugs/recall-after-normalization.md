# Searches missed every neighbor after the rows were normalized

**Found by** an independent test (model-run). Under `dot`, 160,000 rows of norm 300 were overwritten with their unit vectors. For some seconds, up to 36 of 200 searches returned none of their 10 nearest rows.

**A wrong guess** was a race with the extension that such rows trigger, because the fault depended on timing. The timing only decides how many searches run before that extension serves.
A codebook that is trained on the long rows and holds the short ones shows the fault in process, on one goroutine.

## Causes

At the scale of the old codebook, all new rows are near-duplicates at the origin. They share a few lists and nearly the same codes, so an estimate's error is many times the differences between their distances.

1. **Rescoring trusted the errors that it had seen.** Similar rows have similar errors, so the order of the estimates groups the rows by topic. If the first topic had a small error, or its best rows came early,
   both terms of the stopping rule looked like strong evidence. The next topic, which held the neighbors, was never rescored.
2. **Equal estimates were taken for identical vectors.** At a norm of 100,000, thousands of different rows have one float32 estimate, and all but the first 1,024 were hidden.

## Fix

Neither term of the rule counts for more than the span of the exact distances beyond the last hit, in units of the error. That error is the greater of the measured one and the one that the radii of the lists predict.
Such a search now continues until it becomes an exact scan. Rows with equal estimates are hidden only if the first and the last kept row have the same vector.

| Rule | Searches with under 5 of 10 neighbors, of 200 at norm 300 |
|---|---|
| Before | 44 |
| Stop only if the span exceeds the measured error, and cap the distance term by the span | 9 |
| **Cap both terms, with the predicted error** | 0, and also at norms of 30 and 100,000 |

**Cost.** In the engine's recall tests, searches scan the same lists and rescore 0 to 17% more rows, the most under `dot`.
Queries that are far from all rows pay more, because their errors really are close to the differences between the rows. In process, with 150 queries, before and after:

| Rows, queries | Metric | Recall | Rescored rows |
|---|---|---|---|
| 80,000 CLIP images, text queries | Cosine | 0.973, 0.979 | 3,292, 3,445 |
| | Dot | 0.961, 0.977 | 1,182, 1,436 |
| 60,000 text embeddings, queries of a generated topic | Cosine | 0.985, 0.999 | 5,035, 9,549 |
| | Dot | **0.939**, 0.985 | 1,023, 2,264 |

Among 200,000 rows in shoots on three mirror sets, such a topic's queries rescored 20,454 rows instead of 5,171. The predicted error adds at most 2% to the table's rows; the rest comes from the cap itself.

**Test.** `TestSearchDistrustsCodesThatCannotTellRowsApart`.
