# A facet gets a final 400 while its terms are being built

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** While the terms of a facet or its filter are being built, a facet with very many rare values (580,000 on a node of 840 MiB) gets a 400. Repeat it after the build.

**Cause,** by reading. `facetCounter.addMatches` counts uncovered rows in a table that it cannot prune, and `chargeMemory` reports that table's size as the caller's error.

**Test.** `TestFacetDuringABuildIsNoErrorOfTheCaller`, expected to fail. `TestFacetsBeyondTheNodesMemoryAreRefused` expects the same 400 during a build, so a fix must change it.
