# A repeated import skipped rows that it had never written

**Found by** an independent model-run test.

**Symptom.** A repeat exited with 0 without writing a higher version from a file that sorts earlier, or the rows that an earlier `--condition` had declined.

**Cause.** The checkpoint skipped every row before a key's last sent row, and recorded declined rows as written.

**Fix.** It [records every row](../import-history.md), and the declined keys with their condition. A higher version is new wherever it is. A row that another condition has declined stops the repeat for `--ambiguous-rows`.

**Tests.** `TestRepeatWritesAHigherVersionWhereverItIs`, `TestRowThatAnotherConditionHasDeclinedNeedsADecision` and `TestRepeatedImportsWriteEachRowOnceOrStop`.

**Cost.** Without versions, a new row that precedes a written row of its key now needs the flag. It used to be skipped.
