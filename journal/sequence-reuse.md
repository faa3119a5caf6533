# A sequence that is reused for other shards is accepted

**Found by** an independent test of the log (model-run). **Open.**

**Symptom.** A `producer` sends two requests with one sequence, whose keys share no shard. Both are written and acknowledged, although the second should fail. Nothing is lost, and our clients never reuse a sequence.

**Cause.** Each shard compares only its own entries.

**Why it stays.** Two requests can be compared only where both pass. Every write would need a claim in a shard that its sequence selects, [as a `request_id` has](write-identity.md).
It would then fail without the quorum of a log group that holds none of its rows, which the fault model excludes for these writes, and single rows would take two commits.
A memory in each gateway would miss a reuse through another one. Neither was built.

**Test.** `TestSequenceThatIsReusedForAnotherShardIsRejected` is expected to fail.
