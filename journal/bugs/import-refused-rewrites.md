# Imports with `--skip-rows` were refused, or could not be continued

**Found by** an independent model-run test.

**Symptom.** Of eight parallel jobs that imported their own rows from one path with `--skip-rows 0`, four failed with "another import of this input has started meanwhile".
And a rewrite that stopped at a damaged line could not be continued once the file was restored.

**Cause.** The history's sequence check also applied to a run with `--skip-rows`, which depends on no earlier run. The restored file had the content fingerprint of the replaced run, which then counted as an import from another path.

**Fix.** A run with `--skip-rows` sends the highest sequence. A run that only its contents lead to is ignored if it has exactly the import's fingerprints.
Ignoring every replaced run would be wrong, because it can have had other files, whose copies would then undo deletes.

**Tests.** `TestOnlyAnImportWithoutSkipRowsConflictsWithARunThatStartedMeanwhile`, `TestRewriteOfOneFileDoesNotReplaceTheRunOfAnother`, and `TestInterruptedRewriteContinuesAsARewrite`, which has its original input again.

**Cost.** Two imports with `--skip-rows` that start at the same moment on one machine can both write.

## The first fix undid deletes

**Found by** an independent model-run test.

**Symptom.** Other rows were imported from a known path with `--skip-rows 0`. A repeat of the path's first content then undid deletes and exited with 0, as with 7578b9bf.

**Cause.** The first run was ignored, although the run with `--skip-rows` was no rewrite of it.

**Fix.** A run is ignored only if it has every row that the runs of its paths have sent. Otherwise it is unproven, and its keys are ambiguous. A [subset of its rows](import-skip-rows-subset.md) stays open.

**Test.** `TestRepeatUndoesNoDeleteAfterOtherRowsWereImportedWithSkipRows`.

**Cost.** Such a repeat reads those checkpoints once more.
