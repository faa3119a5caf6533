# After a power loss, all reads wait for the term index

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** After a power loss, a shard serves no read until its terms are rebuilt, for up to a minute, even without a filter or another replica.

**Cause,** by reading. `writeState` renames without fsync, and `restoreState` deletes all term files beside an empty state file. `Shard.AddRebuiltRows` then keeps each shard detached from its log until every column is built. In one run, searches failed for 28 s after the processes had started.

**Test.** `TestReadsWithoutAFilterDoNotWaitForTermsAfterAPowerLoss`, expected to fail.
