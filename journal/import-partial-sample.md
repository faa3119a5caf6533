# One stored sample key keeps a stale checkpoint

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** If a collection is emptied after an interrupted import, and some of that import's rows are stored again, its repetition can skip the other rows and succeed. Pass `--skip-rows 0`.

**Cause.** `loadCheckpoint` continues if any sample key is stored. The tester's import ended with 11 of 1,001 rows.

**Status: open.** No fix was built. Requiring all sample keys would restart the import, but also restore rows that were deleted on purpose meanwhile.

**Test.** `TestResumptionRewritesRowsIfOnlyOneSampleKeyIsStored` is expected to fail.
