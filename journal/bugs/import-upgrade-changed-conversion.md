# A repeat after the upgrade rewrote the rows of an unchanged Parquet file

**Found by** an independent model-run test.

**Symptom.** 7578b9bf imported a file with a `bool8` column or arrow-rs's timestamps. After the upgrade, a repeat wrote every row again, undid deletes and exited with 0.

**Cause.** [A reader fix](import-unannotated-parquet-types.md) changed those values, so each row looked changed. The check for a changed conversion exempted the checkpoints of 7578b9bf, which do not record theirs. Other column flags or partition types had the same effect.

**Fix.** The exemption is gone: a changed row of such a checkpoint is ambiguous. A repeat *adopts* the rows that it finds unchanged, which gives them its conversion, so one decision covers an input. The conversion's hash now includes a reader version.

**Rejected.** A flag from the Parquet reader would refuse less, but would leave changed flags and partition types undetected.
The first version recorded adopted rows as skipped ones. That put them after later writes of their key, so an input that returned to such a row was skipped.

**Tests.** `TestChangedRowOfAnEarlierFormatNeedsOneDecision` and `TestAdoptedRowDoesNotCountAsSentAgain`.

**Cost.** A job whose file changes in place needs a flag once after the upgrade. A key that was absent from that input, or had several rows in it, needs one at its first change.
