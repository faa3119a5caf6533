# A condition skipped a row that passed it, and a skipped row failed an update

**Found by** an independent test of clients and connectors (model-run), on d25c06e.

**Symptom.** A delete with a true condition above the cost limit succeeded and listed its key as skipped. An update was invalid although its `set` was invalid only for a row that its condition skips.

**Cause.** `computeRow` discarded the cost limit error except in a delete by filter, and merged the attributes before it evaluated the condition.

**Fix.** An undetermined condition fails every kind of write. An ordinary evaluation error, such as an absent attribute, still skips the row. If the merge fails, the row is skipped when the condition rejects it without reading `new`; otherwise there is no `new` to decide with, and the update stays invalid.

**Test.** `TestConditionAboveCostLimitFailsTheWrite`, `TestSkippedRowDoesNotInvalidateAnUpdate`.
