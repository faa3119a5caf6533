# Searches in a wide shoot of a new topic stop too early

**Found by** `veclog bench recall --query-nodes 16 --query-count 2000`. On 8 pairs, `shoots/fresh/unfiltered/top-10` had a recall of 0.949 and `shoots/fresh/excluding/top-10` 0.947, in two runs each. Two pairs had 0.984.

**Cause.** A shoot of 512 photos with a spread of 0.3 forms no group if the codebook lacks its topic, and lies in many lists. Those in the first 12 fill the sample, so the stopping score passes at once.
Shoots calibrate to the lowest threshold, and a search of a new topic lost that discount only beyond the usual number of lists.

In process, on 8 sets, the searches that stopped at 12 lists had a recall of 0.87-0.93. Those that went on to the [drifted blocks](../index-drifted-search.md) had 0.99. Cells have the recall of three seeds, with 1,500 queries each.

| Rule | Recall | Entries, relative |
|---|---|---|
| Before | 0.946, 0.943, 0.964 | 1 |
| Halve the score's gaps for a drifted query | 0.946, 0.943, 0.964 | 1.04-1.26 |
| **Withdraw a negative threshold offset from the first list on** | 0.967, 0.978, 0.991 | 1.18-1.20 |
| Both | 0.968, 0.981, 0.991 | 1.25-1.48 |

**Fix.** The third rule, for every query that its own list describes worse than 99% of the training rows. The two cells now have 0.977. `keywords/fresh/keyword-10%/top-10` on two pairs rose from 0.965 to 0.990.

**What remains.** With one seed, most of the remaining misses were rows whose first estimate exceeded the plan's slack, which only the planning set's best row determines.

**Test.** `TestRecallHoldsInWideShootsOfANewTopicAtTheLowestThreshold`.
