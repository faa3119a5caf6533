# A query of a new topic misses neighbors if a filter excludes that topic

**Found by** `bench recall` at 768 dimensions, with 200 or 500 queries a cell and `--measurement-timeout 0`. f4540a21 has the first two failures too, and was not run on the third.

| Cell | Recall | Below 0.5 | Vectors | Now |
|---|---|---|---|---|
| `clustered/fresh/excluding/top-10` | 0.889 | 6.0% | 44,100 | 0.997, none below 0.5, and 1,080 vectors |
| `clustered/fresh/correlated-2%/top-10` | 0.928-0.941 | 0 | 1,200-1,500 | 0.974, and 1,600 vectors |
| `clustered/held-out/grouped/top-100` | 0.942 | 0 | 15,600 | 0.998. It had [another cause](recall-beyond-the-first-cluster.md) |

**The first cell's neighbors are in another new topic**, whose tails have a cosine of about 0.15 with the query's. That is below what a sketch shows significantly, so its estimate was [shrunk](../rescoring-by-bounds.md#texts-among-images) towards 0.
A scan of all lists still had 0.937 in process. The estimate of a row with three times the usual tail is no longer shrunk, which gives 0.994 there. A limit of twice that tail made CLIP text queries scan 61,500 entries instead of 45,600. `TestRecallHoldsIfTheNeighborsAreInAnotherNewTopic` covers that.

**The second cell's neighbors are in a few old clusters.** Every missed row had been scanned, and its estimate was too high. The query is nearly orthogonal to the old rows, so its neighbors are largely those whose tails happen to be most parallel to its own.
Shrinkage removes three quarters of that cosine. Its margin suits an arbitrary row, but not one that is selected for its cosine.

| Option | The cell | `TestRecallHoldsForANewTopicWithAFilterForFewOldOnes` | Vectors of CLIP text queries |
|---|---|---|---|
| Before | 0.941 | 0.934 | 293 |
| Up to 35% more margin if a remote query rescores over 32 rows a hit | 0.964 | 0.979 | 406 |
| The same if the margin exceeds three times the hits' lead over the last one | 0.970, but `excluding/top-100` read five times the vectors | 0.976 | 361 |
| More margin for a shrunk cosine if the tail is over 90% of the query | 0.948: a larger head left the tail 90% | 0.970 | 299 |
| **The same if the tail's squared norm is over 10 to 20 times the usual one** | 0.974 | 0.970 | 292 |

That ratio is 26 to 60 in these clusters and at most 9.3 for CLIP texts. **Its limits are fitted to those two kinds of data**, and a query below them that has only unrelated rows may still lose over 3% in rescoring.
The cell's queries are of five topics, whose errors are correlated, so it varies: another seed gave 0.959.
`clustered/fresh/grouped/top-10` has the same kind of neighbors. It rose from 0.974 to 0.990, and reads 50,000 vectors instead of 35,000.
