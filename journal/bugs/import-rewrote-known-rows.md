# A repeated import wrote known rows again

**Found by** an independent model-run test.

**Symptom.** Deleted rows returned after a repeat with another combination of files, with a changed partition type or `--ignore-columns`, with a lower version after a higher one, and with an unacknowledged version whose tombstone had expired.

**Cause.** A row counted as new unless it equaled the last one recorded for its key, whichever file or conversion that came from. Unacknowledged rows with versions were always resent.

**Fix.** The checkpoint [keeps every row](../import-history.md) and a hash of the conversion, and an ambiguous key stops the repeat. A version is resent without a proof only within half the tombstone retention.

**Tests.** `TestAmbiguousRepeatStopsUntilAFlagDecides`, `TestChangedPartitionTypeDoesNotMakeRowsNew` and `TestUnacknowledgedRowsWithVersionsNeedADecisionOnceTombstonesMayHaveExpired`. The first replaces two cases of `TestRepeatedImportKeepsLaterDeletesAndUpdates` that required a guess.

**Cost.** A file that returns to an earlier row of a key needs `--ambiguous-rows write`.
