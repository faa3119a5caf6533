# A costly filter with thousands of matches can time out (open)

**Found by** an independent test of the search fixes (model-run), on two query nodes that shared 4 cores. It is a regression from d25c06e, in time only.
The tester measured `attributes.title.matches("(?i)sunset")` with 4,000 matches, in three searches each:

| Rows | d25c06e | Now | Now, with `exact` |
|---|---|---|---|
| 2 million | 0.8-0.9 s | 8.5-9.9 s | 0.2 s |
| 3 million | 1.3-1.5 s | 504 after 10 s | 0.2 s |

With 8,000 matches in 4 million rows, both builds took 0.9-1.6 s.

**Cause.** The [prefilter](selective-filter-timeout.md) evaluates the filter on every row that the attribute indexes allow.
The exact fallback of d25c06e evaluated it only on rows near enough to enter the top k.

**No fix was attempted,** because the find came too late to measure one. The options:

- Predict from the accepted and rejected rows of the first attempt whether the lists finish early, and then defer the pass through `Query.SelectRows`.
  Hits do not depend on that choice, but it needs new counts from the failed attempt and a measured threshold.
- Always deferring the pass nearly tripled the time of a filter with few matches in an earlier attempt.
- Restoring the exact fallback would restore [wrong pages](pages-signature-columns.md), which is worse.

**Test.** `TestPrefilterDoesNotEvaluateMostRowsOfAFilterWithManyMatches` is an expected failure. It shows the cause, not the timeout:
it counts the rows that the prefilter rejects before any list is scanned. A fix by prediction must also give it the counts of a first attempt.
