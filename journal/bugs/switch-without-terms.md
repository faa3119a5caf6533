# A switch moved all filters to a target without terms

**Found by** an independent model-run test. After `mirror --switch-alias`, 31-53% of the next 20 s of searches failed. A review found the same omission in moves and in `/readyz`.

**Cause.** A mirror did not copy the columns that filters use, and nothing waited for their build.

**Fix.** A mirror copies them while it follows its source, and all three wait for [one status](../build-priority.md#readiness). No search failed in the rerun.

**Tests.** `TestSwitchWaitsForTheTermsThatFiltersOnTheSourceUse`, `TestMoveWaitsForTheTermsOfItsTargetWhileItsSourceHasThem` and `TestLoadIsIncompleteUntilItsTermsAreBuilt`.

**Cost.** A standby keeps a term index, and a switch or a move lasts until that is built. The API has three more fields, which a mirror omits for an earlier gateway.
