# Pending flush calls caused refusals of status and new clients

**Found by** an independent test of limits and access control (model-run), on d25c06e.

**Symptom.** In a storage stall, 5,035 pending flush calls made `GetStatus` and `DescribeCollection` return 429. Without flush nodes, 2,000 of them kept about three gateway cores busy.

**Cause.** Calls that wait for object storage shared the memory class of all catalog calls, and each flush retried every 25 ms.

**Fix.** Flush calls have their own class, `flush`, and creates, snapshots and restores have `long_control`. The retry delay doubles up to 500 ms, so a flush can return that much later after a failover.

**Test.** `TestPendingFlushesCauseNoOtherRefusal`, `TestFailingFlushBacksOff`.
