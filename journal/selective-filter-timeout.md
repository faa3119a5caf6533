# A selective filter timed out after the fix of its pages

**Found by** an independent test of the search fixes (model-run). With 4 million rows and a filter without signatures that passes 40,
`contains` took 5.3-6.9 s instead of 0.4 s, and `matches` exceeded the deadline of 10 s.

**Cause.** [Prefiltering](pages-signature-columns.md) had replaced an exact scan. It read every row in the order of the lists, at 2.4 us a row, on one core.
Its cost had been measured only at 200,000 rows.

**Fix.** A prefiltered search first evaluates its filter in stored order on all cores, and the scan of the lists skips the other rows by a bit set.
A round of a grouped search does the same for its full groups once they have rejected too many rows. The lists still rank the hits, so no page changes.

**Failed attempt.** Delaying that pass until the scattered reads had cost as much nearly tripled the worst case: `matches` took 6.4-6.7 s, and 2.2-2.5 s on d25c06e.
The first attempt of the search has already shown that scattered reads do not suffice.

**Tests.** `TestPagesOfASelectiveFilterAreTheSameWithoutSignatures` bounds the new `veclog_query_list_rejected_rows_total`; `TestPrefilterSelectsTheMatchesOutsideFullGroups`.

**Cost.** The pass evaluates the filter on every row that the attribute indexes allow. The exact scan skipped rows that were too distant, which was cheaper for a costly filter with thousands of matches.
