# A plan that cut through near-duplicates

**Found by** an independent test of searches (model-run). On three query nodes, with shoots of 24 near-duplicates, recall was 0.951 at every target.

**Cause.** The planning node stopped because of the gap after the shoot, but exported the estimate of its last rescored row. Other nodes dropped the shoot's rows just above that.

**Fix.** The plan ends just below the first estimate that the planning node did not need.

**Test.** `TestPlannedSearchesRescoreAllNearDuplicatesOfTheQuery`, for 2, 3, 4 and 8 sets of shards. The original case now has a recall of 1.000 on 3, 8 and 12 query nodes.

**Cost.** By symmetry, each other set rescores about one more row. Not timed.
