# The limit on a facet's values shrinks with the node count

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** The query nodes share the 16 MiB for equally frequent facet values, so 4.8 MB of them get a 400 on six nodes, but not on two. Narrow the filter.

**Cause,** by reading. `readCounts` divides the 16 MiB among the nodes by their shares of the shards. Keys are hashed, so each node has nearly all values.

**Test.** `TestFacetLimitDoesNotDependOnTheNodeCount`, expected to fail.
