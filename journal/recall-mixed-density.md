# Open: recall of remote queries among clusters of mixed density

**Found by** an independent test of searches (model-run): 0.915-0.928 at a target of 0.95, in one run of 100 queries.

**Reproduction.** 90,011 rows of 64 dimensions in 100 clusters, with deviations from 0.001 to 2, and 500 queries of each kind:

| Setting | Ordinary | Own cluster filtered out | Negated | Work of a negated query |
|---|---|---|---|---|
| Calibrated (difficulty -2) | 0.984 | 0.942 | 0.939 | 77 lists, 94 rescored rows |
| Difficulty 0 | 0.984 | 0.952 | 0.952 | 107 lists |
| Difficulty 12 | 0.987 | 0.969 | 0.970 | 1,161 of 1,516 lists |
| Rescoring evidence 6 instead of 5 | 0.987 | 0.949 | 0.942 | 132 rescored rows |
| Rescoring evidence 8 | 0.989 | 0.956 | 0.944 | 244 rescored rows |

**Cause.** Half of the misses remain when most lists are scanned, so they arise in rescoring, which the calibration does not measure.
The rescoring rule assumes one standard error for all rows, which probably understates that of the wide clusters.

**Why it is open.** No affordable setting reached the target with a margin, and each slows other searches too. An error bound for each row was not built.

**Test.** `TestRecallHoldsForRemoteQueriesAmongClustersOfMixedDensity` is expected to fail.
