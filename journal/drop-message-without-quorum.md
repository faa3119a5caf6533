# A drop without a log quorum promised an undrop

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** After two log disks were lost, `collection drop` printed that undrop brings the collection back. Undrop then waited at "0 of 6 shards", and `recover` did not find the collection.

**Cause.** The message depended only on the drop's record. Undrop also needs the last rows to be sealed, which happens after the drop returns and needs the log's quorum.

**Fix.** The message states that condition, and the manual says to run `recover` before the drop. The command does not test the quorum, which can be lost after it returns.

**Test.** `TestDropStatesThatUndropNeedsTheLog`.

**Limits.** `recover` still takes only live collections. After such a drop, `restore --from` returns the flushed rows.
