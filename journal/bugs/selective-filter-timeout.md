# A selective filter timed out after the fix of its pages

**Found by** an independent test of the search fixes (model-run). With 4 million rows and a filter without signatures that passes 40,
`contains` took 5.3-6.9 s instead of 0.4 s, and `matches` exceeded the deadline of 10 s.

**Cause.** [Prefiltering](pages-signature-columns.md) had replaced an exact scan. It read every row in the order of the lists, at 2.4 us a row, on one core.
Its cost had been measured only at 200,000 rows.

**Fix.** A prefiltered search first evaluates its filter in stored order on all cores, and the scan of the lists skips the other rows by a bit set.
A round of a grouped search does the same for its full groups once they have rejected too many rows. The lists still rank the hits, so no page changes.

**Failed attempt.** Delaying that pass until the scattered reads had cost as much made the worst case costlier: `matches` took 28-32 s of CPU time instead of 18-21 s.
The first attempt of the search has already shown that scattered reads do not suffice.

**Tests.** `TestPagesOfASelectiveFilterAreTheSameWithoutSignatures` bounds the new `veclog_query_list_rejected_rows_total`; `TestPrefilterSelectsTheMatchesOutsideFullGroups`.

**Cost.** The original case, with three searches each on a loaded machine, as wall time and the query nodes' CPU time:

| Filter | d25c06e | Now |
|---|---|---|
| `contains` | 0.3-0.4 s (0.9-1.2 s) | 0.5-0.7 s (1.6-1.9 s) |
| `key.endsWith` | 0.3-0.4 s (0.7-0.8 s) | 0.4-0.5 s (0.7-1.0 s) |
| `matches` | 4.3-5.3 s (11-14 s) | 4.7-6.8 s (18-21 s) |

That pass evaluated the filter on every row that the attribute indexes allow, so a costly filter with thousands of matches [timed out](prefilter-evaluates-all-rows.md).
