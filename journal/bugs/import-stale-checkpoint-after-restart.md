# An import that started again kept its predecessor's checkpoint

**Found by** reading the code (model-run), during [another fix](import-partial-sample.md).

**Symptom.** An import with `--skip-rows` failed at its first batch, which was stored nevertheless. The next import continued at the earlier checkpoint, so repeated keys kept their older rows.

**Cause.** The checkpoint was first replaced after an acknowledgement, and never with a positive `--skip-rows`.

**Fix.** It is replaced or removed before the first batch.

**Test.** `TestInterruptedRepetitionReplacesTheEarlierCheckpoint`.
