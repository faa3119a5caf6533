# An abandoned call undid the same client's later write

**Found by** independent model-run tests.

**Symptom.** After an alarm interrupted a large Python insert, its worker thread kept retrying, and inserted 1,000 rows after their acknowledged delete. A task that was canceled but not awaited did the same to one row.
So did a canceled insert with a request ID, and a canceled delete by filter removed a later insert.

**Cause.** The later write fenced only plain writes that had already returned. An exception could leave `thread.join()` without ending the worker, a canceled call recorded itself only when it next ran, and the other two calls had no sequence of the client's producer.

**Fix.** [One rule](../abandoned-calls.md) in both clients: a write is sent only once it fences every call that its caller has given up. That entry has the costs. A write with a request ID is fenced from feature version 6.

**Tests.** `TestAbandonedCallOfAnyKindDoesNotUndoALaterInsert`, `TestWriteFencesACanceledCallThatHasNotReturned`, `TestLaterWriteOfAProducerFencesAParentInItsOwnShard`, and Python's
`test_abandoned_call_does_not_undo_a_later_insert`, `test_write_fences_a_canceled_task_that_was_not_awaited` and `test_signal_ends_every_request_of_a_large_write`.
