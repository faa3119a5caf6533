# A repeat undoes deletes after `--skip-rows` has imported a subset of its rows

**Status.** Open.

**Found by** the fix of [a wider case](import-refused-rewrites.md), which an independent model-run test found.

**Symptom.** A file is imported, and a key is deleted. The path then gets only other rows of that file, and is imported with `--skip-rows 0`. A repeat of the first content writes the deleted key and exits with 0.

**Cause.** The checkpoints look like those of an interrupted rewrite, which a repeat must continue. A checkpoint does not record whether its run has completed. Recording that would separate the two, and has not been tried.

**Test.** `TestRepeatUndoesNoDeleteAfterASubsetWasImportedWithSkipRows` is expected to fail.
