# A grouped hybrid search returned half of its hits

**Found by** an independent model-run test. Over shoots of 100 photos, a hybrid search with `group_by` and a `top_k` of 20 returned 10 hits. A short page is the last one, so the other groups were never shown.

**Cause.** The gateway cut the fused rows to `candidate_count` before it grouped them. The manual states that cut only for `rank_by`. The model in `test/reranking_test.go` made the same cut, so no test noticed.

**Fix.** A fusion keeps all rows of both rankings. The model was corrected too.

**Cost.** None was measured. The gateway had already received and sorted those rows.

**Test.** `TestCandidateCountLimitsEachRankingAndClearsExactForRankBy`. The original case returns 20 of 20 hits.
