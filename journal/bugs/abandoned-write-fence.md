# A close or a lowest pending sequence did not reach every shard

**Superseded in part** by [one write identity](../one-write-identity.md). A `producer` without a ticket is now refused.

**Found by** an independent test of the log (model-run).

**Symptom.** A producer gave up a write of 40 keys, and then closed or raised its lowest pending sequence. The attempt arrived later and replaced 34 and 40 newer rows.

**Cause.** A group that did not know the producer acknowledged its close without recording it, and each shard knew only the lowest pending sequence of its own writes.

**Fix.** Every group records a close. After a successful write, the gateway commits its lowest pending sequence in each group's first shard, which the group's other shards consult.
A producer can state that it has abandoned nothing, which saves both. Our clients do, except from a call with unknown rows until the next success.

**An unavailable group.** The first fix waited 2 s for each group, ignored refusals, and then reported the success. The clients took that as proof, and never repeated the fence.
Now a write with a ticket fails in that case, with `is_fence_missing` and the position of its durable rows. The clients return such a write as successful, and repeat the fence every 10 s until all groups have it.

**No write can both succeed without a group and fence it.** Partition that group, with a gateway and the abandoned attempt, from the client. The group cannot tell this from a run in which the attempt is current and must commit.
So either the later write waits for the group, or the attempt can commit. The error leaves that choice to the caller. A caller without a ticket, such as a client of the previous release, cannot read it:
each of its writes would fail while any group of the collection lacks its quorum, although a write is promised to need only its own shards. No fix can keep both promises. Those writes therefore still succeed. Only rows that were reported as unknown can commit afterwards.

An independent test (model-run) found two delays beside an unavailable group. Every write without a ticket waited for it; now those skip a group that has missed a fence, [until it answers](fence-skipped-after-outage.md).
And the wait used up a short timeout, so a client could not fetch the skipped keys of an update; it now takes at most half of the remaining time.

**Tests.** `TestUnavailableLogGroupDelaysFewWrites`, `TestAbandonedWritesAreRejectedOnEveryShard`, `TestFencesCoverShardsThatDoNotKnowTheProducer`, `TestMissedFenceFailsNoWriteAndIsRepeated` and the same in Python.
In `TestWriteSucceedsOnlyOnceEveryLogGroupHasItsSequenceFence`, the write without a ticket is the expected failure.

**Cost.** While a group is unavailable, a client that has given up a write waits 2 s for it every 10 s; with `WithoutRetries`, an update or conditional write then fails although its rows are durable. A client of the previous release cannot make that statement, so each of its writes waits for a second commit; concurrent ones share it. Many sequential callers would share less than below, which was not measured.

CPU seconds of a new `veclog dev` cluster after `veclog bench peak --duration 10s --rows-per-s 20000`, with all of this release's changes until then. Three alternating runs, none with a violation, on a shared machine with a load average of 81 to 161:

| Client | Cluster | Gateway | Three log nodes |
|---|---|---|---|
| d25c06e | d25c06e | 8.2, 6.7, 6.6 | 26.0, 20.0, 19.6 |
| New | New | 7.4, 8.0, 7.3 | 17.4, 25.7, 17.4 |
| d25c06e | New | 10.8, 9.1, 9.6 | 20.9, 17.6, 21.1 |
