# Filter compilation had no admission

**Found by** an independent test of limits and access control (model-run), on d25c06e.

**Symptom.** 450 clients with distinct lists of 60,000 IDs were never refused. They took a gateway to 2.8-4.6 GB, and searches of another collection timed out.

**Cause.** Gateways and query nodes compiled each filter in its own request's goroutine, with no limit on concurrency and no check of the deadline. The search gate counts a search only after that.

**Fix.** Large filters and interpreted filters each wait for a permit in their own queue, until the deadline of their call. The latter were later [divided by size](compilation-queue-sizes.md). A gateway refuses what exceeds its queue. Query nodes only wait, because the 64 concurrent searches of one valid batch could exceed the queue on every attempt.
The cache is checked again after the wait; without that, a batch with one new filter would compile it 64 times in sequence. The cost: each kind of compilation gets a quarter of the cores.

**Test.** `TestLargeCompilationsWaitInABoundedQueue`, `TestExpiredCallCompilesNoFilter`.
