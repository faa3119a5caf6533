# A query of a new topic misses neighbors if a filter excludes that topic

**Found by** `bench recall` at 768 dimensions, with 200 or 500 queries a cell and `--measurement-timeout 0`. f4540a21 has the first two failures too, and was not run on the third.

| Cell | Recall | Below 0.5 | Vectors | Now |
|---|---|---|---|---|
| `clustered/fresh/excluding/top-10` | 0.889 | 6.0% | 44,100 | 0.997, none below 0.5, and 1,080 vectors |
| `clustered/fresh/correlated-2%/top-10` | 0.928-0.941 | 0 | 1,500 | **Open** |
| `clustered/held-out/grouped/top-100` | 0.942 | 0 | 15,600 | **Open**, in one run. It was not examined, and has no test |

**The first cell's neighbors are in another new topic**, whose tails have a cosine of about 0.15 with the query's. That is below what a sketch shows significantly, so its estimate was [shrunk](../rescoring-by-bounds.md#texts-among-images) towards 0.
A scan of all lists still had 0.937 in process. The estimate of a row with three times the usual tail is no longer shrunk, which gives 0.994 there. A limit of twice that tail made CLIP text queries scan 61,500 entries instead of 45,600. `TestRecallHoldsIfTheNeighborsAreInAnotherNewTopic` covers that.

**The second cell's neighbors are in a few old clusters.** The search scans more entries than the filter passes, and rescores a third of those rows, so the misses are probably in the rescoring. Their cause was not found.
`TestRecallHoldsForANewTopicWithAFilterForFewOldOnes` has a recall of 0.934, and is expected to fail.
