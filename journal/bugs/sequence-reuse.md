# A sequence that is reused for other shards is accepted

**Found by** an independent test of the log (model-run). **Open.**

**Symptom.** A `producer` sends two requests with one sequence, whose keys share no shard. Both are written and acknowledged, although the second should fail. Nothing is lost, and our clients never reuse a sequence.

**Cause.** Each shard compares only its own entries.

**No fix is possible** within the promised availability. Send the two requests through two gateways to two log groups, and partition each gateway and group from the other pair and from the meta nodes. Each side sees what it
would see if its request were the only one, and must then accept it, because a write needs only the quorum of its own shards. So both are accepted.

To reject one, every write would need a claim in a shard that its sequence selects, [as a `request_id` has](../write-identity.md).
It would then fail without the quorum of a log group that holds none of its rows, which the fault model excludes for these writes, and single rows would take two commits.
A memory in each gateway would miss a reuse through another one. One in each log group would miss a reuse in another group. None was built.

**Test.** `TestSequenceThatIsReusedForAnotherShardIsRejected` is expected to fail.
