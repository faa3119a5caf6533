# A rebuild of the metadata undid a promotion, and the mirror then deleted flushed rows

**Found by** an independent model-run test, which promoted a standby while the log nodes had no link to the meta nodes, lost all meta disks, and restarted the mirror after `declare-lost`. All 100 rows that were flushed after the promotion were deleted.

**Cause.** The rebuild took write states from the catalog alone, and each later epoch exceeds the lost one, so the logs accepted the claim.

**Fix.** The rebuild marks every write state as unverified. No transition is made until a gateway has read the fences of the logs and taken a later one ([design](../settings-in-recovery.md)).

**Test.** `TestRebuildTakesLaterWriteStatesFromTheLogs`.

**Cost.** After a rebuild, a change of a write state waits for the quorums of that collection's logs.
