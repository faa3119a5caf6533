# A failed delete by filter denied its deletes

**Found by** an independent check of request histories (model-run).

**Symptom.** One row exceeded the filter's cost limit. The call returned `INVALID_ARGUMENT`, which means that nothing was written, and 29 of 41 rows were deleted.

**Cause.** The code changed only if a whole batch had been acknowledged, and never for `RESOURCE_EXHAUSTED`. Both clients also returned the last attempt's code, whatever earlier attempts had done.

**Fix.** Once a batch has committed in part or has an unknown outcome, those two codes become `FAILED_PRECONDITION` and `UNAVAILABLE`. The clients do the same after an attempt that may have deleted rows.

Reading the other error paths showed one more: both clients took any `RESOURCE_EXHAUSTED` without details for an oversized message, and reported the rows as refused. gRPC has that code for some stream resets too. Such rows are now unknown.

**Tests.** `TestFailedDeleteByFilterDoesNotDenyItsDeletes`, `TestDeleteByFilterDoesNotDenyAnEarlierAttempt`, `TestResourceExhaustedWithoutDetailsLeavesRowsUnknown`, and the last two in Python.

**Cost.** None.
