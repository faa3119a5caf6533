# A log node of a second bootstrap blocks the rebuild

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** If an empty log node has joined a mistaken second `bootstrap`, `declare-lost` times out and only asks for a repeat. Empty that node's directory again.

**Cause,** by reading. `storeMinGeneration` silently ignores the announcement of another cluster. `listSilentLogNodes` counts that node's offer without comparing its cluster ID, so the plan is accepted.

**Test.** `TestRebuildOfTheMetadataOutlastsALogNodeOfASecondBootstrap`, expected to fail.
