# Plain imports were refused after a new retention or a large import

**Found by** an independent model-run test.

**Symptom.** A changed row needed `--ambiguous-rows` after the collection had got a tombstone retention. So did a directory of 8,200 files, after the import of another such directory.

**Cause.** The conversion's hash included whether the collection accepts versions, although that can only turn a row into an error. And a full history removed whole runs, so two large ones did not fit.

**Fix.** The hash omits that. A full history first shortens its earlier runs to 16 fingerprints, which keeps those of a directory.
Trusting a local run below the history's earliest sequence was rejected, because a rollback followed by other imports looks the same.

**Tests.** `TestChangedRowNeedsNoFlagAfterTheCollectionGetsATombstoneRetention` and `TestFullImportHistoryKeepsTheInputsOfLargeRuns`. `TestFullImportHistoryLosesItsEarliestRuns` now has 3,000 runs of 10 fingerprints instead of 300 of 100, so that it still removes runs.

**Cost.** A full history forgets the single files of a large run before it forgets an earlier small run.

**Two reported refusals stay,** because they prevent the undoing of deletes. New content at a known path, without the cache directory, looks like a corrected file whose first rows were written.
A file that returns to an earlier row of a key looks like an outdated copy of itself. The upgrade steps name the flag for each.
