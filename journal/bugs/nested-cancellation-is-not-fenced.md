# A canceled write in four task groups can undo a later one

**Open.** Found by an independent model-run test, in 7 of 7 delayed inserts. A task that ran an insert inside four `TaskGroup`s was canceled, and the same `AsyncClient` deleted the key at once. The insert committed after the delete. With three levels, 0 of 6 did.

**Cause.** A cancellation passes one level in each iteration of the event loop, and the later write [yields only four times](../abandoned-calls.md#a-cancellation). It is then sent while the insert is still pending. Awaiting the canceled task first avoids this.

**Options**, compared on paper. More yields only move the limit, and slow every concurrent write. Testing `cancelling()` of all tasks costs each write time in proportion to their number. Waiting for the pending writes of the same key is sound, but serializes hot keys and needs an entry for each row.

**Test.** `test_write_fences_a_canceled_call_in_four_task_groups`, expected to fail.
