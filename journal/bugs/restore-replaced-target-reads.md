# A gateway served reads of a restore's fenced target

**Found by** an independent test's reading of the code (model-run).

**Symptom.** A gateway that confirmed the fence, and was then partitioned with the target's log and query nodes, would answer from the empty collection after the restore. Only the read under the fence was reproduced, not that partition.

**Cause.** `PublishReplacement` frees the name without waiting for the log groups, and the fence stopped only writes.

**Fix.** It stops reads too, as a drop does.

**Test.** `TestFenceOfAnInterruptedRestoreExpires`.

**Cost.** Reads of the empty target wait for the replacement, or 15 s after a flush node has died in it.
