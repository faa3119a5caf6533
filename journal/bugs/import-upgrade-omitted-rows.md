# Rows that a checkpoint of 7578b9bf omits look like added rows

**Status.** Open.

**Found by** an independent model-run test.

**Symptom.**

1. 7578b9bf has imported a key's row A. The input gains the unversioned rows B, A. A repeat skips both and exits with 0, as 7578b9bf does, so a key that was deleted or updated meanwhile does not return to A.
2. 7578b9bf has sent a key's rows from two files in one batch. After a repeat of only the second file, a repeat of both is refused until `--ambiguous-rows skip` is passed. 7578b9bf accepts it.

**Cause.** Such a checkpoint has only the last row of each key in a batch, so the first case has the same checkpoint and rows as an unchanged input A, B, A. Refusing it would [refuse those too](import-upgrade-refused-repeats.md).
An [adoption](import-upgrade-changed-conversion.md) ends the assumption that rows were omitted, which turns the first case into a refusal and causes the second. A key with several input rows is never adopted.

**Tests.** `TestAppendedRowsThatEndWithARowOfAnEarlierFormatAreNotSkipped` and `TestUnchangedInputOfAnEarlierFormatNeedsNoFlagAfterARepeatOfOnePart` are expected to fail.
