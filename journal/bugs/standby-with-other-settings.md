# A standby had another metric or outdated indexes

**Found by** an independent model-run test of 7578b9bf.

**Symptom.** After a failover or a switch, a search returned none of the former top 10, a keyword search found 0 of 20 rows, or it failed for lack of a text index.

**Cause.** The mirror compared only the dimension, and created missing indexes once, at its start.

**Fix.** It refuses another metric, and a successor whose vectors the target would round without `--vector-type`. A first version refused that for a demoted target too, which stopped a switch back to a `float16` collection in a soak test. Every 5 s, and under the fence, it creates missing indexes, replaces a text index with other settings, raises the recall target and the retention, and copies a missing snapshot schedule.

**Cost.** About ten small calls every 5 s. A target can no longer have other text settings than its source until it is promoted.

**Test.** `TestStandbyReceivesLaterIndexSettings` and `TestStandbyFollowsOnlyTheSuccessorOfItsSource`.
