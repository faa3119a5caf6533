# A costly filter with thousands of matches timed out

**Found by** an independent test of the search fixes (model-run), on two query nodes that shared 4 cores. It was a regression from d25c06e, in time only.
`attributes.title.matches("(?i)sunset")` with 4,000 matches in 3 million rows got 504 after 10 s, where d25c06e took 1.3-1.5 s.

**Cause.** The [prefilter](selective-filter-timeout.md) evaluated the filter on every row that the attribute indexes allow.
The exact fallback of d25c06e evaluated it only on rows near enough to enter the top k.

**Fix.** A filter that needs the interpreter, or has over 64 tests, is evaluated only on the rows of the lists that the search is about to scan. Each step covers half as many lists again,
and is a pass in stored order on all cores that tests no row twice. Hits do not depend on it.

| Other option | Verdict |
|---|---|
| Defer the whole pass until scattered reads have cost as much | It nearly tripled the time of a filter with few matches in an earlier attempt |
| Predict from the first attempt whether the lists finish early | Not built. It needs a threshold, and the other case stays on one core |
| Restore the exact fallback | It would restore [wrong pages](pages-signature-columns.md) |

**Tests.** `TestPrefilterDoesNotEvaluateMostRowsOfAFilterWithManyMatches`, `TestPrefilteredSearchSelectsAmongLittleMoreThanItsScannedRows`.

**Cost.** `matches` on 3 million rows of 16 dimensions, with two query nodes on a loaded machine. Cells have the wall time and the query nodes' CPU time of three searches in one run:

| Matches | d25c06e | Before the fix | Now |
|---|---|---|---|
| 4,000 | 0.5 s (1.1-1.4 s) | 3.8-4.8 s (28-29 s) | 0.8-1.6 s (2.6-6.7 s) |
| 4,000, grouped | 0.6-0.7 s (1.1-1.7 s) | 4.0-4.4 s (14-15 s) | 1.1-1.2 s (2.7-3.5 s) |
| 500 | 0.5-0.6 s (1.9-2.7 s) | 3.4-3.6 s (24 s) | 1.9-2.7 s (11-17 s) |
| 40 | 2.1-2.7 s (14 s) | 3.5-4.6 s (24-25 s) | 3.5-5.2 s (24-26 s) |

Such a search stays slower than in d25c06e. It must find 128 matches to rank them as a mirror with signatures does, where an exact scan needs about `top_k`. `exact` is the faster choice for it.
