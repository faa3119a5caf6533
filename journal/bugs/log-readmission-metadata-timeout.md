# A returned log node stayed excluded until a metadata write timed out

**Found by** an independent test of the log's restart fixes (model-run), as a regression of [the restart verification](log-restart-verification.md).

**Symptom.** A log node was paused or cut off for 7 s, and the meta nodes were paused 1 s before its return. If a second log node was killed up to 3 s after that return, the two intact nodes elected no leader until the meta nodes were back.

**Cause.** The readmission first waited for its write to the metadata, and only then revoked the exclusion on the other voters. The write fails at once only after the probes of the meta nodes have failed. Until then it took its timeout of 3 s.
The log simulation could not show this, because its metadata writes fail without a delay.

**Fix.** `PutExclusions` returns an error after 50 ms while the write continues, and a later call returns its result, so slow meta nodes still complete it. The protocol is unchanged: a failed write could always take effect later.
Revoking before every write was rejected on paper, because a hung third voter would then delay each readmission beside healthy meta nodes.

**Cost.** If a write of the record takes over 50 ms, the node also stores the revocation or exclusion on the other log nodes, which takes a sync on each.

**Limit.** Without meta nodes, a second failure still stops the group if it precedes the end of the revocation: about 0.1 s after the first answered probe, plus one sync on each node.
In an independent test of this fix (model-run) on a loaded machine, a failure 0.3 s after the return still did so in 2 of 4 runs, and one after 0.5 to 3 s in none of 12.
[That wait cannot be avoided](log-unavoidable-waits.md).

**Test.** `TestReadmissionDoesNotWaitForAMetadataTimeout` failed without the fix.

## The write of the sync counters did the same

**Found by** the author of that fix, by reading.

**Wrong guess.** Pausing the meta nodes 0.3 s after the peer did not show it: six readmissions took 32 to 74 ms, because the probes of the meta nodes had failed by the time of the exclusion.

**Symptom.** One of four log nodes was excluded, and the meta nodes were paused together with a second. When both log nodes returned, the readmission took 2.8 s in 12 of 12 attempts.

**Cause.** The second exclusion begins with a write of the sync counters, which held the one goroutine that also readmits.

**Fix.** That write is canceled when an excluded peer returns. A failed write only postpones the exclusion.

**Test.** `TestReadmissionDoesNotWaitForAWriteOfSyncCounters` failed without the fix.
