# A truncated rank_by said `"exact": true`

**Found by** an independent model-run test. Among 1,500 matches, "best sellers first" returned sales of 999, 998 and 997 with `"exact": true`. The same search with `exact` returned 1,499, 1,498 and 1,497.

**Cause.** The flag said only whether a query node had used the index. `rank_by` reorders just `candidate_count` rows, also in a text search and in a collection without an index.

**Fix.** The flag is false whenever `rank_by` had `candidate_count` rows to reorder. That includes a search with exactly that many matches, because the gateway cannot always tell whether a node holds a further one.
A hybrid search without `rank_by` keeps the flag, since `exact` gives it the same candidates.

**Cost.** None.

**Test.** `TestCandidateCountLimitsEachRankingAndClearsExactForRankBy`. The original case passes.
