# Updates of a counter reordered the hits of a rare word

**Found by** an independent model-run test.

**Symptom.** While the `sales` of the 40 rows with "eiffel" were updated, the word scored as if 109 rows had it, and fell below a word of 55 rows.

**Cause.** A word was estimated once it had 4,096 postings, superseded ones included. A sample of 1,024 postings then held a few live ones, and the estimate took the upper end of their margin.

**Fix.** The sample grows until it has 4,096 live rows or is complete, so a word with fewer on a node is exact. It is tested in batches, so its memory is bounded. The sampled blocks now have varying
offsets, because a fixed stride can meet every run of a file at its oldest rows.

**Cost.** CPU microseconds of one node's statistics for an uncached word, with 200,000 rows of which 5% are superseded, in three alternating runs:

| Word | 7578b9bf | Now |
|---|---|---|
| The 5,000th | 11-13 | 16-25 |
| The 100th | 182-268 | 322-403 |
| The 2nd | 273-452 | 1,080-1,270 |

A word whose postings are nearly all superseded costs a test of each, as its search does. The searches themselves are unchanged.

**Test.** `TestStatisticsOfARareWordAreExactAfterManyUpdates`.
