# Excess versioned inserts refuse deletes

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** In a collection with versions, inserts and deletes share one memory budget, so an excess of inserts refuses large deletes. Deletes of single keys passed.

**Cause,** by reading. `writeConditionally` and `startConditionalWrite` charge every write to the one `conditionalPool`.

**Test.** `TestExcessVersionedInsertsRefuseNoDelete`, expected to fail.
