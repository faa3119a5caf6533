# Excess counts delay or refuse other reads

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** Counts and facets pass no overload control. An excess of them can fill `--max-pending-reads`, so they time out, and searches and versioned deletes of other collections get 429.

**Cause,** by reading. `countRows` passes no search gate, `countMatches` is never refused as costly, and `admitRead` has one limit for all reads. The [memory budget](../read-memory-budget.md) refuses counts only by their size.

**Test.** `TestExcessCountsRefuseNoCheapRead`, expected to fail.
