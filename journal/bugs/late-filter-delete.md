# A late attempt of a delete by filter removed newer rows

**Superseded in part** by [one write identity](../one-write-identity.md). A `request_id` alone now fences the call too.

**Found by** an independent test of the clients (model-run).

**Symptom.** A delete by filter succeeded through failover. Its first attempt arrived 1.5 s late and deleted 100 rows that had been inserted and flushed since.

**Cause.** Each attempt was a new evaluation under its gateway's own producer, so nothing connected the attempts.

**Fix.** The attempts of a call write as one producer, which the first to finish closes in every log group before it answers. An attempt that meets the close succeeds with the current heads.
Bounding the deletes by the heads at the call's start looked simpler, but would spare a row that is rewritten during the call and still matches.

A close expires, and an attempt can run for an hour. It therefore renews a lease every 30 s, with a claim in each group, and its batches are as old as that lease. The first lease is as old as the request's [ticket](write-tickets.md).
A repeated close is now recorded again: otherwise a call that succeeded just before an earlier attempt's close expired would have had no fence left.

A request with only a `request_id` stays a new evaluation, as documented. With a ticket too, it is fenced.

**Tests.** `TestLateAttemptsOfSuccessfulWritesChangeNothing`, which also stalls an attempt in its scan, and fails if the lease's age is ignored; Python's `test_late_attempt_changes_nothing`.

**Cost.** Two more commits in every log group for each call, and one retry entry per group for 5 minutes. The latency was not measured.
