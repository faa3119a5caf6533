# A write skipped the fence of a log group that was back

**Superseded in part** by [one write identity](../one-write-identity.md). A `producer` without a ticket is now refused.

**Found by** reading the code (model-run), and then reproduced by its test. No release had these fences.

**Symptom.** For up to 4 s after a log group had missed a [sequence fence](abandoned-write-fence.md), a write without a ticket succeeded without that group's fence, even if the group was available.

**Cause.** The gateway skipped a group by the time of its last miss, and tested it only when a further write came. A refusal, which delays no write, counted as a miss too.

**Fix.** An unanswered fence is repeated at once, for its group alone. Writes skip the group only while that repeat has no answer. It continues for as long as writes skip the group, and 4 to 8 s more.

**Cost.** One pending claim for each unavailable group and gateway.

**Test.** `TestWriteWithoutATicketWaitsForTheFenceOfALogGroupThatIsBack`.
